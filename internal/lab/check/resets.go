package check

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/traffic"
)

// checkResets judges the offsets that a client stated for the streams that its
// applications saw reset.
//
// A stream and its stream_reset share no id. Where both name the application's
// address, that pairs them. Otherwise the client is given the benefit of the
// doubt: it passes if there is any one-to-one pairing under which all is true.
// It returns that pairing.
func (c *client) checkResets(j *judge) map[*history.Stream]*history.Event {
	if len(c.events) == 0 {
		return nil
	}
	m := matcher{c: c, bySource: map[string][]record{}, taken: map[*history.Event]record{}}
	for _, r := range c.events {
		if r.Event.Name != evReset {
			continue
		}
		m.all = append(m.all, r)
		m.bySource[r.Event.Source] = append(m.bySource[r.Event.Source], r)

		clause := c.atFailover(r, p3Confirm, p1Up)
		j.count(clause, 1)
		if e := r.Event; e.UpConfirmed > e.UpDelivered {
			j.fail(clause, []record{r}, "%d bytes were confirmed, but the reset states %d", e.UpConfirmed, e.UpDelivered)
		}
	}

	uses := map[string]int{}
	for _, app := range c.streams {
		uses[app.Stream.Source]++
	}
	var unmatched []record
	for _, app := range c.streams {
		// A stream that has ended for its application may be reset much later, when
		// another has its port. So only a port that was used once names a stream.
		if own := m.bySource[app.Stream.Source]; app.Stream.Source != "" && uses[app.Stream.Source] == 1 && len(own) == 1 {
			c.checkCopied(j, app, own[0])
		}
		if app.Stream.ReadEnd != history.Reset || c.killed(app.Stream.Start, app.Time) {
			continue
		}
		j.count(p1Stated, 1)
		if !m.match(app, map[*history.Event]bool{}) {
			unmatched = append(unmatched, app)
		}
	}
	for _, app := range unmatched {
		m.blame(j, app)
	}
	pairs := map[*history.Stream]*history.Event{}
	for _, r := range m.all {
		if app, ok := m.taken[r.Event]; ok {
			pairs[app.Stream] = r.Event
			j.count(p1Down, 1)
			if r.Event.UpExact {
				j.count(p1Exact, 1)
			}
			if c.atFailover(r, p3Stated, "") != "" {
				j.count(p3Stated, 1)
			}
		}
	}
	return pairs
}

// atFailover chooses a clause by whether an exit's death caused the reset.
func (c *client) atFailover(reset record, then, otherwise string) string {
	if c.anySession(reset.Time.Add(-closeLimit), reset.Time.Add(notice), evFailover, evLost) {
		return then
	}
	return otherwise
}

// admitsRead reports whether an application that has read so many bytes fits a reset's count, or its bounds.
func admitsRead(reset *history.Event, read int64) bool {
	return reset.DownDelivered <= read && read <= max(reset.DownDelivered, reset.DownAtMost)
}

// deviceAddrs are those that a program on the client's own machine has under --tun.
var deviceAddrs = []netip.Addr{netip.MustParseAddr("192.0.0.6"), netip.MustParseAddr("fd4c:6172:6368::1")}

// isRemote reports whether an application's address may be another machine's, or a guest's.
func isRemote(source string) bool {
	addr, err := netip.ParseAddrPort(source)
	return err == nil && !addr.Addr().IsLoopback() && !slices.Contains(deviceAddrs, addr.Addr())
}

// misstated returns the clause that reset breaks if it belongs to app, and how.
func (c *client) misstated(app, reset record) (clause, how string) {
	e := reset.Event
	if !admitsRead(e, app.Stream.Read) {
		return p1Down, fmt.Sprintf("the reset states %d bytes down, but the application read %d", e.DownDelivered, app.Stream.Read)
	}
	if e.DownAtMost > 0 && !isRemote(e.Source) {
		return p1Down, fmt.Sprintf("the reset states only %d to %d bytes down, though the application is on the client's machine", e.DownDelivered, e.DownAtMost)
	}
	// What arrived is known exactly only if the destination read to the end.
	least, most := int64(0), app.Stream.Wrote
	if dest, ok := c.dests[app.Stream.ID]; ok {
		if least = dest.Stream.Read; dest.Stream.ReadEnd != history.Aborted {
			most = least
		}
	} else if len(c.dests) > 0 {
		most = min(most, traffic.HeaderSize-1) // with more it would have learnt the id
	}
	switch {
	case e.UpConfirmed > most:
		return c.atFailover(reset, p3Confirm, p1Up), fmt.Sprintf("%d bytes were confirmed, but at most %d arrived", e.UpConfirmed, most)
	case e.UpDelivered > most:
		return c.atFailover(reset, p3Stated, p1Up), fmt.Sprintf("the reset states %d bytes up, but at most %d arrived", e.UpDelivered, most)
	case e.UpExact && e.UpDelivered < least:
		return p1Exact, fmt.Sprintf("the reset states exactly %d bytes up, but %d arrived", e.UpDelivered, least)
	case !e.UpExact && e.UpConfirmed == app.Stream.Wrote && c.atFailover(reset, p3Stated, "") == "" && !c.primaryHit(app.Stream.Start, reset.Time, hidesFromRelay):
		return p1Exact, fmt.Sprintf("all %d bytes were confirmed and no exit crashed, but the reset is not exact", e.UpConfirmed)
	}
	return "", ""
}

// A matcher pairs streams with resets by Kuhn's algorithm.
type matcher struct {
	c        *client
	all      []record
	bySource map[string][]record
	taken    map[*history.Event]record // a reset's stream
}

// candidates returns the resets that could be app's, going by time and address.
func (m *matcher) candidates(app record) []record {
	list := m.all
	if source := app.Stream.Source; source != "" {
		if list = m.bySource[source]; list == nil {
			list = m.bySource[""]
		}
	}
	return between(list, app.Stream.Start.Add(-notice), app.Time.Add(notice))
}

func (m *matcher) match(app record, tried map[*history.Event]bool) bool {
	var fitting []*history.Event
	for _, r := range m.candidates(app) {
		if tried[r.Event] || !admitsRead(r.Event, app.Stream.Read) {
			continue
		}
		if clause, _ := m.c.misstated(app, r); clause != "" {
			continue
		}
		if _, taken := m.taken[r.Event]; !taken {
			m.taken[r.Event] = app
			return true
		}
		fitting = append(fitting, r.Event)
	}
	for _, e := range fitting {
		if !tried[e] {
			tried[e] = true
			if m.match(m.taken[e], tried) {
				m.taken[e] = app
				return true
			}
		}
	}
	return false
}

// blame reports a stream that no reset fits, with the likeliest reset left over.
func (m *matcher) blame(j *judge, app record) {
	distance := func(r record) time.Duration {
		d := r.Time.Sub(app.Time).Abs()
		if !admitsRead(r.Event, app.Stream.Read) {
			d += time.Hour
		}
		return d
	}
	var reset record
	for _, r := range m.candidates(app) {
		if _, taken := m.taken[r.Event]; !taken && (reset.Event == nil || distance(r) < distance(reset)) {
			reset = r
		}
	}
	if reset.Event == nil {
		j.fail(p1Stated, []record{app}, "the application saw a reset, but the client logged no stream_reset for it")
		return
	}
	m.taken[reset.Event] = app
	evidence := []record{app, reset}
	clause, how := m.c.misstated(app, reset)
	if dest, ok := m.c.dests[app.Stream.ID]; ok && clause != p1Down {
		evidence = append(evidence, dest)
	}
	j.fail(clause, evidence, "%s", how)
}
