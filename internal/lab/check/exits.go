package check

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// A term is a time for which one exit was a session's primary, or its standby.
// Its exit is zero if there was none or the log does not say, and then a fault
// at any exit concerns it.
type term struct {
	span
	exit uint16
	// since is when the exit may first have had the session. It is before from if
	// the client was paused until then, with the news waiting in its socket.
	since time.Time
}

// findTerms returns the client's primaries and its standbys. Each list is in
// order and covers all time.
func (c *client) findTerms() (primaries, standbys []term) {
	begin := func(list []term, r record, exit uint16) []term {
		if n := len(list); n > 0 {
			list[n-1].to = r.Time
		}
		m := term{span{r.Time, never, r}, exit, r.Time}
		for _, s := range c.crashes {
			if s.by.Fault.Kind == history.Pause && s.overlaps(r.Time.Add(-signalTime), r.Time) {
				m.since = s.from
			}
		}
		return append(list, m)
	}
	changes := []record{{}}
	for _, kill := range c.kills {
		changes = append(changes, record{Time: kill.from})
	}
	for _, r := range c.events {
		if slices.Contains([]string{evStarted, evFailover, evExpired, evLost, evDraining, evStandby, evNoStandby}, r.Event.Name) {
			changes = append(changes, r)
		}
	}
	byTime(changes)
	for _, r := range changes {
		switch e := r.Event; {
		case e == nil || e.Name == evExpired || e.Name == evLost || e.Name == evDraining:
			primaries, standbys = begin(primaries, r, 0), begin(standbys, r, 0)
		case e.Name == evStandby:
			standbys = begin(standbys, r, e.Exit)
		case e.Name == evNoStandby:
			standbys = begin(standbys, r, 0)
		default:
			primaries, standbys = begin(primaries, r, e.Exit), begin(standbys, r, 0)
		}
	}
	return primaries, standbys
}

// termBefore returns the term that was running just before t.
func termBefore(terms []term, t time.Time) term {
	i, _ := slices.BinarySearchFunc(terms, t, func(m term, t time.Time) int { return m.from.Compare(t) })
	return terms[max(i-1, 0)]
}

func (m term) hitBy(s span) bool {
	f := s.by.Fault
	return m.exit == 0 || len(f.Exits) == 0 || slices.Contains(f.Exits, m.exit)
}

func (s span) isCrash() bool {
	return s.by.Fault.Kind == history.Kill || s.by.Fault.Kind == history.PowerLoss
}

// endsProcess reports whether the exit may have lost all that it held.
func (s span) endsProcess() bool {
	return s.isCrash() || s.by.Fault.Kind == history.Stop
}

// felt returns the time in which a fault can explain what befalls a term.
func (m term) felt(s span) span {
	switch {
	case m.exit == 0 || len(s.by.Fault.Exits) == 0:
		s.to = s.to.Add(aftermath)
	case s.isCrash() && !s.from.Before(m.since) && !s.from.After(m.to):
		s.to = never // a restart does not bring the session back
	default:
		s.to = s.to.Add(notice)
	}
	return s
}

// hit returns the faults that were felt in that time by one of the terms, among
// those that pass the filter.
func (c *client) hit(terms []term, from, to time.Time, filter func(*history.Fault) bool) (list []span) {
	for _, m := range terms {
		if !m.from.Before(to) || !m.to.After(from) {
			continue
		}
		for _, s := range c.exits {
			if m.hitBy(s) && filter(s.by.Fault) && m.felt(s).overlaps(later(from, m.from), earlier(to, m.to)) {
				list = append(list, s)
			}
		}
	}
	return list
}

// These tell faults apart. A partition that names no exit could be any of them.
func anyFault(*history.Fault) bool         { return true }
func ofProcess(f *history.Fault) bool      { return f.Kind != history.Partition || len(f.Exits) == 0 }
func hidesFromRelay(f *history.Fault) bool { return ofProcess(f) || f.Relay != "" }
func stopsCopies(f *history.Fault) bool    { return f.Relay == "" }

func (c *client) primaryHit(from, to time.Time, filter func(*history.Fault) bool) bool {
	return len(c.hit(c.primaries, from, to, filter)) > 0
}

// checkCopied looks for a confirm that no standby can have held: one for a stream
// whose whole life passed with no standby, or with the standby dead or paused.
// A new standby counts only once the client knows of it, and so has logged it.
func (c *client) checkCopied(j *judge, app, reset record) {
	from, to := app.Stream.Start, reset.Time
	if c.anySession(from, to, evStandby, evDraining) || termBefore(c.primaries, from).exit == 0 {
		return
	}
	standby := termBefore(c.standbys, from)
	cause := standby.by
	if standby.exit != 0 {
		i := slices.IndexFunc(c.exits, func(s span) bool {
			return (s.isCrash() || s.by.Fault.Kind == history.Pause) && slices.Contains(s.by.Fault.Exits, standby.exit) &&
				s.covers(from.Add(-signalTime)) && s.covers(to)
		})
		if i < 0 {
			return
		}
		cause = c.exits[i].by
	}
	j.count(p3Copied, 1)
	if n := reset.Event.UpConfirmed; n > 0 {
		j.fail(p3Copied, []record{cause, app, reset}, "%d bytes were confirmed while no standby could hold them", n)
	}
}
