package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/model"
)

func TestACutStreamKeepsNothingBeyondAHole(t *testing.T) {
	w := world(t, "lossy", 1)
	p := w.Connect(4)
	c := p.Open()
	c.Origin.Send(1 << 30)
	c.App.Pump()
	w.Run(5 * time.Second)
	p.Failover()
	p.Client.Flush()
	if w.Run(10 * time.Second); c.App.Err == nil || p.Client.Pool.Used() != 0 {
		t.Errorf("after %v, %d bytes are still borrowed", c.App.Err, p.Client.Pool.Used())
	}
}

func TestWhatPrecedesAResetStaysWithinTheBudget(t *testing.T) {
	const limit = 1 << 20
	w := world(t, "open,rtt=20ms", 1)
	p := w.Connect(4)
	p.Client.Pool.Resize(limit)
	var conns []*model.Conn
	for range 200 {
		c := p.Open()
		c.App.Paused = true
		c.Origin.Send(1 << 20)
		c.App.Pump()
		conns = append(conns, c)
	}
	w.Run(10 * time.Second)
	for _, c := range conns {
		c.Origin.Abort()
	}
	if w.Run(10 * time.Second); p.Client.Pool.Used() > limit {
		t.Errorf("%d bytes are borrowed", p.Client.Pool.Used())
	}
	for i, c := range conns {
		if _, err := c.App.Stream.Write(w.Now, []byte{0}); err == nil {
			t.Fatalf("stream %d: a writer that never reads would wait for ever", i)
		}
		c.App.Paused = false
		c.App.Pump()
	}
	w.Run(10 * time.Second)
	for i, c := range conns {
		if c.App.Err == nil || c.App.Read != c.Origin.Written {
			t.Fatalf("stream %d: read %d of %d bytes, and then %v", i, c.App.Read, c.Origin.Written, c.App.Err)
		}
	}
}
