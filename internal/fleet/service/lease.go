package service

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
)

// leaseGap is the longest pause after a refusal. It is random, since two that ask together may each get half of the exits.
const leaseGap = 40 * time.Millisecond

var errLeased = errors.New("an instance with another database is changing accounts")

// A lease keeps instances with other databases from changing accounts during one batch.
type lease struct {
	directory.LeaseRequest
	state state
	began time.Time
	heads map[entry.ID]*exit // as a hearing's
	reach reach              // likewise
}

// takeLease also fetches what others have written.
func (s *Service) takeLease(ctx context.Context, st state) (*lease, error) {
	for end := time.Now().Add(storeLimit); ; {
		l := &lease{state: st, began: time.Now()}
		l.Writer, l.Tickets = s.writer(st), []directory.Ticket{directory.Ticket(rand.Uint64())}
		heard, err := hearOthers(ctx, st, poll{LeaseRequest: l.LeaseRequest})
		if err == nil && !heard.reach.most() {
			err = s.checkOtherHalf(ctx, st, heard.granted)
		}
		if err == nil {
			l.heads, l.reach = heard.heads, heard.reach
			return l, nil
		}
		l.giveUp()
		if !errors.Is(err, errLeased) || time.Now().After(end) || !ctxtime.Sleep(ctx, rand.N(leaseGap)) {
			return nil, err
		}
	}
}

// A farMark is that of an exit which was last checked through another, and whose changes one life of the database has.
type farMark struct {
	mark uint64
	life string
}

// checkOtherHalf asks about the first exit that has not answered. A rival that has the other half asks about this one in the same way.
func (s *Service) checkOtherHalf(ctx context.Context, st state, near []*exit) error {
	far := st.exits[slices.IndexFunc(st.exits, func(e *exit) bool { return !slices.Contains(near, e) })]
	if s.far.life != st.life {
		s.far = farMark{life: st.life}
	}
	reply, err := near[0].CheckLease(ctx, directory.LeaseCheck{Writer: s.writer(st), Exit: far.Exit.ID, Mark: s.far.mark})
	if reply.Refused {
		return errLeased
	} else if err != nil || reply.Mark == s.far.mark {
		return err
	}
	if err = s.pull(ctx, near[0], st.life); err == nil {
		s.far.mark = reply.Mark
	}
	return err
}

// giveUp ends a lease whose batch will not be stored.
func (l *lease) giveUp() { send(l.state.exits, directory.Store{Writer: l.Writer, Ends: l.Tickets}) }

func (l *lease) expired() bool { return time.Since(l.began) > directory.LeaseLife }

// checkKept fails if another database may have had a lease since this one began. It can be called within a transaction.
func (l *lease) checkKept(ctx context.Context) error {
	if !l.expired() {
		return nil
	}
	age := time.Since(l.began)
	heard, err := hearOthers(ctx, l.state, poll{LeaseRequest: directory.LeaseRequest{Writer: l.Writer}, onlyAsks: true})
	if err == nil && heard.rival < age {
		return errLeased
	}
	return err
}
