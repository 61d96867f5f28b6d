package swarm

import (
	"os"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
)

// measure sums up the worker's visits, which have all ended.
func (w *worker) measure(historyPath string) (*Result, error) {
	stalls, err := w.readStalls(historyPath)
	if err != nil {
		return nil, err
	}
	r, box := w.result, w.box.Stats()
	r.Visits, r.MostDials = len(w.visits), box.MostDials
	for _, s := range box.Subscribers {
		r.Penalties += s.Penalties
	}
	for _, v := range w.visits {
		v.measure(r, stalls[v.addr.String()])
	}
	return r, nil
}

func (w *worker) readStalls(historyPath string) (map[string][]window, error) {
	f, err := os.Open(historyPath)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	stalls := map[string][]window{}
	return stalls, history.Read(f, func(r history.Record) {
		if r.Stream != nil {
			for _, s := range r.Stream.Stalls {
				stalls[r.Client] = append(stalls[r.Client], window{w.clock.of(s.From), w.clock.of(s.To)})
			}
		}
	})
}

func (v *visit) measure(r *Result, stalls []window) {
	p, totals := v.worker.plan, v.stats.Result()
	r.addTotals(totals.Streams, totals.Call)
	v.addToTimeline(r)
	if v.stays(p.baseline()) {
		v.addToGroup(&r.Baseline, p.calm(), stalls)
	}
	for step, f := range v.fates {
		s := p.Steps[step]
		if v.confounded(step) {
			continue
		}
		g := r.group(step, f.Fate)
		v.addToGroup(g, window{s.At - lookBack, s.Until - lookBack}, stalls)
		if exit, ok := v.failedOverTo(s.window()); ok && f.Fate == LostExit {
			tally(&g.Exits, exit, 1)
		}
		switch {
		case f.probed:
			g.Back.record(f.back)
		case f.Fate == CutOff:
			g.Back.record(v.backAfter(v.cutAt(s) + s.For))
		}
	}
}

// lookBack is how long before a fault a request may begin and still meet it.
const lookBack = 500 * time.Millisecond

// calm is the baseline, less the time in which the first step already tells.
func (p *Plan) calm() window {
	w := p.baseline()
	if len(p.Steps) > 0 && p.Steps[0].Kind == Vanish {
		w.to -= surge
	}
	w.to -= lookBack
	return w
}

// confounded reports whether the visit would blur a step's figures, because a
// step at the same time did something worse to it.
func (v *visit) confounded(step int) bool {
	steps := v.worker.plan.Steps
	for other, s := range steps {
		if other == step || !s.window().overlaps(steps[step].window()) {
			continue
		}
		// With no fate, it came or left during the other step, and is unaccounted for.
		f, known := v.fates[other]
		if !known || f.Fate == LostExit || f.Fate != Untouched && v.fates[step].Fate == Untouched {
			return true
		}
	}
	return false
}

// backAfter returns how long after a time the session resumed, or was told that
// it could not.
func (v *visit) backAfter(since time.Duration) load.Wait {
	for _, e := range v.events {
		if e.at >= since && (e.name == report.SessionResumed || e.name == report.SessionExpired || e.name == report.SessionStarted) {
			return load.Wait(e.at - since)
		}
	}
	return load.Failed
}

func (v *visit) failedOverTo(during window) (exit uint16, ok bool) {
	for _, e := range v.events {
		if e.name == report.Failover && during.covers(e.at) {
			return e.exit, true
		}
	}
	return 0, false
}

var requestKinds = []load.Kind{load.Fetch, load.Message, load.Page, load.Segment, load.Download, load.Upload}

func (v *visit) addToGroup(g *Group, w window, stalls []window) {
	g.Sessions++
	for _, kind := range requestKinds {
		for _, s := range v.stats.Samples(kind) {
			if !w.covers(v.worker.clock.of(s.Start)) {
				continue
			}
			if s.Wait == load.Failed {
				g.Failed++
			}
			switch kind {
			case load.Fetch:
				g.Fetches.record(s.Wait)
			case load.Message:
				g.Messages.record(s.Wait)
			}
		}
	}
	var longest time.Duration
	for _, s := range stalls {
		if w.covers(s.from) {
			longest = max(longest, s.to-s.from)
		}
	}
	if longest > 0 {
		g.Stalls.record(load.Wait(longest))
	}
	for _, e := range v.events {
		if name, ok := e.counted(); ok && w.covers(e.at) {
			tally(&g.Events, name, 1)
		}
	}
}

// counted returns the name under which a group counts the event, if it does.
func (e event) counted() (string, bool) {
	switch e.name {
	case report.StreamReset:
		return string(e.name) + ":" + e.reason, true
	case report.Dial, report.DialFailed, report.CarrierAbandoned, report.SessionWaiting, report.SessionExpired,
		report.SessionLost, report.SessionRefused, report.Failover:
		return string(e.name), true
	}
	return "", false
}

func (v *visit) addToTimeline(r *Result) {
	for _, e := range v.events {
		if e.name == report.Dial {
			entry(r.Bins, int(e.at/sampleEvery)).Dials++
		}
	}
	for _, s := range v.stats.Samples(load.Fetch) {
		at := v.worker.clock.of(s.Start)
		if bin := entry(r.Bins, int(at/sampleEvery)); v.untouchedAt(at) {
			bin.Fetches.record(s.Wait)
		} else {
			bin.Affected.record(s.Wait)
		}
	}
}

func (v *visit) untouchedAt(at time.Duration) bool {
	for step, s := range v.worker.plan.Steps {
		if f := v.fates[step].Fate; s.window().covers(at+lookBack) && f != Untouched && f != Restarting {
			return false
		}
	}
	return true
}
