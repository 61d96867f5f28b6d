package service

import (
	"context"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/operator"
)

// The operator's commands change accounts too, and the database hears of that only from the exits. Where there is a
// service, a command tells more than half of them. So before each batch the service asks half whether anyone else has written.

// A poll asks one exit for what others have written.
type poll struct {
	directory.LeaseRequest
	onlyAsks bool        // nothing is fetched
	life     string      // of the database that is to get it
	answers  chan answer // has room for every exit's
}

type answer struct {
	from *exit
	directory.LeaseReply
	err error
}

func (s *Service) writer(st state) directory.Writer {
	if s.db.Remote { // all of its instances are one writer
		return directory.Writer(logdb.PoolLife(st.life))
	}
	return directory.Writer(s.instance + st.life)
}

// A hearing is the outcome of a poll.
type hearing struct {
	rival   time.Duration // how long ago another database asked one of the exits for a lease
	granted []*exit
	heads   map[entry.ID]*exit // the newest entries of those, each with one that has it
	reach   reach              // of those that have granted it
}

// hearOthers returns once the database has all that half of the exits have confirmed to other writers, and they have granted the request.
// It waits for more than half, unless the rest have been silent.
func hearOthers(ctx context.Context, st state, p poll) (h hearing, _ error) {
	exits := st.exits
	p.life, p.answers = st.life, make(chan answer, len(exits))
	for _, e := range exits {
		select {
		case e.polls <- p:
		default:
			p.answers <- answer{from: e, err: errFarBehind}
		}
	}
	h.rival, h.heads = math.MaxInt64, map[entry.ID]*exit{}
	limit, awaited := time.After(storeLimit), slices.Clone(exits)
	for refused, failed := 0, 0; ; {
		h.reach = reach{len(h.granted), len(exits)}
		switch settled := !slices.ContainsFunc(awaited, (*exit).answers); {
		case h.reach.most(), h.reach.half() && refused == 0 && settled:
			return h, nil
		case refused > 0 && (settled || !h.reach.plus(len(awaited)).most()):
			return h, errLeased
		}
		select {
		case <-ctx.Done():
			return h, ctx.Err()
		case <-limit:
			return h, tooFew(exits, context.DeadlineExceeded)
		case a := <-p.answers:
			awaited = slices.DeleteFunc(awaited, func(e *exit) bool { return e == a.from })
			if a.Rival != nil {
				h.rival = min(h.rival, *a.Rival)
			}
			if a.Refused {
				refused++
			} else if a.err == nil {
				h.granted = append(h.granted, a.from)
				h.heads[a.Head] = a.from
			} else {
				failed++
			}
			if !(reach{len(exits) - failed, len(exits)}).half() {
				return h, tooFew(exits, a.err)
			}
		}
	}
}

func (s *Service) pollAll(ctx context.Context, e *exit) {
	var pulled uint64 // the exit's mark before the last pull
	var life string   // of the database that got that
	for some := takeSome(ctx, e.polls, maxQueued); some != nil; some = takeSome(ctx, e.polls, maxQueued) {
		last := some[len(some)-1]
		if last.life != life {
			pulled, life = 0, last.life
		}
		request := directory.LeaseRequest{Writer: last.Writer}
		for _, p := range some {
			request.Tickets = append(request.Tickets, p.Tickets...)
		}
		reply, err := e.Lease(ctx, request)
		if err == nil && !reply.Refused && reply.Mark != pulled && slices.ContainsFunc(some, func(p poll) bool { return !p.onlyAsks }) {
			if err = s.pull(ctx, e, life); err == nil {
				pulled = reply.Mark
			}
		}
		if err != nil {
			e.note(err)
		}
		for _, p := range some {
			p.answers <- answer{e, reply, err}
		}
	}
}

// pull fetches what another writer has given an exit.
func (s *Service) pull(ctx context.Context, e *exit, life string) error {
	defer s.pulls.Add(1)
	_, err := operator.Even(ctx, s.db.During(life), e.Client, s.fetching, func(operator.Pulled, []entry.ID) []entry.ID { return nil })
	return err
}
