package cover

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	quicgo "github.com/apernet/quic-go"
)

// These bound the memory that strangers can take, at 40 to 70 KB a connection.
// A carrier counts only until it is taken over.
const (
	// maxVisitors is for each of TCP and QUIC.
	maxVisitors = 2048
	// From retryAbove QUIC connections on, a new one must prove its address,
	// which costs it a round trip and stops a flood from forged addresses.
	retryAbove = maxVisitors / 2
	// refuseAbove bounds those too that never finish their hello.
	refuseAbove = 2 * maxVisitors
)

// A crowd is a set of connections that makes room by closing its oldest, so
// that those who sit idle cannot keep out a client that needs only a second.
type crowd struct {
	limit int

	mu      sync.Mutex
	order   list.List // of member, oldest first
	members map[any]*list.Element
}

type member struct {
	conn  any
	close func()
}

func newCrowd(limit int) *crowd { return &crowd{limit: limit, members: map[any]*list.Element{}} }

func (c *crowd) enter(conn any, close func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members[conn] = c.order.PushBack(member{conn, close})
	if c.order.Len() > c.limit {
		oldest := c.order.Remove(c.order.Front()).(member)
		delete(c.members, oldest.conn)
		go oldest.close() // closing TLS can wait on the network
	}
}

func (c *crowd) leave(conn any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.members[conn]; ok {
		c.order.Remove(e)
		delete(c.members, conn)
	}
}

func limitHandshakes(t *quicgo.Transport) {
	var open atomic.Int64
	t.VerifySourceAddress = func(net.Addr) bool { return open.Load() >= retryAbove }
	t.ConnContext = func(ctx context.Context, _ *quicgo.ClientInfo) (context.Context, error) {
		if open.Load() >= refuseAbove {
			return nil, errors.New("too many connections")
		}
		open.Add(1)
		context.AfterFunc(ctx, func() { open.Add(-1) })
		return ctx, nil
	}
}
