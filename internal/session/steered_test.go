package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/traffic"
)

// browseOnAPhone runs the main job for 20 s on three tls carriers. prepare may change the world first.
func browseOnAPhone(t *testing.T, network string, prepare func(*model.World)) (r model.Result, p *model.Pair) {
	t.Helper()
	const d = 20 * time.Second
	w := testkit.Must(model.NewWithProxy(network, 1))
	if prepare != nil {
		prepare(w)
	}
	p = w.Connect(3)
	p.Client.Pool.Stretch(256 << 20)
	download := p.Transfer(false)
	w.Run(3 * time.Second)
	call, before := p.Call(d), download.Read
	w.Every(200*time.Millisecond, d, func() { p.Fetch(&r.Fetches) })
	w.Every(time.Second, d, func() { p.Page(&r.Pages, traffic.SmallPage) })
	w.Run(d)
	r.Transfer, r.Stall = float64(download.Read-before)*8/1e6/d.Seconds(), download.Stall
	w.Run(10 * time.Second)
	r.OnTime = call.OnTime(200 * time.Millisecond)
	for _, err := range w.Faults {
		t.Error(err)
	}
	return r, p
}

func TestOneControllerPacesAPhonesCarriers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		network     string
		fetch, page time.Duration // p95
		download    float64
	}{
		{"tcp-only,loss=3%", 300 * time.Millisecond, 1100 * time.Millisecond, 11.5},
		{"tcp-only", 600 * time.Millisecond, 2400 * time.Millisecond, 5.5},
		{"tcp-only,loss=3%; 10s: throttle relay=1 rate=128k", 350 * time.Millisecond, 1500 * time.Millisecond, 10},
		{"tcp-only,loss=3%; 10s: freeze relay=3", 350 * time.Millisecond, 1500 * time.Millisecond, 10},
	} {
		r, _ := browseOnAPhone(t, c.network, nil)
		if fetch, page := r.Fetches.Percentile(0.95), r.Pages.Percentile(0.95); fetch > c.fetch || page > c.page || r.Transfer < c.download || r.OnTime < 0.97 {
			t.Errorf("%s: fetches took %v and pages %v, beside %.1f Mbit/s; %.3f of the call was on time", c.network, fetch, page, r.Transfer, r.OnTime)
		}
	}
}

func TestReportsSurviveALongAndLossyTrunk(t *testing.T) {
	t.Parallel()
	r, p := browseOnAPhone(t, "tcp-only,loss=10%", func(w *model.World) { w.TrunkTrip, w.TrunkLoss = 40*time.Millisecond, 0.02 })
	if fetch, loss := r.Fetches.Percentile(0.5), p.Exit.Stats().Loss; fetch > 450*time.Millisecond || r.Transfer < 8 || loss < 0.06 || loss > 0.14 {
		t.Errorf("fetches took %v beside %.1f Mbit/s, and the exit measured a loss of %.2f", fetch, r.Transfer, loss)
	}
}

func TestAStandbyPacesThePhoneAfterAFailover(t *testing.T) {
	t.Parallel()
	w := testkit.Must(model.New("tcp-only,loss=10%", 1))
	p := w.Connect(2)
	p.Transfer(false)
	w.Run(2 * time.Second)
	p.Failover()
	download := p.Transfer(false)
	w.Run(5 * time.Second)
	if loss := p.Exit.Stats().Loss; download.Read < 5e6 || loss < 0.05 || loss > 0.15 {
		t.Errorf("%d bytes came, and the exit measured a loss of %.2f", download.Read, loss)
	}
}

// Behind a proxy every segment arrives at once, and a controller that believed so would flood it.
func TestAProxysAcknowledgementsSteerNothing(t *testing.T) {
	t.Parallel()
	r, p := browseOnAPhone(t, "tcp-only,loss=0,tcp-proxy=cubic", nil)
	if fetch, rate := r.Fetches.Percentile(0.95), p.Exit.Stats().SendRate; fetch > 600*time.Millisecond || r.Transfer < 10 || rate > 2.5e6 {
		t.Errorf("fetches took %v beside %.1f Mbit/s, and the controller allows %.0f bytes a second", fetch, r.Transfer, rate)
	}
}

func TestARelayThatLiesOfItsResendsDoesNotStallTheOthers(t *testing.T) {
	t.Parallel()
	w := testkit.Must(model.New("tcp-only,loss=3%", 1))
	p := w.Connect(3)
	download := p.Transfer(false)
	w.Run(3 * time.Second)
	lie := steer.Report{Serial: 1 << 30}
	w.Every(10*time.Millisecond, 10*time.Second, func() {
		lie.Serial++
		lie.Counts.Extra += 1 << 20
		p.Exit.HandleReport(p.Exit.Now(), 3, &lie)
		p.Exit.Flush()
	})
	before := download.Read
	w.Run(10 * time.Second)
	if got := download.Read - before; got < 10e6 {
		t.Errorf("%d bytes came in 10 s", got)
	}
}
