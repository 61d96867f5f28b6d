package swarm

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
)

const (
	// censusLead is how long before a fault each client is asked what it relies on.
	censusLead = 500 * time.Millisecond
	// Of the sessions that are hit but keep a carrier, one in probeEvery is
	// probed. Waking them all would be a storm of the swarm's own making.
	probeEvery = 10
	probeSize  = 200
	// After a change of rules, a probe is a download of more than two minutes' flows can carry before they freeze.
	bigProbeSize = 500_000
	probePause   = 50 * time.Millisecond
)

// playStep does the worker's part of a step, and sorts its sessions by their fates.
func (w *worker) playStep(ctx context.Context, step int) (err error) {
	s := w.plan.Steps[step]
	if s.Kind == Besiege {
		return w.endure(ctx, s)
	}
	var victims []Node
	if s.hasVictims() {
		if victims, err = w.plan.awaitVictims(ctx, w.clock, step); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithDeadline(ctx, w.clock.date(s.Until-censusLead))
	defer cancel()
	var pings *pinger
	if s.fromOutside() && w.clock.sleepUntil(ctx, s.At-choiceLead) {
		victims = []Node{w.plan.outsideVictim(step)}
		if pings, err = w.ping(ctx, victims[0].Listen.Addr()); err != nil {
			return err
		}
	}
	if !w.clock.sleepUntil(ctx, s.At-censusLead) {
		return nil
	}
	fates := map[*visit]Fate{}
	for _, v := range w.present(window{s.At - censusLead, s.Until}) {
		fates[v] = v.foresee(s, victims)
		v.setFate(step, fate{Fate: fates[v]})
	}
	probe := func(ctx context.Context, since time.Duration) {
		var probes sync.WaitGroup
		for v, f := range fates {
			sampled := f == LostExit || f == LostSome || f == Relieved || s.Kind == Change
			if f == LostAll || sampled && v.seed%probeEvery == 0 {
				probes.Go(func() { v.setFate(step, fate{f, true, v.probe(ctx, s, since)}) })
			}
		}
		probes.Wait()
	}
	w.clock.sleepUntil(ctx, s.At)
	if pings != nil {
		return w.witness(ctx, s, victims[0], pings, probe)
	}
	err = w.inflict(ctx, s, victims)
	probe(ctx, s.At)
	return err
}

// foresee returns what a step is about to do to the visit.
func (v *visit) foresee(s Step, victims []Node) Fate {
	switch {
	case v.cutOffBy(s):
		return CutOff
	case s.Kind == Hog && v.hogs():
		return Hogging
	case s.Kind == Hog && v.worker.number == 0:
		return BesideHogs
	case s.Kind == RestartExits || s.Kind == RestartRelays || s.Kind == CrashExits:
		return Restarting
	case s.Kind == Upgrade:
		return Upgraded
	case s.Kind == Change:
		return Fate(providerName(v.provider()))
	case s.Kind == Delay:
		return Delayed
	case s.Kind == Squeeze:
		return Squeezed
	case s.Kind == Relieve, s.Kind == Feed, s.Kind == Recover:
		return Relieved
	case s.Kind == Starve && int(v.client.Status().Exit) <= s.Exits:
		return Starved
	case victims == nil:
		return Untouched
	}
	status := v.client.Status()
	if s.stopsExit() || s.fromOutside() {
		if status.Exit == v.worker.plan.id(victims[0]) {
			return LostExit
		}
		return Untouched
	}
	var lost, kept int
	for _, c := range status.Carriers {
		switch {
		case c.State != report.Trial && c.State != report.Proven && c.State != report.Benched:
		case slices.ContainsFunc(victims, func(n Node) bool { return n.Public.String() == c.Relay }):
			lost++
		default:
			kept++
		}
	}
	switch {
	case lost == 0:
		return Untouched
	case kept == 0:
		return LostAll
	}
	return LostSome
}

// inflict does what is the middlebox's to do, and records what the machines do,
// so that each worker's history is whole.
func (w *worker) inflict(ctx context.Context, s Step, victims []Node) (err error) {
	switch s.Kind {
	case BurnRandom, BurnBusiest:
		for _, n := range victims {
			_, failed := w.box.Apply(middlebox.Fault{Kind: middlebox.FaultBurn, Relay: n.Public.String(), For: s.For})
			err = errors.Join(err, failed)
		}
	case Blackout, Vanish:
		err = w.blackOut(ctx, s)
	case Change:
		_, err = w.box.Fault("set " + w.plan.Change)
	case Delay:
		err = w.delay(ctx, s)
	case Squeeze:
		err = w.scaleRates(squeezeShare)
	case Relieve:
		err = w.scaleRates(1)
	case PauseExit:
		w.recordAbsence(history.Pause, victims[0], window{s.At, s.At + s.For})
	case KillExit:
		w.recordAbsence(history.Kill, victims[0], window{s.At, s.At + s.For})
	}
	for _, n := range w.plan.crashed(s) {
		w.recordAbsence(history.Kill, n, window{s.At, s.At + s.For})
	}
	for _, n := range w.plan.starved(s) {
		w.recordAbsence(history.Pause, n, s.window())
	}
	for _, t := range w.plan.turns(s) {
		w.recordAbsence(history.Kill, t.Node, window{t.at, t.at + w.plan.DrainTime + restartGap})
	}
	return err
}

func (w *worker) scaleRates(share float64) error {
	_, err := w.box.Fault("set " + w.policy.ScaledRates(share))
	return err
}

func (w *worker) blackOut(ctx context.Context, s Step) error {
	if s.Stagger == 0 {
		_, err := w.box.Apply(middlebox.Fault{Kind: middlebox.FaultBlackout, Share: s.Share, For: s.For})
		return err
	}
	visits := w.present(window{s.At - censusLead, s.At})
	slices.SortFunc(visits, func(a, b *visit) int { return cmp.Compare(a.cutAt(s), b.cutAt(s)) })
	for _, v := range visits {
		if v.cutOffBy(s) && w.clock.sleepUntil(ctx, v.cutAt(s)) {
			if _, err := w.box.Apply(middlebox.Fault{Kind: middlebox.FaultBlackout, Subscriber: v.addr, For: s.For}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *worker) recordAbsence(kind string, n Node, when window) {
	f := &history.Fault{Kind: kind, Role: n.Role, Target: n.Name, Until: w.clock.date(when.to)}
	if n.Role == roleRelay {
		f.Target = n.Public.String() // as flows and events name it
	} else {
		f.Exits = []uint16{w.plan.id(n)}
	}
	w.history.Add(history.Record{Time: w.clock.date(when.from), Fault: f})
}

// probe returns how long after since the session worked again.
func (v *visit) probe(ctx context.Context, s Step, since time.Duration) load.Wait {
	if s.Kind == Change {
		return v.insist(ctx, since, load.Download, func(u *load.User) error { return u.Download(ctx, bigProbeSize) })
	}
	return v.insist(ctx, since, load.Echo, func(u *load.User) error { return u.Echo(ctx, probeSize) })
}

// insist makes a request, again if it is reset, and returns how long after since it was answered.
func (v *visit) insist(ctx context.Context, since time.Duration, kind load.Kind, request func(*load.User) error) load.Wait {
	u := v.user(v.worker.plan.Origins[0])
	u.Stats, u.Timeout = new(load.Stats), v.worker.plan.Watch
	for {
		_ = request(u)
		// The answer counts, and not the close that follows it.
		for _, s := range u.Stats.Samples(kind) {
			if s.Wait != load.Failed {
				return load.Wait(v.worker.clock.of(s.Start)-since) + s.Wait
			}
		}
		if !ctxtime.Sleep(ctx, probePause) {
			return load.Failed
		}
	}
}
