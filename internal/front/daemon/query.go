package daemon

import (
	"context"
	"net"
	"slices"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// A query goes on to a forwarder's next upstream, as the forwarder would, when it meets silence,
// a refusal or a failure. It is still a net.PacketConn, by which a net.Resolver knows UDP.
type query struct {
	*net.UDPConn
	deadline time.Time
	next     func() (net.Conn, error)
	failed   func() // is told if nobody answers

	message []byte
}

type reply struct {
	message []byte
	err     error
}

func (r reply) isAnswer() bool {
	head, _ := new(dnsmessage.Parser).Start(r.message)
	return r.err == nil && head.RCode != dnsmessage.RCodeRefused && head.RCode != dnsmessage.RCodeServerFailure
}

func (q *query) Write(p []byte) (int, error) {
	q.message = slices.Clone(p)
	return q.UDPConn.Write(p)
}

// Read gives each upstream half of the time that is left before it asks the next too.
func (q *query) Read(p []byte) (int, error) {
	replies, awaited := make(chan reply, maxUpstreams), 0
	await := func(c net.Conn) {
		awaited++
		go func() {
			buf := make([]byte, len(p))
			n, err := c.Read(buf)
			replies <- reply{buf[:n], err}
		}()
	}
	await(q.UDPConn)
	var last reply
	for mayHaveNext := !q.deadline.IsZero(); awaited > 0; {
		var patience <-chan time.Time
		if mayHaveNext {
			patience = time.After(time.Until(q.deadline) / 2)
		}
		select {
		case last = <-replies:
			if awaited--; last.isAnswer() {
				return copy(p, last.message), nil
			}
		case <-patience:
		}
		if !mayHaveNext {
			continue
		}
		c, err := q.next()
		if mayHaveNext = err == nil; mayHaveNext {
			defer c.Close()
			_ = c.SetDeadline(q.deadline)
			_, _ = c.Write(q.message) // a failure shows as silence
			await(c)
		}
	}
	q.failed()
	return copy(p, last.message), last.err
}

// repeatAfter leaves room for three tries within guestWait, and within a probe's wait.
const repeatAfter = 300 * time.Millisecond

// A repeater dials a forwarder on this machine or a guest, which may lose a query.
type repeater struct{ dialer net.Dialer }

func (r repeater) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	c, err := r.dialer.DialContext(ctx, network, address)
	if udp, ok := c.(*net.UDPConn); ok {
		return repeatedQuery{udp}, nil
	}
	return c, err
}

// A repeatedQuery is sent twice more, unless it is closed by then.
type repeatedQuery struct{ *net.UDPConn }

func (q repeatedQuery) Write(p []byte) (int, error) {
	message := slices.Clone(p)
	for _, wait := range []time.Duration{repeatAfter, 2 * repeatAfter} {
		time.AfterFunc(wait, func() { _, _ = q.UDPConn.Write(message) })
	}
	return q.UDPConn.Write(p)
}
