package swarm

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
)

// The lab's own network and scheduling add to every wait. A control is one more session in each worker, on
// a link of the profile's rate and delay but with no loss and no censor. Its fetches show what that much costs.

// controlGap is the mean time between one control's fetches.
const controlGap = 500 * time.Millisecond

// controlSeat is beyond those of the sessions.
func (w *worker) controlSeat() int { return w.plan.Sessions + w.number }

// startControlBox gives the control a middlebox of its own.
func (w *worker) startControlBox(config middlebox.Config) (err error) {
	config.Policy, err = middlebox.Parse(fmt.Sprintf("clean,rtt=%v,%s", w.policy.RTT, w.policy.ScaledRates(1)))
	if err != nil {
		return err
	}
	w.controlAddr, w.controlBox = w.freshAddress(), middlebox.Start(config)
	w.wire.Divert(map[netip.Addr]*middlebox.Box{w.controlAddr: w.controlBox})
	return nil
}

// playControl has the control fetch from the end of the ramp, and adds its waits to r.
func (w *worker) playControl(ctx context.Context, invite string, r *Result) error {
	v := &visit{worker: w, seat: w.controlSeat(), addr: w.controlAddr, stay: window{w.plan.Ramp, w.plan.Length}}
	if err := v.connect(invite); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, w.clock.date(w.plan.Length+overtime))
	defer cancel()
	v.repeat(ctx, rand.New(rand.NewPCG(w.plan.Seed, uint64(v.seat))), 1/controlGap.Seconds(), func(u *load.User, _ uint64) { _ = u.Fetch(ctx) })
	v.tasks.Wait()
	for _, s := range v.stats.Samples(load.Fetch) {
		entry(r.Bins, int(w.clock.of(s.Start)/sampleEvery)).Control.record(s.Wait)
	}
	return v.client.Close()
}

func (s Summary) writeControl(w io.Writer) {
	p := s.Plan
	for i, during := range []window{p.baseline(), {p.baseline().to, p.Length + sampleEvery}} {
		control, all := s.during(during).Control, s.fetches(during)
		if control.Count() == 0 {
			continue
		}
		fmt.Fprintf(w, "%s (p50, p99), the control's fetches took %s, and all users' %s%s.\n",
			[]string{"When settled", "Through the faults"}[i], describe(control, 50, 99), describe(all, 50, 99), ratioAtP99(all, control))
	}
}

// ratioAtP99 returns nothing if either has no finite p99.
func ratioAtP99(h, base Histogram) string {
	if b, p99 := base.Percentile(99), h.Percentile(99); min(b, p99) > 0 && max(b, p99) < load.Failed {
		return fmt.Sprintf(" %.2fx", float64(p99)/float64(b))
	}
	return ""
}
