package check

import (
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// A client with nobody to ask picks its relays blind. If those that it may dial in a
// minute all freeze or are burned, P5 makes it wait, however well it has behaved.

const (
	// placeLimit is how soon a client that waits must use a place that has come free.
	placeLimit = 2 * time.Second
	// lossyHandshake is the time for a dial that has to repeat itself.
	lossyHandshake = 3 * time.Second
)

// ForcedWaits returns the times for which the censor had left that client no carrier that
// lasts, and P5 no dial. It is an error if one went on after a dial could have ended it.
func (k *Checker) ForcedWaits(name string) ([]history.Span, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	own := k.clients[name]
	if own == nil {
		return nil, fmt.Errorf("the history has no client %q", name)
	}
	c := newClient(*own, faultsOf(k.faults), k.dests)
	var waits []history.Span
	for _, s := range c.strandings() {
		from, free, forced := c.awaitedPlace(s)
		if !forced || s.from.Sub(c.openings[0].Time) >= dialWindow { // after its first minute it is not blind
			continue
		}
		limit := free.Add(placeLimit + lossyHandshake)
		_, up := c.firstEvent(free, limit, evUp)
		if due := free.Add(placeLimit); s.to.After(due) && !c.dialled(free, due) || s.to.After(limit) && !up {
			return nil, fmt.Errorf("a place came free at %s, and the client did not use it in time", clock(free))
		}
		waits = append(waits, history.Span{From: from, To: earlier(s.to, limit)})
	}
	return waits, nil
}

// strandings run from the first dial, or the burn of the last carrier that worked, until
// one is up that no allowance will freeze. There is none once the client has closed a sound one.
func (c *client) strandings() (list []span) {
	var starts []time.Time
	if len(c.openings) > 0 {
		starts = append(starts, c.openings[0].Time)
	}
	var working []span
	wasted := never
	for _, k := range c.carriers {
		w := span{from: k.from, to: k.socketClosed}
		if f, frozen := overlapping(k.freezes, k.from, k.socketClosed); frozen && f.by.Flow != nil {
			switch f.by.Flow.Cause {
			case "allowance":
				continue
			case "burned":
				w.to, starts = f.from, append(starts, f.from.Add(time.Nanosecond))
			}
		}
		if working = append(working, w); w.to.Equal(k.socketClosed) {
			wasted = earlier(wasted, w.to)
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	for _, from := range starts {
		s := span{from: from, to: c.lastSeen}
		if w, ok := overlapping(working, from, never); ok {
			s.to = w.from
		}
		if _, known := overlapping(list, from, from); !known && s.to.After(from) && from.Before(wasted) {
			list = append(list, s)
		}
	}
	return list
}

// awaitedPlace returns when a flow left the minute's count, if that was full in s and s lasted until then.
// The wait counts from the start of s, or from the last dial that the client was slow to make.
// As for the Recovery clause, the last place may have gone to a repeat that the middlebox did not count.
func (c *client) awaitedPlace(s span) (from, free time.Time, ok bool) {
	moments := []time.Time{s.from}
	for _, o := range c.openingsBetween(s.from, s.to) {
		moments = append(moments, o.Time)
	}
	for i, t := range moments {
		if i == 0 || t.Sub(moments[i-1]) > placeLimit+lossyHandshake {
			from = t
		}
		if recent := c.openingsBetween(t.Add(-dialWindow+time.Nanosecond), t); len(recent) >= roomLimit {
			free = recent[0].Time.Add(dialWindow)
			return from, free, free.Before(s.to)
		}
	}
	return from, free, false
}
