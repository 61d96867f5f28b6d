package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/traffic"
)

func TestIdleStreamsDoNotSlowPages(t *testing.T) {
	medianBeside := func(idle int) time.Duration {
		w := world(t, "clean,rate-down=200M,rate-up=200M,loss=5%", 1)
		p := w.Connect(2)
		for range idle {
			p.Open().Ask(10, 10, func() {})
		}
		page := traffic.Page{Total: 300_000, Document: 30_000, Connections: 4}
		var first, waits model.Waits
		w.Every(250*time.Millisecond, 5*time.Second, func() { p.Page(&first, page) })
		w.Run(5 * time.Second)
		w.Every(250*time.Millisecond, 10*time.Second, func() { p.Page(&waits, page) })
		w.Run(12 * time.Second)
		return waits.Percentile(0.5)
	}
	alone, crowded := medianBeside(0), medianBeside(600)
	t.Logf("a page takes %v alone, and %v beside idle streams", alone, crowded)
	if crowded > alone*11/10 {
		t.Fail()
	}
}

// Streams that were opened one by one have large windows, for which no memory is set aside.
func TestIdleStreamsThatAllWakeUnreadDelayNoOther(t *testing.T) {
	testkit.Slow(t)
	w := world(t, "clean,rate-down=200M", 4)
	p := w.Connect(1)
	var conns []*model.Conn
	w.Every(500*time.Millisecond, 500*time.Second, func() { conns = append(conns, p.Open()) })
	w.Run(501 * time.Second)
	for _, c := range conns {
		c.App.Paused = true
		c.Origin.Send(1 << 30)
	}
	p.Exit.Flush()
	var during, after model.Waits
	w.Every(100*time.Millisecond, 9*time.Second, func() { p.Fetch(&during) })
	w.Run(10 * time.Second)
	p.Fetch(&after)
	w.Run(time.Second)
	t.Logf("fetches took up to %v while they woke, and %v after", during.Percentile(1), after[0])
	if during.Percentile(1) > 5*time.Second || after[0] > 300*time.Millisecond {
		t.Fail()
	}
	if used := p.Client.Pool.Used(); used > 20<<20 {
		t.Errorf("the client borrowed %d bytes", used)
	}
	before := w.Stats().WireBytes()
	w.Run(5 * time.Second)
	if sent := w.Stats().WireBytes() - before; sent > 20_000 {
		t.Errorf("stalled streams still cost %d bytes in 5 s", sent)
	}
}
