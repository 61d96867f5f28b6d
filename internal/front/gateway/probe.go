package gateway

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/sys/sockerr"
)

const (
	// routerWait is longer than a home's router takes to answer.
	routerWait = 30 * time.Millisecond
	// probeWait lets a SYN be sent twice. It is shorter than a failed ARP request, whose error is that of an expired packet.
	probeWait = 2500 * time.Millisecond
	// discardPort is one that nobody forwards, so that the router itself answers there.
	discardPort = 9
)

// An outcome is what became of a SYN.
type outcome int

const (
	unanswered outcome = iota
	answered           // by the destination, which accepted or refused it
	expired            // on its way through a router
)

// liesBeyond reports whether there is proof that a destination is none of the first routers on the way to it, whatever their addresses are.
//
// A router answers a SYN for its own address, however few hops that has left. One for any other address expires. Routers
// report only about one of those a second, so the other proof is an answer whose own hop limit shows that it has come further.
func liesBeyond(routers int, to netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeWait)
	defer cancel()
	short := func(fd uintptr) error { return limitHops(fd, to.Addr(), routers) }
	atPort, atDiscard := sendSYN(ctx, to, short), sendSYN(ctx, netip.AddrPortFrom(to.Addr(), discardPort), short)
	var distant <-chan outcome
	patience, passes := time.After(routerWait), false
	for patience != nil || atPort != nil || distant != nil {
		select {
		case got := <-atPort:
			if got == answered {
				return false
			}
			atPort, passes = nil, got == expired
		case got := <-atDiscard:
			if got == answered {
				return false
			}
			atDiscard = nil
		case <-patience:
			patience = nil
			if !passes {
				distant = sendSYN(ctx, to, func(fd uintptr) error { return hearOnlyBeyond(fd, to.Addr(), routers) })
			}
		case got := <-distant:
			if got == answered {
				return true
			}
			distant = nil
		}
		if passes && (atDiscard == nil || patience == nil) {
			return true
		}
	}
	return false
}

// sendSYN begins a connection from a socket that prepare has set up, and gives it up at the first answer.
func sendSYN(ctx context.Context, to netip.AddrPort, prepare func(fd uintptr) error) <-chan outcome {
	wasRejected := func() bool { return false }
	control := func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) {
			leaveHalfOpen(fd)
			wasRejected() // of an earlier socket, if the dialer tries again
			wasRejected = watchReports(fd, to.Addr())
			err = prepare(fd)
		})
		return errors.Join(closed, err)
	}
	result := make(chan outcome, 1)
	go func() {
		dialer := net.Dialer{Control: front.Both(front.SpareDescriptors, control)}
		conn, err := dialer.DialContext(ctx, "tcp", to.String())
		switch rejected := wasRejected(); {
		case err == nil:
			conn.Close()
			result <- answered
		case errors.Is(err, sockerr.ConnRefused), errors.Is(err, sockerr.ConnReset):
			result <- answered
		case errors.Is(err, sockerr.HostUnreachable) && !rejected:
			result <- expired
		default:
			result <- unanswered
		}
	}()
	return result
}

func limitHops(fd uintptr, to netip.Addr, hops int) error {
	if to.Is4() {
		return setOption(syscall.SetsockoptInt, fd, syscall.IPPROTO_IP, syscall.IP_TTL, hops)
	}
	return setOption(syscall.SetsockoptInt, fd, syscall.IPPROTO_IPV6, syscall.IPV6_UNICAST_HOPS, hops)
}

// setOption hides that Windows has a type of its own for sockets.
func setOption[Socket ~int | ~uintptr](set func(Socket, int, int, int) error, fd uintptr, level, option, value int) error {
	return set(Socket(fd), level, option, value)
}
