package sockdiag

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Reading a table takes milliseconds, so it gets one part in tableShare of the time.
	tableShare = 10
	// tableCredit is for how long a connection can save its share up.
	tableCredit = time.Second
)

// A Search follows the other end of one TCP connection, also through the machine's NAT and into
// another network namespace. The zero value is ready. It is not safe for concurrent use.
type Search struct {
	place place
	ends  ends   // as the socket itself has them
	table string // that lists it, once it is in one
	spent time.Time
}

type place int

const (
	unsought place = iota
	near           // sock_diag shows it
	far            // only a table can
	nowhere
)

// Orphan reports whether the program has closed its socket. Only if thorough does it search
// for one that it has yet to find, or read a table, and then only while that takes a small share of the time.
func (s *Search) Orphan(c Connection, thorough bool) bool {
	if socket, ok := s.lookNear(c); ok {
		return socket.Orphan
	}
	began := time.Now()
	if !thorough || s.place == near || s.place == nowhere || s.spent.After(began) || !machineHasOrphans() {
		return false
	}
	socket := s.lookFar(began)
	if oldest := began.Add(-tableCredit); s.spent.Before(oldest) {
		s.spent = oldest
	}
	s.spent = s.spent.Add(tableShare * time.Since(began))
	return socket.Orphan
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
