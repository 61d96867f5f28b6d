package session

import (
	"errors"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/wire"
)

// A squeezedDownload has used more than its credit, which shrank with the client's pool.
// The test carries its frames.
type squeezedDownload struct {
	t            *testing.T
	pool         *budget.Pool
	client, exit *Stream
}

const squeezedBytes, roomyPool = 2 * StreamFloor, 64 << 20

func newSqueezedDownload(t *testing.T) *squeezedDownload {
	d := &squeezedDownload{t: t, pool: budget.NewPool(roomyPool)}
	client := New(0, Config{Role: Client, Pool: d.pool, FirstStream: 1})
	exit := New(0, Config{Role: Exit, Pool: budget.NewPool(roomyPool), FirstStream: 1})
	d.client = client.Open(0, nil)
	client.openNext()
	testkit.Check(t, exit.handleOpen(d.client.openFrame()))
	d.exit = exit.streams[d.client.id]

	sent := make([]byte, squeezedBytes)
	d.exit.out.Write(make([]byte, squeezedBytes+1))
	d.exit.out.Take(0, squeezedBytes, sent)
	testkit.Check(t, client.handleData(wire.Data{Stream: uint64(d.client.id), Bytes: sent}))
	d.pool.Resize(0)
	if d.carryWindows(); d.exit.sendable() {
		t.Fatal("the credit did not shrink")
	}
	return d
}

func (d *squeezedDownload) carryWindows() {
	for q := &d.client.s.signals.lazy; pending(q); {
		q.Pop().queued = false
		testkit.Check(d.t, d.exit.s.handleWindow(d.client.windowFrame()))
	}
}

func (d *squeezedDownload) readAll() {
	if n, err := d.client.Read(0, make([]byte, squeezedBytes)); n != squeezedBytes {
		d.t.Fatalf("read %d bytes: %v", n, err)
	}
}

func (d *squeezedDownload) checkGoesOn() {
	d.t.Helper()
	if d.carryWindows(); !d.exit.sendable() {
		d.t.Error("the reader has all that was sent, and the exit has no credit for more")
	}
}

func TestCreditIsToldThoughALateReceiptCancelsAResend(t *testing.T) {
	d := newSqueezedDownload(t)
	s, g := d.client.s, &d.client.window.signal
	version := g.version
	s.signalLost(g, version)
	d.readAll()
	s.signalDelivered(g, version)
	d.checkGoesOn()
}

func TestCreditIsToldThoughTheOpenWasSentAgain(t *testing.T) {
	d := newSqueezedDownload(t)
	d.pool.Resize(roomyPool)
	testkit.Check(t, d.exit.s.handleOpen(d.client.openFrame()))
	d.readAll()
	d.checkGoesOn()
}

// Nothing would wake a writer that waited for the resend, if a late receipt cancelled it.
func TestAWriterLearnsOfAResetThoughAResendIsWaiting(t *testing.T) {
	d := newSqueezedDownload(t)
	st, g := d.client, &d.client.window.signal
	testkit.Check(t, st.s.handleReset(wire.Reset{Stream: uint64(st.id), Reason: uint64(ReasonAborted), Size: 1 << 20}))
	d.carryWindows()
	st.s.signalLost(g, g.version)
	if _, err := st.Write(0, []byte("x")); !errors.As(err, new(*ResetError)) {
		t.Errorf("a write to the cut stream returned %v", err)
	}
}
