package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// answer runs f as a job, and describes the account that it returns.
func (s *server) answer(c *call, f func(*service.Work) (authority.User, error)) (*User, error) {
	var u authority.User
	var r *authority.Registrar
	ctx := c.Context()
	if c.isChange {
		ctx = service.Changing(ctx)
	}
	sums, err := s.do(ctx, func(w *service.Work) (err error) {
		c.alone = w.Alone
		switch u, err = f(w); {
		case err != nil || c.needsNoUse:
		case c.isChange: // it has been made, whether or not the use can be shown
			w.AskIfKnown(u.ID)
		default:
			w.Ask(u.ID)
		}
		r = w.Registrar
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.describeWhole(c, r, u, sums), nil
}

func (s *server) describeWhole(c *call, r *authority.Registrar, u authority.User, sums directory.Sums) *User {
	out := Describe(r, u)
	if sum, known := sums[u.ID]; known || c.needsNoUse {
		out.WithUse(sum.Sum, sum.Behind)
	}
	invite := r.InviteTo(u)
	if invite != nil && s.cells != nil && u.InService(time.Now()) {
		s.cells(c.Context(), invite, c.Method != http.MethodGet)
	}
	if invite != nil && len(invite.Addresses()) > 0 {
		out.WithLink(invite, Offered(r, AddressOf(c.Request, r, u.Account)))
	}
	return out
}

// alter is answer for a call that changes something.
func (s *server) alter(c *call, act action) (*User, error) {
	c.isChange = true
	return s.answer(c, func(w *service.Work) (u authority.User, _ error) {
		holders, err := holdersOf(w.Registrar, c.username)
		if err == nil {
			u, err = act(w.Registrar, holders)
		}
		if err != nil {
			return u, err
		}
		return w.User(u.ID)
	})
}

// onHolder returns the action of changing the account that has the name now.
func onHolder(f func(*authority.Registrar, authority.User) error) action {
	return func(r *authority.Registrar, holders []authority.User) (authority.User, error) {
		u, err := holder(holders)
		if err != nil {
			return u, err
		}
		return u, f(r, u)
	}
}

func (s *server) read(c *call) (*User, error) {
	return s.answer(c, func(w *service.Work) (authority.User, error) { return find(w.Registrar, c.username) })
}

func (s *server) get(c *call) (any, error) { return s.read(c) }

func (s *server) modify(c *call) (any, error) {
	var in change
	if err := c.decode(&in); err != nil {
		return nil, err
	} else if in.holds() {
		before, err := s.read(c)
		if err != nil {
			return nil, err
		}
		in.usedBefore = *before.LifetimeUsedTraffic
		if before.AtLeast {
			in.unseenUntil = sheet.HourOf(time.Now())
		}
	}
	return s.alter(c, c.once(otherChanges, onHolder(func(r *authority.Registrar, u authority.User) error {
		if err := in.checkAgainstHold(u, detailsOf(r, u)); err != nil {
			return err
		}
		return in.apply(r, u)
	})))
}

// remove also revokes any older account that the service gave the name to. That one was never confirmed, or the name would not have been given again.
func (s *server) remove(c *call) (any, error) {
	c.needsNoUse = true
	_, err := s.alter(c, c.once(otherChanges, func(r *authority.Registrar, holders []authority.User) (authority.User, error) {
		u, err := holder(holders)
		for _, h := range holders {
			if err == nil && (h.ID == u.ID || issuedHere(r, h) && u.NameWasFree()) {
				_, err = r.Revoke(h.ID)
			}
		}
		return u, err
	}))
	return detail{"User successfully deleted"}, err
}

func (s *server) reset(c *call) (any, error) {
	return s.alter(c, c.once(resets, onHolder(func(r *authority.Registrar, u authority.User) error { return r.ResetUse(u) })))
}

func (s *server) replaceLink(c *call) (any, error) {
	return s.alter(c, c.once(newLinks, onHolder((*authority.Registrar).ReplaceLink)))
}

func (s *server) extend(c *call) (any, error) {
	var in extension
	if err := c.decode(&in); err != nil || in.Seconds == 0 && in.Bytes == 0 {
		return nil, cmp.Or(err, errors.New("give the seconds or the bytes to add"))
	} else if c.Header.Get(keyHeader) == "" {
		return nil, errors.New("this call needs an " + keyHeader + " header, such as the payment's id, so that a repeat adds nothing")
	}
	kind := addedTime
	if in.Seconds == 0 {
		kind = addedData
	}
	return s.alter(c, c.once(kind, onHolder(func(r *authority.Registrar, u authority.User) error {
		return in.apply(r, u, c.admin+"\x00"+c.Header.Get(keyHeader))
	})))
}

type extension struct {
	Seconds amount `json:"seconds"`
	Bytes   amount `json:"bytes"`
}

func (e extension) apply(r *authority.Registrar, u authority.User, key string) error {
	limit := detailsOf(r, u).limit(u)
	if e.Bytes > 0 && limit == 0 {
		return errors.New("the account's data is not limited, so there is nothing to add to")
	}
	sum := change{DataLimit: new(amount(limit) + e.Bytes)}
	if sum.check() != nil {
		return errors.New("the account's data would be more than a quota can be")
	}
	_, err := r.Apply(u, authority.Change{Seconds: uint64(e.Seconds), Bytes: uint64(e.Bytes), Text: fmt.Sprint(e.Seconds, e.Bytes), Quota: limit}, key)
	return err
}
