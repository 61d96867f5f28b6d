package swarm

import (
	"context"
	"net/netip"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/history"
)

func powerPlan(t *testing.T, exitHosts ...byte) (*Plan, error) {
	t.Helper()
	host := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, n}) }
	o := Defaults()
	o.Exits, o.Scenarios = 2, []string{"power"}
	o.ClientHosts, o.RelayHosts = []netip.Addr{host(1)}, []netip.Addr{host(1)}
	for _, n := range exitHosts {
		o.ExitHosts = append(o.ExitHosts, host(n))
	}
	p := newPlan(o)
	return p, p.schedule()
}

func TestAnExitThatIsToLosePowerNeedsAMachineToItself(t *testing.T) {
	for _, hosts := range [][]byte{{2}, {2, 1}} {
		if _, err := powerPlan(t, hosts...); err == nil {
			t.Errorf("hosts %v were accepted", hosts)
		}
	}
	p, err := powerPlan(t, 2, 3)
	if err != nil {
		t.Fatal(err)
	}
	for machines, whole := range []bool{false, false, true, true} {
		if err := Summarize(p, &Result{Machines: machines}).Err(); (err == nil) != whole {
			t.Errorf("with the results of %d machines of 3: %v", machines, err)
		}
	}
}

func TestALossIsDatedByTheLastEchoAndAHiccupIsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := powerPlan(t, 2, 3)
		s, path := p.Steps[0], filepath.Join(t.TempDir(), "history")
		w := &worker{plan: p, clock: clock{time.Now().Add(-s.At)}}
		var err error
		if w.history, err = history.Create(path); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithDeadline(t.Context(), w.clock.date(s.Until))
		defer cancel()
		pings, hiccup, lost := &pinger{clock: w.clock}, window{s.At + time.Second, s.At + 2*time.Second}, s.At+5*time.Second
		pings.heard.Store(int64(s.At))
		go func() {
			for ctxtime.Sleep(ctx, echoEvery) && w.clock.now() <= lost {
				if !hiccup.covers(w.clock.now()) {
					pings.heard.Store(int64(w.clock.now()))
				}
			}
		}()
		var probed time.Duration
		if err := w.witness(ctx, s, p.outsideVictim(0), pings, func(_ context.Context, since time.Duration) { probed = since }); err != nil {
			t.Fatal(err)
		}
		if err := w.history.Close(); err != nil {
			t.Fatal(err)
		}
		var faults []time.Duration
		if err := readHistory(path, func(r history.Record) { faults = append(faults, w.clock.of(r.Time)) }); err != nil {
			t.Fatal(err)
		}
		if probed != lost || len(faults) != 1 || faults[0] != lost {
			t.Errorf("probed from %v and recorded %v, want %v", probed, faults, lost)
		}
	})
}
