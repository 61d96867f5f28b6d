package sockdiag

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Reading a table takes milliseconds, so it gets one part in tableShare of the time.
	tableShare = 10
	// spareShare is the same for all looks of SpareEffort together.
	spareShare = 3
	// tableCredit is for how long a share can be saved up.
	tableCredit = time.Second
)

// A Search follows the other end of one TCP connection, also through the machine's NAT and into
// another network namespace. The zero value is ready. It is not safe for concurrent use.
type Search struct {
	place  place
	ends   ends   // as the socket itself has them
	table  string // that lists it, once it is in one
	ration ration
}

type place int

const (
	unsought place = iota
	near           // sock_diag shows it
	far            // only a table can
	nowhere
)

// A ration is the share of time for reading tables. The zero value is full.
type ration struct{ spentUntil time.Time }

func (r *ration) spend(began time.Time, share time.Duration) {
	if oldest := began.Add(-tableCredit); r.spentUntil.Before(oldest) {
		r.spentUntil = oldest
	}
	r.spentUntil = r.spentUntil.Add(share * time.Since(began))
}

// spare is the one ration that all connections share for looks of SpareEffort.
var spare struct {
	sync.Mutex
	ration
}

// Orphan reports whether the program has closed its socket.
func (s *Search) Orphan(c Connection, effort Effort) bool {
	if socket, ok := s.lookNear(c); ok {
		return socket.Orphan
	}
	began := time.Now()
	if effort == NoEffort || s.place == near || s.place == nowhere || s.ration.spentUntil.After(began) || !machineHasOrphans() {
		return false
	}
	if effort == SpareEffort {
		spare.Lock()
		defer spare.Unlock()
		if began = time.Now(); spare.spentUntil.After(began) {
			return false
		}
		defer spare.spend(began, spareShare)
	}
	defer s.ration.spend(began, tableShare)
	return s.lookFar(began).Orphan
}

// Unread returns how many bytes the program had not read at some recent time after since, or zero if that cannot be seen.
func (s *Search) Unread(c Connection, since time.Time) uint32 {
	socket, ok := s.lookNear(c)
	if !ok {
		socket = s.lookFar(since)
	}
	return socket.Unread
}

func (s *Search) lookNear(c Connection) (socket Socket, ok bool) {
	if s.place == unsought {
		if s.ends, ok = peerEnds(c); !ok {
			s.place = nowhere
		}
	}
	if s.place == far || s.place == nowhere {
		return socket, false
	}
	if socket, ok = TCP(s.ends.from, s.ends.to); ok || s.ends.from.Addr().IsLoopback() {
		s.place = near
	}
	return socket, ok
}

func (s *Search) lookFar(since time.Time) (socket Socket) {
	switch s.place {
	case unsought:
		return s.locate(since)
	case far:
		socket, _ = tables.find(s.table, s.ends, since)
	case near, nowhere:
	}
	return socket
}

// locate tries, once, each place where the socket could be.
func (s *Search) locate(since time.Time) Socket {
	seen := s.ends
	if s.ends.from, s.ends.to = BeforeNAT(unix.IPPROTO_TCP, seen.from, seen.to); s.ends == seen {
		if e, ok := masqueraded(seen); ok {
			s.ends = e
		}
	}
	if socket, ok := TCP(s.ends.from, s.ends.to); ok {
		s.place = near
		return socket
	}
	names := []string{"tcp", "tcp6"} // a socket of IPv6 can speak IPv4 too
	if s.ends.from.Addr().Is6() {
		names = names[1:]
	}
	for _, name := range names {
		if socket, ok := tables.find(name, s.ends, since); ok {
			s.place, s.table = far, name
			return socket
		}
	}
	s.place = nowhere
	return Socket{}
}
