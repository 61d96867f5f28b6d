package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

// awake returns a session of four paths that says a little every 8 s for d.
func awake(w *model.World, d time.Duration) *model.Pair {
	p := w.Connect(4)
	c := p.Open()
	for at := time.Duration(0); at < d; at += 8 * time.Second {
		w.After(at, func() { c.Ask(100, 100, func() {}) })
	}
	return p
}

// watch runs for d, and returns the packets sent a second and how often a path was abandoned.
func watch(w *model.World, p *model.Pair, d time.Duration) (rate float64, abandoned int) {
	packets := func() float64 {
		traffic := w.Stats().Traffic
		return float64(traffic[middlebox.Up].Offered.Packets + traffic[middlebox.Down].Offered.Packets)
	}
	p.Client.OnEvent = func(e session.Event) {
		if e.Kind == session.PathChanged && e.State == session.Abandoned {
			abandoned++
		}
	}
	before := packets()
	w.Run(d)
	return (packets() - before) / d.Seconds(), abandoned
}

func TestAQuietSessionProbesAsLittleAsItsLinkAllows(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		network, then string
		most          float64
		watch         time.Duration
	}{
		{"clean", "loss=0", 9, 10 * time.Minute},
		{"lossy", "loss=30%", 23, 10 * time.Minute},
		{"lossy,rtt=600ms", "loss=30%", 50, 10 * time.Minute},
		// Until the delay has lasted long enough to be a route, it is a queue.
		{"clean", "rtt=400ms", 9, time.Minute},
		{"clean", "rtt=900ms", 9, time.Minute},
		{"clean", "rtt=400ms", 9, 10 * time.Minute},
		{"clean", "rtt=900ms", 23, 10 * time.Minute},
	} {
		w := world(t, c.network, 1)
		p := awake(w, 11*time.Minute)
		w.Run(30 * time.Second)
		fault(t, w, "set %s", c.then)
		w.Run(30 * time.Second)
		if rate, abandoned := watch(w, p, c.watch); rate > c.most || abandoned > 0 {
			t.Errorf("%s, then %s: %.1f packets a second, and %d false alarms", c.network, c.then, rate, abandoned)
		}
	}
}

func TestALongLossyRouteStillFallsIdle(t *testing.T) {
	t.Parallel()
	w := world(t, "lossy,rtt=600ms", 1)
	p := awake(w, time.Second)
	w.Run(time.Minute)
	if rate, _ := watch(w, p, 10*time.Minute); rate > 6 {
		t.Errorf("an idle session sent %.1f packets a second", rate)
	}
}
