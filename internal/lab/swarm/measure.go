package swarm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/pilot"
)

// measure sums up the worker's visits, which have all ended.
func (w *worker) measure(ctx context.Context, path string) (*Result, error) {
	stalls, err := w.readStalls(path + historySuffix)
	if err != nil {
		return nil, err
	}
	r, box := w.result, w.box.Stats()
	r.Visits, r.MostDials = len(w.visits), box.MostDials
	r.Lies = int(w.lies.Load())
	for _, s := range box.Subscribers {
		r.Penalties += s.Penalties
	}
	for _, v := range w.visits {
		v.measure(r, stalls[v.addr.String()])
	}
	if err := w.judge(ctx, path+historySuffix); err != nil {
		return nil, err
	}
	return r, w.suspects.excerpt(path)
}

func (w *worker) readStalls(historyPath string) (map[string][]window, error) {
	stalls := map[string][]window{}
	return stalls, readHistory(historyPath, func(r history.Record) {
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
	v.addToProvider(entry(r.ByProvider, v.provider()), totals.Streams)
	v.addToTimeline(r)
	v.countDials(r)
	v.measureSiege(r, stalls)
	if v.stay.overlaps(p.calm()) {
		g := &r.Baseline
		if v.turnedAwayAt(p.calm().from) {
			g = &r.TurnedAway
		}
		v.addToGroup(g, p.calm(), stalls, func(trouble string) { v.worker.suspects.add("baseline: "+trouble, v.addr.String()) })
	}
	for step, f := range v.fates {
		s := p.Steps[step]
		if v.confounded(step) {
			continue
		}
		g := r.group(step, f.Fate)
		suspect := func(trouble string) {
			v.worker.suspects.add(fmt.Sprintf("%v, %s: %s", s, f.Fate, trouble), v.addr.String())
		}
		v.addToGroup(g, window{s.At - lookBack, s.Until - lookBack}, stalls, suspect)
		if exit, ok := v.failedOverTo(s.window()); ok && f.Fate == LostExit {
			tally(&g.Exits, exit, 1)
		}
		if f.Fate == CutOff {
			f.probed, f.back = true, v.backAfter(v.cutAt(s)+s.For)
		}
		if f.probed {
			g.Back.record(f.back)
		}
		if f.back > cmp.Or(slowReturn[f.Fate], load.Wait(longStall)) {
			suspect("slow to work again")
		}
	}
}

// turnedAwayAt reports whether the exits were ever full for the visitor, and it had no session by then.
func (v *visit) turnedAwayAt(at time.Duration) bool {
	return slices.ContainsFunc(v.events, func(e event) bool { return e.name == report.ExitsFull }) &&
		!slices.ContainsFunc(v.events, func(e event) bool { return e.name == report.SessionStarted && e.at <= at })
}

// slowReturn is the goal for each fate, from which a session is worth a look.
var slowReturn = map[Fate]load.Wait{
	LostSome: load.Wait(time.Second), LostAll: load.Wait(30 * time.Second),
	LostExit: load.Wait(5 * time.Second), CutOff: load.Wait(15 * time.Second), Relieved: load.Wait(15 * time.Second),
}

// slowFetch is the goal for the slowest fetch in a thousand.
const slowFetch = load.Wait(2500 * time.Millisecond)

// longStall is more than a client needs to use all its dials twice.
const longStall = 2 * time.Minute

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

func (v *visit) addToGroup(g *Group, w window, stalls []window, suspect func(trouble string)) {
	g.Sessions++
	for _, kind := range requestKinds {
		for _, s := range v.stats.Samples(kind) {
			if !w.covers(v.worker.clock.of(s.Start)) {
				continue
			}
			if s.Wait == load.Failed {
				g.Failed++
				tally(&g.Events, "failed:"+string(kind), 1)
				suspect("a request failed")
			}
			switch kind {
			case load.Fetch:
				g.Fetches.record(s.Wait)
				if s.Wait > slowFetch {
					suspect("a slow fetch")
				}
			case load.Message:
				g.Messages.record(s.Wait)
			}
		}
	}
	before := g.Stalls.Count()
	recordLongest(&g.Stalls, stalls, w)
	if g.Stalls.Count() > before {
		suspect("a stall")
	}
	if slices.ContainsFunc(stalls, func(s window) bool { return w.covers(s.from) && s.to-s.from > longStall }) {
		suspect("a long stall")
	}
	recordLongest(&g.Gaps, v.gaps, w)
	if n := v.redials(w); n > 0 {
		g.Redials += n
		suspect("a redial")
	}
	for _, e := range v.events {
		if name, ok := e.counted(); ok && w.covers(e.at) {
			tally(&g.Events, name, 1)
			if e.name == report.SessionExpired || e.name == report.SessionLost {
				suspect(name)
			}
		}
	}
}

// redials returns the visit's part of Group.Redials.
func (v *visit) redials(w window) (n int) {
	up, settled := map[uint32]string{}, false
	for _, e := range v.events {
		settled = settled || e.at >= w.from && len(up) >= pilot.MaxCarriers && len(slices.Compact(slices.Collect(maps.Values(up)))) == 1
		switch e.name {
		case report.CarrierUp:
			up[e.carrier] = e.kind
		case report.CarrierAbandoned, report.CarrierClosed:
			settled = settled || e.at >= w.from && up[e.carrier] != "" && e.reason != "replaced"
			delete(up, e.carrier)
		case report.Dial:
			if settled && w.covers(e.at) {
				n++
			}
		}
	}
	return n
}

// counted returns the name under which a group counts the event, if it does.
func (e event) counted() (string, bool) {
	switch e.name {
	case report.StreamReset:
		return string(e.name) + ":" + e.reason, true
	case report.Dial, report.DialFailed, report.CarrierAbandoned, report.CarrierUp, report.SessionWaiting, report.SessionExpired,
		report.SessionLost, report.SessionRefused, report.ExitsFull, report.Failover:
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
		if f := v.fates[step].Fate; s.window().covers(at+lookBack) && f != Untouched && f != Restarting && f != Relieved {
			return false
		}
	}
	return true
}
