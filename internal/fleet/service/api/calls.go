package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/service"
)

// holder returns the account that has a name now.
func holder(holders []authority.User) (authority.User, error) {
	for _, u := range slices.Backward(holders) {
		if stillHolds(u, holders) {
			return u, nil
		}
	}
	return authority.User{}, errNotFound
}

// stillHolds reports whether one of a name's holders has kept it. The first two releases gave an expired account's name away.
func stillHolds(u authority.User, holders []authority.User) bool {
	next := 1 + slices.IndexFunc(holders, func(h authority.User) bool { return h.ID == u.ID })
	if next < len(holders) && holders[next].Created().Year() == 1970 { // as that of any earlier release
		return u.InService(time.Now())
	}
	return !u.Revoked
}

func find(r *authority.Registrar, name string) (authority.User, error) {
	holders, err := r.Holders(name)
	if err != nil {
		return authority.User{}, errors.Join(service.ErrUnavailable, err)
	}
	return holder(holders)
}

// answer runs f as a job, and describes the account that it returns.
func (s *server) answer(c *call, f func(*service.Work) (authority.User, error)) (*User, error) {
	var u authority.User
	var r *authority.Registrar
	sums, err := s.do(c.Context(), func(w *service.Work) (err error) {
		switch u, err = f(w); {
		case err != nil || c.needsNoUse:
		case c.isChange: // it has been made, whether or not the use can be shown
			w.Await(u.ID)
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
		out.WithUse(sum.Sum)
	}
	invite := r.InviteTo(u)
	if invite != nil && s.cells != nil && u.InService(time.Now()) {
		s.cells(c.Context(), invite, c.Method != http.MethodGet)
	}
	if invite != nil && len(invite.Addresses()) > 0 {
		out.WithLink(invite)
	}
	return out
}

// alter is answer for a call that changes something, in one step or more.
func (s *server) alter(c *call, steps ...action) (*User, error) {
	c.isChange = true
	return s.answer(c, func(w *service.Work) (u authority.User, _ error) {
		holders, err := w.Holders(c.username)
		for i := 0; i < len(steps) && err == nil; i++ {
			u, err = steps[i](w.Registrar, holders)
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
	} else if err := s.expectHolds(c.Context(), &in); err != nil {
		return nil, err
	} else if in.holds() {
		before, err := s.read(c)
		if err != nil {
			return nil, err
		}
		in.usedBefore = *before.LifetimeUsedTraffic
	}
	return s.alter(c, c.once(otherChanges, onHolder(in.apply)))
}

// remove also revokes any older account that the service gave the name to. That one was never confirmed, or the name would not have been given again.
func (s *server) remove(c *call) (any, error) {
	c.needsNoUse = true
	_, err := s.alter(c, c.once(otherChanges, func(r *authority.Registrar, holders []authority.User) (authority.User, error) {
		u, err := holder(holders)
		for _, h := range holders {
			if err == nil && (h.ID == u.ID || issuedHere(r, h)) {
				_, err = r.Revoke(h.ID)
			}
		}
		return u, err
	}))
	return detail{"User successfully deleted"}, err
}

func (s *server) reset(c *call) (any, error) {
	var before authority.User
	sums, err := s.do(c.Context(), func(w *service.Work) (err error) {
		if before, err = find(w.Registrar, c.username); err == nil {
			w.Ask(before.ID)
			w.AskShares(before.ID)
		}
		return err
	})
	if err != nil {
		return nil, err
	} else if err := before.CheckTotal(sums[before.ID].Total); err != nil && s.service.MissesAnExit() {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	return s.alter(c, c.seldom(resets, onHolder(func(r *authority.Registrar, u authority.User) error {
		if u.ID != before.ID {
			return errNotFound // it was deleted meanwhile, and its name given again
		}
		return r.ResetUse(u, sums[u.ID].Total, sums[u.ID].Shares)
	})))
}

func (s *server) replaceLink(c *call) (any, error) {
	return s.alter(c, c.seldom(newLinks, onHolder((*authority.Registrar).ReplaceLink)))
}

func (s *server) extend(c *call) (any, error) {
	var in extension
	if err := c.decode(&in); err != nil || in.Seconds == 0 && in.Bytes == 0 {
		return nil, cmp.Or(err, errors.New("give the seconds or the bytes to add"))
	} else if c.Header.Get(keyHeader) == "" {
		return nil, errors.New("this call needs an " + keyHeader + " header, such as the payment's id, so that a repeat adds nothing")
	}
	var steps []action
	step := func(kind entry.Field, add func(*authority.Registrar, authority.User) error) {
		steps = append(steps, c.once(kind, onHolder(func(r *authority.Registrar, u authority.User) error {
			if err := in.check(r, u); err != nil { // so that neither half is made if the other is bad
				return err
			}
			return add(r, u)
		})))
	}
	if in.Seconds > 0 && in.Bytes > 0 {
		steps = append(steps, c.trial(addedData))
	}
	if in.Seconds > 0 {
		step(addedTime, in.addTime)
	}
	if in.Bytes > 0 {
		step(addedData, in.addData)
	}
	return s.alter(c, steps...)
}

type extension struct {
	Seconds amount `json:"seconds"`
	Bytes   amount `json:"bytes"`
}

// check is for the bytes, which are added second.
func (e extension) check(r *authority.Registrar, u authority.User) error {
	if e.Bytes > 0 && u.QuotaMB == 0 {
		return errors.New("the account has no data_limit to add to")
	}
	return e.topUp(r, u).check()
}

func (e extension) topUp(r *authority.Registrar, u authority.User) *change {
	return &change{DataLimit: new(amount(detailsOf(r, u).limit(u.Account)) + e.Bytes)}
}

func (e extension) addData(r *authority.Registrar, u authority.User) error {
	sum := e.topUp(r, u)
	if err := r.TopUp(u, uint32(megabytes(uint64(*sum.DataLimit)))); err != nil {
		return err
	}
	return sum.applyDetails(r, u)
}

func (e extension) addTime(r *authority.Registrar, u authority.User) error {
	from, err := u.ExtendsFrom(time.Now())
	if err != nil {
		return err
	}
	return r.Extend(u, from, time.Unix(from.Unix()+int64(e.Seconds), 0).UTC())
}
