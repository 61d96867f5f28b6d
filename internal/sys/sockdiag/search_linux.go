package sockdiag

import (
	"time"

	"golang.org/x/sys/unix"
)

// Reading a table takes milliseconds, so a copy is used for tableShare times as long as it took, unless a fresh one is needed.
const tableShare = 10

// A Search follows the other end of one TCP connection, also through the machine's NAT and into
// another network namespace. The zero value is ready. It is not safe for concurrent use.
type Search struct {
	place place
	ends  ends   // as the socket itself has them
	table string // that lists it, once it is in one
}

type place int

const (
	unsought place = iota
	near           // sock_diag shows it
	far            // only a table can
	nowhere
)

// Orphan reports whether the program has closed its socket. Only if thorough does it search
// for one that it has yet to find, or read a table. That is slow, but an old answer would cut an upload.
func (s *Search) Orphan(c Connection, thorough bool) bool {
	if socket, ok := s.lookNear(c); ok {
		return socket.Orphan
	}
	if !thorough || s.place == near || s.place == nowhere || !machineHasOrphans() {
		return false
	}
	if tables.closesNone(s.ends.from.Addr()) {
		return false
	}
	return s.lookFar(time.Now()).Orphan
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
		s.ends, ok = peerEnds(c)
		if !ok {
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
	s.ends.from, s.ends.to = BeforeNAT(unix.IPPROTO_TCP, seen.from, seen.to)
	if s.ends == seen {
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
