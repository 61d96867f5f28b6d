package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// An account on hold has no expiry until the service sees that it has been used. Exits know nothing
// of holds. So if the service is away, the account works, and its time only begins later.

const (
	holdsEvery = 5 * time.Second
	// holdsNote tells the other instances that there are holds. It spares a shop with none the reading of all its accounts.
	holdsNote = "holds"
)

type hold struct {
	Seconds uint64    `json:"s"`
	Timeout time.Time `json:"t,omitzero"`  // when its time begins even if it is unused
	Used    uint64    `json:"u,omitempty"` // all the bytes from before the hold
	// UnseenUntil is set if Used was a lower bound. Bytes that turn up later with an earlier hour are from before the hold too.
	UnseenUntil sheet.Hour `json:"b,omitempty"`
}

func (c *change) holds() bool { return c.Status != nil && *c.Status == onHold }

func (c *change) enables() bool { return c.Status != nil && *c.Status == active }

func (c *change) givesExpiry() bool { return c.Expire != nil && *c.Expire > 0 }

// editedHold ends a hold if the change gives an expiry, or makes the account active with none.
// An expire of 0 does not by itself: bots send that for any account that has no expiry.
func (c *change) editedHold(old hold) hold {
	timeout := cmp.Or(time.Time(c.HoldTimeout), old.Timeout)
	switch {
	case c.holds():
		return hold{uint64(c.HoldSeconds), timeout, c.usedBefore, c.unseenUntil}
	case old.Seconds == 0, c.givesExpiry(), c.Expire != nil && c.enables():
		return hold{}
	}
	return hold{cmp.Or(uint64(c.HoldSeconds), old.Seconds), timeout, old.Used, old.UnseenUntil}
}

// checkAgainstHold refuses an expiry for an account that is to stay on hold. Marzban takes that, and drops it at the first use.
func (c *change) checkAgainstHold(u authority.User, d details) error {
	if c.Status == nil && c.givesExpiry() && statusAt(time.Now(), u, d, 0) == onHold {
		return errors.New(`the account is on hold: send "status": "active" with the expire, or change on_hold_expire_duration`)
	}
	return nil
}

// activates reports whether the change makes an account that is on hold active, and gives it no expiry itself.
// One that is disabled is only enabled, and stays on hold.
func (c *change) activates(u authority.User, h hold) bool {
	return c.enables() && c.Expire == nil && statusAt(time.Now(), u, details{Hold: h}, 0) == onHold
}

// expiry returns that of an account whose time begins now.
func (h hold) expiry() *amount {
	return new(amount(min(uint64(time.Now().Unix())+h.Seconds, math.MaxUint32)))
}

// expectHolds comes before a change that may make one.
func (s *server) expectHolds(ctx context.Context, in *change) error {
	if !in.holds() {
		return nil
	}
	s.hasHolds.Store(true)
	_, err := s.do(ctx, func(w *service.Work) error {
		w.Tx.SetNote(holdsNote, []byte{1})
		return nil
	})
	return err
}

// watchHolds runs until ctx ends. It reads all accounts once, and goes on doing so if there are holds.
func (s *server) watchHolds(ctx context.Context) {
	for pause, read := holdsEvery, false; ctxtime.Sleep(ctx, pause); {
		began := time.Now()
		_ = s.service.Registrar().DB().View(func(tx *logdb.Tx) error { // the next round tries again
			s.hasHolds.CompareAndSwap(false, tx.Note(holdsNote) != nil)
			return nil
		})
		if !read || s.hasHolds.Load() {
			read = s.endHolds(ctx) == nil
		}
		if pause = holdsEvery; read {
			pause = min(max(holdsEvery, restFactor*time.Since(began)), 5*time.Minute)
		}
	}
}

func (s *server) endHolds(ctx context.Context) error {
	var held []authority.User
	err := s.eachUser(ctx, nil, func(u authority.User) error {
		if !u.Revoked && detailsOf(s.service.Registrar(), u).Hold.Seconds > 0 {
			held = append(held, u)
			s.hasHolds.Store(true)
		}
		return nil
	})
	if err != nil {
		return err
	}
	nodes := s.service.Nodes()
	voided := slices.ContainsFunc(nodes.ExitRecords(), func(r *fleet.Record) bool { return nodes.Seized(r.Exit.ID) })
	return s.askEach(ctx, (*service.Work).AskIfKnown, held, func(r *authority.Registrar, u authority.User, sums directory.Sums) {
		sum, known := sums[u.ID]
		h, used, isExact := detailsOf(r, u).Hold, sum.Total, known && !sum.Behind
		if isExact && voided && used < h.Used {
			_, _ = s.do(ctx, func(w *service.Work) error { return lowerHold(w.Registrar, u, h, used) }) // the next round tries again
		} else if h.isOver(u, sum.Sum) {
			_, _ = s.do(ctx, func(w *service.Work) error { return endHold(w.Registrar, u, sum.Sum) }) // the next round tries again
		}
	})
}

// isOver is also true if a command has given the account an expiry.
func (h hold) isOver(u authority.User, sum usage.Sum) bool {
	used := sum.Total > h.Used && sum.Last >= h.UnseenUntil
	timedOut := !h.Timeout.IsZero() && time.Now().After(h.Timeout)
	return h.Seconds > 0 && (used || timedOut || !u.Expires.IsZero())
}

// endHold reads the account again, since a request or another instance may have changed it.
func endHold(r *authority.Registrar, u authority.User, sum usage.Sum) error {
	u, err := r.User(u.ID)
	d := detailsOf(r, u)
	if err != nil || !d.Hold.isOver(u, sum) {
		return err
	} else if !u.Expires.IsZero() {
		d.Hold = hold{}
		return d.store(r, u)
	}
	return (&change{Expire: d.Hold.expiry()}).apply(r, u)
}

// DropHold is for a command that sets or lifts an account's expiry.
func DropHold(r *authority.Registrar, u authority.User) error {
	if h := detailsOf(r, u).Hold; h.Seconds > 0 {
		return r.Attach(u.ID, entry.LiftedHold, h.text())
	}
	return nil
}

func (h hold) wasLifted(r *authority.Registrar, u authority.User) bool {
	return h.Seconds > 0 && bytes.Equal(r.Attachment(u, entry.LiftedHold), h.text())
}

func (h hold) text() []byte {
	text, _ := json.Marshal(h) // it has no field that could fail
	return text
}

// lowerHold takes a seized exit's counts out of the use from before a hold, unless that has changed since it was read.
func lowerHold(r *authority.Registrar, u authority.User, read hold, used uint64) error {
	u, err := r.User(u.ID)
	d := detailsOf(r, u)
	if err != nil || d.Hold != read {
		return err
	}
	d.Hold.Used = used
	return d.store(r, u)
}
