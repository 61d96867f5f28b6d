package directory

import (
	"context"
	"errors"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// Two writers may each reach only their own half of the exits, and get a lease there. So each then has one of its exits
// check one of the other half. At least one of them finds the other's lease, and gives up its own.

const (
	pathCheckLease = "/v2/lease/check" // the service's call
	pathLeased     = "/v2/lease/held"  // which the exit passes on as this
	checkTimeout   = callTimeout - time.Second
)

// A LeaseCheck asks about an exit that the writer cannot reach.
type LeaseCheck struct {
	Writer Writer       `json:"writer"`
	Exit   fleet.NodeID `json:"exit"`
	Mark   uint64       `json:"mark"` // from the last reply
}

// CheckLease is Refused if another writer may hold a lease at that exit. Otherwise the exit that is
// called has all that the Mark stands for. The Mark stays as it is if the far one is down, or either is of an earlier release.
func (c *Client) CheckLease(ctx context.Context, in LeaseCheck) (LeaseReply, error) {
	reply, err := call[LeaseReply](ctx, c, callTimeout, pathCheckLease, in)
	if errors.Is(err, errUnknownCall) {
		return LeaseReply{Mark: in.Mark}, nil
	}
	return reply, err
}

func (s *Server) checkLease(_ member, in *LeaseCheck) (LeaseReply, error) {
	far := s.ledger.Node(in.Exit)
	if far == nil || far.Exit == nil || !s.host.Sees(in.Exit) {
		return LeaseReply{Mark: in.Mark}, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	client := s.host.ClientOf(*far.Exit)
	reply, err := call[LeaseReply](ctx, client, callTimeout, pathLeased, in)
	if err != nil { // silence is no answer, until a visit has failed too
		return LeaseReply{Refused: ctx.Err() != nil, Mark: in.Mark}, nil //nolint:nilerr // the writer goes on beside an exit that is down
	}
	reply.Refused = reply.Refused || reply.Mark != in.Mark && s.host.Visit(ctx, client) != nil
	return reply, nil
}

func (s *Server) leased(caller member, in *LeaseCheck) (reply LeaseReply, err error) {
	if s.ledger.Retired(caller.id) {
		return reply, errRetired
	}
	reply.Refused = s.leases.contested(time.Now(), in.Writer)
	reply.Mark = s.writers.markFor(in.Writer) // second, so that it covers the last holder's batch
	return reply, nil
}

// contested reports whether another writer holds a lease. Others learn that they have a rival.
func (l *leases) contested(now time.Time, w Writer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.askers = [2]asker{{w, now}, l.rivalLocked(w)}
	l.expireLocked(now)
	return l.holder != w && len(l.held) > 0
}
