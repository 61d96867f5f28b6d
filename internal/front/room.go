package front

import (
	"context"
	"errors"
	"math"
	"syscall"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
)

// MaxConns bounds the connections that one listener serves at once, for a client with the usual limit on streams.
const MaxConns = ConnsPerStream * client.MaxStreams

// ConnsPerStream is above one, since a connection may be idle or outlast its stream.
const ConnsPerStream = 2

// The system gives out the lowest free descriptor. So if applications are denied
// the highest, those are always there for the client itself.
const (
	// ownDescriptors are for carriers and the state folder.
	ownDescriptors = 48
	// spareConns may be open beyond either limit, to be refused or to ask for the status.
	spareConns = 32
)

// ErrCrowded is the error for a connection that the client has no room to serve.
var ErrCrowded = errors.New("too many open connections")

// A Control is called on a socket before it is used, as in [net.Dialer].
type Control = func(network, address string, c syscall.RawConn) error

// Both returns a Control that calls two, of which the first may be nil.
func Both(first, second Control) Control {
	if first == nil {
		return second
	}
	return func(network, address string, c syscall.RawConn) error {
		return errors.Join(first(network, address, c), second(network, address, c))
	}
}

// SpareDescriptors is a Control function for the sockets that applications cause.
// It refuses one whose descriptor the client may need.
func SpareDescriptors(_, _ string, raw syscall.RawConn) error {
	if !leaves(raw, ownDescriptors+spareConns) {
		return ErrCrowded
	}
	return nil
}

// LeavesForOthers reports whether so many descriptors are free for applications, beside this socket's.
func LeavesForOthers(raw syscall.RawConn, descriptors uint64) bool {
	return leaves(raw, ownDescriptors+spareConns+descriptors)
}

// Descriptors returns how many the process may have open.
func Descriptors() int { return int(min(descriptorsAbove(0), math.MaxInt32-1) + 1) }

func leaves(raw syscall.RawConn, descriptors uint64) (ok bool) {
	_ = raw.Control(func(fd uintptr) { ok = descriptorsAbove(fd) >= descriptors })
	return ok
}

// Via returns the Network to serve c with: n, or one that refuses everything if
// c came when there was no room.
func (c *Conn) Via(n Network) Network {
	if c.crowded {
		return noRoom{}
	}
	return n
}

type noRoom struct{}

func (noRoom) Dial(context.Context, dest.Addr) (Stream, error) { return nil, ErrCrowded }

func (noRoom) Associate(context.Context, Receiver) (Association, error) { return nil, ErrCrowded }
