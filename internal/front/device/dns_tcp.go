package device

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/sys/dnsstub"
)

const (
	// maxQuery is more than any query needs, and less than the first two bytes of TLS, ssh or HTTP say.
	maxQuery = 4096
	// A message that claims to be longer than usualQuery, and stalls for helloWait
	// within its header, is another protocol's greeting that waits for an answer.
	usualQuery, helloWait = 512, 500 * time.Millisecond
	// framedHeader is the size of a message's length and its header.
	framedHeader = 2 + 12
	// lastReplyWait is how long a resolver may take once the queries have ended.
	lastReplyWait = 30 * time.Second
)

// beginsWithDNS reads until the first bytes show what they are, and leaves them to be read
// again. If a query may still follow when time is up, it aborts the connection and reports true.
func beginsWithDNS(c *conn) bool {
	first, n := make([]byte, 2+maxQuery), 0
	defer func() { c.unread(first[:n]); _ = c.SetReadDeadline(time.Time{}) }()
	for end := time.Now().Add(dnsTimeout); ; {
		size := int(binary.BigEndian.Uint16(first)) // the least that it can be, like the counts
		switch {
		case size > maxQuery || n >= 2 && !mayBeHeader(first[2:framedHeader], n-2, size):
			return false
		case n >= 2+size:
			return names.IsDNS(first[2 : 2+size])
		}
		mayBeHello := size > usualQuery && n > 2 && n < framedHeader
		if _ = c.SetReadDeadline(end); mayBeHello {
			_ = c.SetReadDeadline(time.Now().Add(helloWait))
		}
		more, err := c.Read(first[n:])
		if n += more; err == nil {
			continue
		} else if mayBeHello || n > 0 && errors.Is(err, io.EOF) && !names.BeginsLikeDNS(first[2:max(n, 2)]) {
			return false
		}
		_ = c.Abort()
		return true
	}
}

// mayBeHeader reports whether a header, of which n bytes have come and the rest are zero, can be that of a question of this size.
func mayBeHeader(header []byte, n, size int) bool {
	const leastQuestion, leastRecord = 5, 11
	count := func(at int) int { return int(binary.BigEndian.Uint16(header[at:])) }
	return (n < 6 || count(4) > 0) && len(header)+leastQuestion*max(count(4), 1)+leastRecord*(count(6)+count(8)+count(10)) <= size
}

// A dnsStream serves the queries that an application sends over TCP.
type dnsStream struct {
	server *Server
	app    *conn
	far    front.Stream // to the resolver, once a query needs one

	writing sync.Mutex
	replies sync.WaitGroup
	whole   bool // the replies ended cleanly
}

func (s *Server) serveDNS(ctx context.Context, app *conn, dst netip.AddrPort) {
	d := &dnsStream{server: s, app: app}
	defer d.finish()
	for {
		_ = app.SetReadDeadline(time.Now().Add(dnsTimeout))
		query, err := dnsstub.ReadFramed(app, maxQuery)
		if err != nil {
			return
		}
		verdict := s.Names.Answer(query[2:], dst, ForGuest(ctx))
		if verdict.Later != nil {
			verdict.Reply = verdict.Later(ctx)
		}
		if verdict.Reply != nil {
			err = d.reply(verdict.Reply)
		} else if verdict.PassTo.IsValid() {
			err = d.pass(ctx, query, verdict.PassTo)
		}
		if err != nil {
			_ = app.Abort()
			return
		}
	}
}

func (d *dnsStream) reply(message []byte) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	_ = d.app.SetWriteDeadline(time.Now().Add(dnsTimeout))
	_, err := d.app.Write(dnsstub.Frame(message))
	return err
}

func (d *dnsStream) pass(ctx context.Context, query []byte, resolver netip.AddrPort) error {
	if d.far == nil {
		far, err := d.server.tunnel().Dial(ctx, dest.FromAddrPort(resolver))
		if err != nil {
			return err
		}
		d.far = far
		d.replies.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = far.Abort() })()
			d.passReplies()
		})
	}
	_ = d.far.SetWriteDeadline(time.Now().Add(lastReplyWait))
	_, err := d.far.Write(query)
	return err
}

func (d *dnsStream) passReplies() {
	for {
		reply, err := dnsstub.ReadFramed(d.far, 1<<16)
		if reply == nil && errors.Is(err, io.EOF) {
			_ = d.app.CloseWrite()
			d.whole = true
			return
		}
		if err == nil {
			err = d.reply(d.server.Names.Vet(reply[2:]))
		}
		if err != nil {
			_ = d.app.Abort()
			return
		}
	}
}

// finish waits for the replies that are due, and closes both connections.
func (d *dnsStream) finish() {
	if d.far != nil {
		_ = d.far.CloseWrite()
		_ = d.far.SetReadDeadline(time.Now().Add(lastReplyWait))
		d.replies.Wait()
		if d.whole {
			d.far.Close()
		} else {
			_ = d.far.Abort()
		}
	}
	d.app.Close()
}
