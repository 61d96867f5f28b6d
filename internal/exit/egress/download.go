package egress

import (
	"errors"
	"io"
	"os"
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/tcpsock"
)

// brokenGrace is how long what a destination sent before its reset may wait
// for a grant. An application that only writes would otherwise never be told.
const brokenGrace = 10 * time.Second

// stalledAfter is how long without a grant makes a stream stalled.
const stalledAfter = 500 * time.Millisecond

// download moves the destination's bytes into the tunnel, and reports how the
// connection ended. It is the last to know, so that a reply which came before
// a reset is not lost.
func (t *TCP) download(conn *socket) {
	b := &receiveBuffer{tunnel: t.tunnel, sock: conn}
	var err error
	for err == nil {
		if err = awaitData(conn, b); err == nil {
			err = t.forward(conn, b)
		}
	}
	if !errors.Is(err, io.EOF) {
		t.fail(session.ReasonDestinationReset)
		return
	}
	b.idle()
	t.mu.Lock()
	t.sawEOF = true
	t.mu.Unlock()
	t.tunnel.CloseWrite()

	if errors.Is(conn.WaitClosed(), errors.ErrUnsupported) {
		select {
		case <-t.broken:
		case <-t.ctx.Done():
		}
	}
	if _, ok := t.decide(); !ok {
		return
	}
	if d := t.Cut(); d.End {
		t.tunnel.Finished(d)
	} else {
		t.tunnel.Reset(session.ReasonDestinationReset, d)
	}
}

// awaitData comes before asking for room, so an idle stream holds no grant.
func awaitData(conn *socket, b *receiveBuffer) error {
	if b.borrowed == 0 {
		return conn.WaitReadable()
	}
	_ = conn.SetReadDeadline(time.Now().Add(shrinkAfter)) // if it is closed, the wait says so
	err := conn.WaitReadable()
	_ = conn.SetReadDeadline(time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		b.idle()
		return conn.WaitReadable()
	}
	return err
}

// forward waits for a grant, and reads once.
func (t *TCP) forward(conn *socket, b *receiveBuffer) (err error) {
	room := t.tunnel.Room()
	if room == 0 {
		if room, err = t.awaitRoom(b); err != nil {
			return err
		}
	}
	var n int
	withBuffer(min(room, b.charged()/2), func(buf []byte) {
		if n, err = conn.Read(buf); n > 0 {
			err = t.tunnel.Write(buf[:n])
		}
	})
	b.review(n)
	return err
}

func (t *TCP) awaitRoom(b *receiveBuffer) (int, error) {
	broken, stalled := t.broken, time.NewTimer(stalledAfter)
	defer stalled.Stop()
	var giveUp <-chan time.Time
	for {
		select {
		case <-t.writable:
			if room := t.tunnel.Room(); room > 0 {
				return room, nil
			}
		case <-stalled.C:
			b.review(0)
		case <-broken:
			broken, giveUp = nil, time.After(brokenGrace)
		case <-giveUp:
			return 0, tcpsock.ErrReset
		case <-t.ctx.Done():
			return 0, t.ctx.Err()
		}
	}
}
