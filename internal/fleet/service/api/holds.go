package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// An account on hold has no expiry until the service sees that it has been used. So if the service is away, the account
// works, and its time only begins later. A hold belongs to the setting that lifted the expiry, and any later setting ends it.
// Exits see which hold an account is under, and mark its first use. See journal/holds-in-the-log.md.

// The exits are asked about the accounts on hold every holdsEvery, and a restPerHold later for each.
const holdsEvery, restPerHold = 5 * time.Second, 100 * time.Microsecond

type hold struct {
	Seconds uint64    `json:"s"`
	Timeout time.Time `json:"t,omitzero"` // when its time begins even if it is unused

	// The rest is for where the exits' marks do not tell, since counts lag and can be lost.
	Used uint64 `json:"u,omitempty"` // all the bytes from before the hold
	// UnseenUntil is set if Used was a lower bound. Bytes that turn up later with an earlier hour are from before the hold too.
	UnseenUntil sheet.Hour `json:"b,omitempty"`
	// Unmarked says that the hold began in the account's Details, where exits cannot see it.
	Unmarked bool `json:"m,omitempty"`
}

func (c *change) holds() bool { return c.Status != nil && *c.Status == onHold }

func (c *change) enables() bool { return c.Status != nil && *c.Status == active }

func (c *change) givesExpiry() bool { return c.Expire != nil && *c.Expire > 0 }

// editedHold ends a hold if the change gives an expiry, or makes the account active with none.
// An expire of 0 does not by itself: bots send that for any account that has no expiry.
func (c *change) editedHold(old hold) hold {
	old.Timeout = cmp.Or(time.Time(c.HoldTimeout), old.Timeout)
	switch {
	case c.holds():
		return hold{Seconds: uint64(c.HoldSeconds), Timeout: old.Timeout, Used: c.usedBefore, UnseenUntil: c.unseenUntil}
	case old.Seconds == 0, c.givesExpiry(), c.Expire != nil && c.enables():
		return hold{}
	}
	old.Seconds = cmp.Or(uint64(c.HoldSeconds), old.Seconds)
	return old
}

// settleHold returns the hold that is to go with the change's Expire. It sets that for a hold which is new, changed or begun, and only then.
func (c *change) settleHold(u authority.User, old hold) hold {
	switch h := c.editedHold(old); {
	case h.Seconds == 0, c.holds() && c.givesExpiry(): // check refuses the second
	case c.activates(u, h):
		c.Expire = h.expiry()
	case c.holds() || !bytes.Equal(h.text(), old.text()):
		c.Expire = new(amount)
		return h
	default:
		c.Expire = nil
	}
	return hold{}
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

func (h hold) text() []byte {
	text, _ := json.Marshal(h) // it has no field that could fail
	return text
}

// watchHolds runs until ctx ends. It learns of holds from the log, whoever has made them.
func (s *server) watchHolds(ctx context.Context) {
	r, held := s.service.Registrar(), map[fleet.AccountID]authority.User{}
	follower := authority.Follower{Forget: func() { clear(held) }, Note: func(u authority.User) {
		delete(held, u.ID)
		if !u.Revoked && u.Expires.IsZero() && detailsOf(r, u).Hold.Seconds > 0 {
			held[u.ID] = u
		}
	}}
	for ctxtime.Sleep(ctx, holdsEvery+restPerHold*time.Duration(len(held))) {
		if s.service.Fault() == nil && follower.CatchUp(ctx, r) == nil {
			_ = s.beginHolds(ctx, slices.Collect(maps.Values(held))) // the next round tries again
		}
	}
}

// beginHolds gives an expiry to those of some accounts whose time has begun.
func (s *server) beginHolds(ctx context.Context, held []authority.User) error {
	due := map[fleet.AccountID]usage.Holding{}
	askErr := s.askEach(ctx, (*service.Work).AskIfKnown, held, func(r *authority.Registrar, u authority.User, sums directory.Sums) {
		if h := detailsOf(r, u).Hold; h.hasBegun(u, sums[u.ID]) || h.lacksLabel(u) {
			due[u.ID] = sums[u.ID]
		}
	})
	for ids := range slices.Chunk(slices.Collect(maps.Keys(due)), begunAtOnce) {
		_, err := s.do(ctx, func(w *service.Work) (err error) {
			for _, id := range ids {
				err = errors.Join(err, beginHold(w.Registrar, id, due[id]))
			}
			return err
		})
		askErr = cmp.Or(askErr, err)
	}
	return askErr
}

// begunAtOnce keeps a job short, since other changes wait for it.
const begunAtOnce = 200

func (h hold) hasBegun(u authority.User, use usage.Holding) bool {
	marked := u.Hold != 0 && use.Marked == u.Hold
	grown := use.Total > h.Used && use.Last >= h.UnseenUntil
	timedOut := !h.Timeout.IsZero() && time.Now().After(h.Timeout)
	return marked || timedOut || grown && (h.Unmarked || !use.Marks)
}

// lacksLabel reports whether release 0.5 has made the hold, and it would wait too long if the exits lost their counts.
func (h hold) lacksLabel(u authority.User) bool { return u.Hold == 0 && h.Used > 0 }

// beginHold reads the account again, since a request or another instance may have changed it.
func beginHold(r *authority.Registrar, id fleet.AccountID, use usage.Holding) error {
	u, err := r.User(id)
	switch h := detailsOf(r, u).Hold; {
	case err != nil || u.Revoked || h.Seconds == 0:
		return err
	case h.hasBegun(u, use):
		return errors.Join(r.CompleteExpiry(id, time.Unix(int64(*h.expiry()), 0)), DropHold(r, u))
	case h.lacksLabel(u):
		return r.AttachToSetting(id, entry.Expires, entry.Hold, h.text())
	}
	return nil
}
