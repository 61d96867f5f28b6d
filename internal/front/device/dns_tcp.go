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
)

const (
	// maxQuery is more than any query needs, and less than the first two bytes of TLS, ssh or HTTP say.
	maxQuery = 4096
	// lastReplyWait is how long a resolver may take once the queries have ended.
	lastReplyWait = 30 * time.Second
)

var errTooLong = errors.New("too long for a query")

// readMessage reads a message that has its length before it. It returns all that it read.
func readMessage(r io.Reader, limit int) ([]byte, error) {
	framed := make([]byte, 2)
	if _, err := io.ReadFull(r, framed); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(framed))
	if size > limit {
		return framed, errTooLong
	}
	framed = append(framed, make([]byte, size)...)
	_, err := io.ReadFull(r, framed[2:])
	return framed, err
}

func frame(message []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...)
}

// beginsWithDNS waits for the first bytes, and leaves them to be read. Silence
// counts as DNS, since a query could still follow.
func beginsWithDNS(c *conn) bool {
	_ = c.SetReadDeadline(time.Now().Add(dnsTimeout))
	defer func() { _ = c.SetReadDeadline(time.Time{}) }()
	first, err := readMessage(c, maxQuery)
	if err != nil && !errors.Is(err, errTooLong) {
		_ = c.Abort()
		return true
	}
	c.unread(first)
	return err == nil && isDNS(first[2:])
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
		query, err := readMessage(app, maxQuery)
		if err != nil {
			return
		}
		if reply, resolver := s.answer(query[2:], dst); reply != nil {
			err = d.reply(reply)
		} else if resolver.IsValid() {
			err = d.pass(ctx, query, resolver)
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
	_, err := d.app.Write(frame(message))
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
		reply, err := readMessage(d.far, 1<<16)
		if reply == nil && errors.Is(err, io.EOF) {
			_ = d.app.CloseWrite()
			d.whole = true
			return
		}
		if err == nil {
			err = d.reply(d.server.vet(reply[2:]))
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
		if d.replies.Wait(); d.whole {
			d.far.Close()
		} else {
			_ = d.far.Abort()
		}
	}
	d.app.Close()
}
