package check

import (
	"maps"
	"slices"
	"sync"
	"unique"

	"larchway.example/larchway/internal/lab/history"
)

type record = history.Record

// A Checker gathers records, in any order, and then judges them. The zero value
// is ready, and Add is safe for concurrent use.
type Checker struct {
	// OnViolation, if set, hears of every violation; a Report keeps one a clause.
	OnViolation func(clause string, violation Example)

	mu      sync.Mutex
	records int
	clients map[string]*records
	faults  []record // those that name no client
	// dests has the destination's account of each stream, by id, and repeats
	// any further account of the same id.
	dests   map[uint64]record
	repeats []record
	strays  []record // a destination's streams that have no id, and its datagrams
}

// records is everything recorded about one client.
type records struct {
	streams, calls, events, flows, faults []record
}

// Add takes one record, and keeps what it points to.
func (k *Checker) Add(r history.Record) {
	intern(&r)
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.clients == nil {
		k.clients, k.dests = map[string]*records{}, map[uint64]record{}
	}
	k.records++
	switch {
	case r.Stream != nil && r.Stream.Side == history.Dest:
		if _, seen := k.dests[r.Stream.ID]; seen {
			k.repeats = append(k.repeats, r)
		} else if r.Stream.ID == 0 {
			k.strays = append(k.strays, r)
		} else {
			k.dests[r.Stream.ID] = r
		}
		return
	case r.Datagrams != nil && r.Datagrams.Side == history.Dest:
		k.strays = append(k.strays, r)
		return
	case r.Fault != nil && r.Client == "":
		k.faults = append(k.faults, r)
		return
	}
	c := k.clients[r.Client]
	if c == nil {
		c = new(records)
		k.clients[r.Client] = c
	}
	switch {
	case r.Stream != nil:
		c.streams = append(c.streams, r)
	case r.Datagrams != nil:
		c.calls = append(c.calls, r)
	case r.Event != nil:
		c.events = append(c.events, r)
	case r.Flow != nil:
		c.flows = append(c.flows, r)
	case r.Fault != nil:
		c.faults = append(c.faults, r)
	}
}

// intern shares the strings that a large history repeats millions of times.
func intern(r *record) {
	share(&r.Client)
	if s := r.Stream; s != nil {
		share(&s.Side)
		share(&s.Kind)
		share(&s.ReadEnd)
		share(&s.WriteEnd)
	} else if e := r.Event; e != nil {
		share(&e.Name)
		share(&e.Relay)
		share(&e.Kind)
	} else if f := r.Flow; f != nil {
		share(&f.What)
		share(&f.Proto)
		share(&f.Dst)
	}
}

func share[S ~string](s *S) { *s = S(unique.Make(string(*s)).Value()) }

// Check judges all the records added so far.
func (k *Checker) Check() Report {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.mergeLoneClient()
	j := newJudge(k.OnViolation)
	k.checkDestinations(j)

	shared := faultsOf(k.faults)
	var withEvents, withFlows, withBoth int
	steps := func(r record) bool { return r.Fault.Kind == history.ClockStep }
	stepped := slices.ContainsFunc(k.faults, steps)
	for _, name := range slices.Sorted(maps.Keys(k.clients)) {
		c := newClient(*k.clients[name], shared, k.dests)
		j.client = name
		c.check(j)
		stepped = stepped || slices.ContainsFunc(c.records.faults, steps)
		withEvents += min(len(c.events), 1)
		withFlows += min(len(c.flows), 1)
		withBoth += min(len(c.events), len(c.flows), 1)
	}

	r := Report{Version: 1, Records: k.records, Clients: len(k.clients), Verdicts: j.verdicts(), Counts: j.Counts}
	note := func(when bool, text string) {
		if when {
			r.Notes = append(r.Notes, text)
		}
	}
	note(len(k.dests) == 0, "no origin's history was given")
	note(withEvents == 0, "no client's event log was given")
	note(withFlows == 0, "no middlebox's log was given")
	note(withFlows > 0 && withBoth < withEvents, "some clients with events have no flows: name each client by its subscriber's address")
	note(stepped, "a client's clock was stepped: its events are judged by their times, which must have been corrected")
	return r
}

func (c *client) check(j *judge) {
	c.checkStreams(j)
	c.checkUnbroken(j, c.checkResets(j))
	c.checkDials(j)
	c.checkRecovery(j)
	c.checkSessions(j)
	c.checkFailovers(j)
	c.checkCarriers(j)
	c.checkAlarms(j)
	for _, r := range c.records.faults {
		if r.Fault.Kind == history.Penalty {
			j.Penalties++
		}
	}
}

// mergeLoneClient spares a run with one client from having to spell its name
// alike in the load, the event log and the middlebox.
func (k *Checker) mergeLoneClient() {
	var all records
	for _, c := range k.clients {
		if len(c.streams)+len(c.calls) > 0 && len(all.streams)+len(all.calls) > 0 ||
			len(c.events) > 0 && len(all.events) > 0 || len(c.flows) > 0 && len(all.flows) > 0 {
			return
		}
		all.streams, all.calls = append(all.streams, c.streams...), append(all.calls, c.calls...)
		all.events, all.flows = append(all.events, c.events...), append(all.flows, c.flows...)
		all.faults = append(all.faults, c.faults...)
	}
	if len(k.clients) > 1 {
		k.clients = map[string]*records{"": &all}
	}
}
