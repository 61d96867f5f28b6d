package directory

import (
	"context"
	"maps"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet/entry"
)

// Two databases can take writes at once, as when a former primary comes back. Each would then overwrite what the other had
// confirmed. So the service leases the log from the exits for each batch, and an exit leases it to one Writer at a time.
// The call that stores the batch ends its lease.

const (
	pathLease = "/v2/lease"
	// LeaseLife is how long a writer that has crashed or stalled keeps others out.
	LeaseLife = 3 * time.Second
	// queueLife is how long a writer that was refused keeps its place as the next.
	queueLife = time.Second
)

// A Ticket names the lease of one batch. It is random.
type Ticket uint64

// A LeaseRequest with no tickets only asks what others have done.
type LeaseRequest struct {
	Writer  Writer   `json:"writer"`
	Tickets []Ticket `json:"tickets,omitempty"`
}

// A LeaseReply answers a LeaseRequest.
type LeaseReply struct {
	Refused bool `json:"refused,omitempty"`
	// Mark changes whenever the exit has confirmed a change to any other writer.
	Mark uint64 `json:"mark"`
	// Head is the newest entry that the exit has. Release 0.4 does not say.
	Head entry.ID `json:"head,omitzero"`
	// Rival is how long ago another writer asked for a lease, if any has.
	Rival *time.Duration `json:"rival,omitempty"`
}

// Lease asks for one.
func (c *Client) Lease(ctx context.Context, in LeaseRequest) (LeaseReply, error) {
	return call[LeaseReply](ctx, c, callTimeout, pathLease, in)
}

func (s *Server) lease(_ member, in *LeaseRequest) (LeaseReply, error) {
	reply := s.leases.take(time.Now(), in)
	reply.Head = s.ledger.Head()
	reply.Mark = s.writers.markFor(in.Writer) // second, so that it covers the last holder's batch
	return reply, nil
}

type leases struct {
	mu     sync.Mutex
	holder Writer
	held   map[Ticket]time.Time // since when
	ended  map[Ticket]time.Time // those whose end has overtaken their request
	next   asker                // of those that were refused
	askers [2]asker             // the last, and the last that was another writer
}

type asker struct {
	writer Writer
	at     time.Time
}

func (l *leases) take(now time.Time, in *LeaseRequest) (reply LeaseReply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	caller, rival := asker{in.Writer, now}, l.rivalLocked(in.Writer)
	if rival != (asker{}) {
		reply.Rival = new(now.Sub(rival.at))
	}
	if len(in.Tickets) == 0 {
		return reply
	}
	l.askers = [2]asker{caller, rival}
	l.expireLocked(now)
	if l.next.writer != in.Writer && now.Sub(l.next.at) < queueLife {
		reply.Refused = true
		return reply
	} else if l.holder != in.Writer && len(l.held) > 0 {
		reply.Refused, l.next = true, caller
		return reply
	}
	l.holder, l.next = in.Writer, asker{}
	for _, t := range in.Tickets {
		if _, ended := l.ended[t]; !ended {
			l.held[t] = now
		}
	}
	return reply
}

func (l *leases) rivalLocked(w Writer) asker {
	if l.askers[0].writer == w {
		return l.askers[1]
	}
	return l.askers[0]
}

func (l *leases) end(now time.Time, tickets []Ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expireLocked(now)
	for _, t := range tickets {
		if _, held := l.held[t]; !held {
			l.ended[t] = now
		}
		delete(l.held, t)
	}
}

func (l *leases) expireLocked(now time.Time) {
	if l.held == nil {
		l.held, l.ended = map[Ticket]time.Time{}, map[Ticket]time.Time{}
	}
	old := func(_ Ticket, since time.Time) bool { return now.Sub(since) > LeaseLife }
	maps.DeleteFunc(l.held, old)
	maps.DeleteFunc(l.ended, old)
}
