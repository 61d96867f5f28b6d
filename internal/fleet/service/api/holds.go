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
}

// A moment is Unix seconds, or a time in ISO 8601 that is in UTC unless it says otherwise.
type moment time.Time

func (m *moment) UnmarshalJSON(text []byte) error {
	var written string
	if seconds := amount(0); json.Unmarshal(text, &seconds) == nil && seconds <= math.MaxUint32 {
		if seconds > 0 {
			*m = moment(time.Unix(int64(seconds), 0).UTC())
		}
		return nil
	} else if err := json.Unmarshal(text, &written); err != nil {
		return err
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", time.DateTime} {
		if t, err := time.Parse(layout, written); err == nil && t.Unix() > 0 && t.Unix() <= math.MaxUint32 {
			*m = moment(t.UTC())
			return nil
		}
	}
	return errors.New("write on_hold_timeout as 2030-12-31T12:00:00")
}

func (c *change) holds() bool { return c.Status != nil && *c.Status == onHold }

// editedHold ends a hold if the change gives an expiry or lifts it.
func (c *change) editedHold(old hold) hold {
	timeout := old.Timeout
	if setFrom(&timeout, (*time.Time)(c.HoldTimeout)); c.holds() {
		return hold{uint64(c.HoldSeconds), timeout, c.usedBefore}
	} else if c.Expire != nil {
		return hold{}
	} else if old.Seconds == 0 {
		return old
	}
	return hold{cmp.Or(uint64(c.HoldSeconds), old.Seconds), timeout, old.Used}
}

// activates reports whether the change makes an account that is on hold active, and gives it no expiry itself.
// One that is disabled is only enabled, and stays on hold.
func (c *change) activates(u authority.User, h hold) bool {
	return c.Status != nil && *c.Status == active && c.Expire == nil && statusOfTerms(u, details{Hold: h}) == onHold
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
		if h, used := detailsOf(r, u).Hold, sum.Total; known && used < h.Used && voided {
			_, _ = s.do(ctx, func(w *service.Work) error { return lowerHold(w.Registrar, u, h, used) }) // the next round tries again
		} else if h.isOver(u, used) {
			_, _ = s.do(ctx, func(w *service.Work) error { return endHold(w.Registrar, u, used) }) // the next round tries again
		}
	})
}

// isOver is also true if a command has given the account an expiry.
func (h hold) isOver(u authority.User, used uint64) bool {
	return h.Seconds > 0 && (used > h.Used || !u.Expires.IsZero() || !h.Timeout.IsZero() && time.Now().After(h.Timeout))
}

// endHold reads the account again, since a request or another instance may have changed it.
func endHold(r *authority.Registrar, u authority.User, used uint64) error {
	u, err := r.User(u.ID)
	d := detailsOf(r, u)
	if err != nil || !d.Hold.isOver(u, used) {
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
