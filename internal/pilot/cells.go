package pilot

import (
	"net/netip"
	"reflect"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/pool"
)

// cellTalk is the client's side of its exchange with the accounts service. An exit
// opens it, so in a network with no service the client sends nothing.
type cellTalk struct {
	asked bool
	told  fleet.CellReport // the last report
	in    epoch            // in which that was made
	next  Time             // the earliest for another look

	// misses counts, for each cell's address and kind of carrier, the dials in a row that failed while another carrier was alive.
	// An idle client seldom has the proof that its link was up which the Record wants. The service can do without, since it asks several.
	misses map[netip.AddrPort]*[carrier.NumKinds]int
	// ownMisses is the same for all the relays' own addresses together, and they get no spare dial before shunned.
	ownMisses int
	shunned   Time
}

const (
	// enoughMisses is more than loss alone often causes.
	enoughMisses = 2
	// After enoughOwnMisses an informer has probably burned them all. Each further one doubles the wait for the next try.
	enoughOwnMisses        = 3
	firstShun, longestShun = 2 * time.Minute, time.Hour
)

// noteOwnDial takes a carrier to a relay's own address whose state has changed. Only a client that gets through at a cell's can do without those.
func (p *Pilot) noteOwnDial(now Time, c *pool.Carrier, from pool.State) {
	through := func(cell bool) bool {
		return p.pool.Any(func(o *pool.Carrier) bool {
			return o.Alive() && o.Kind == c.Kind && p.dir.Advice(o.Relay.Addr, o.Kind).Cell == cell
		})
	}
	switch t := &p.cells; {
	case from != pool.Dialing:
	case c.Alive():
		t.ownMisses, t.shunned = 0, 0
	case through(true) && !through(false):
		if e := p.history.Record.Lookup(now, c.Relay.Addr); e != nil && e.Outcome == dial.Proven {
			p.history.Record.Forget(c.Relay.Addr) // or that would outrank the rest
		}
		t.ownMisses++
		if t.ownMisses >= enoughOwnMisses {
			t.shunned = now + min(firstShun<<min(t.ownMisses-enoughOwnMisses, 8), longestShun)
		}
	}
}

// reviewShun lifts it in an outage too, when every address is worth a dial.
func (p *Pilot) reviewShun(now Time) {
	p.dir.Shun(p.cells.shunned != 0 && !p.due(now, p.cells.shunned) && p.pool.Any((*pool.Carrier).Alive))
}

// noteCellDial takes a carrier whose state has changed.
func (p *Pilot) noteCellDial(c *pool.Carrier, from pool.State) {
	p.cells.next = 0
	if !p.dir.Advice(c.Relay.Addr, c.Kind).Cell {
		p.noteOwnDial(p.now, c, from)
	}
	p.reviewShun(p.now)
	switch misses := p.cells.misses[c.Relay.Addr]; {
	case !p.pool.Any((*pool.Carrier).Alive):
		clear(p.cells.misses)
	case c.Alive():
		delete(p.cells.misses, c.Relay.Addr)
	case from != pool.Dialing || !p.dir.Advice(c.Relay.Addr, c.Kind).Cell:
	case misses != nil:
		misses[c.Kind]++
	default:
		if p.cells.misses == nil {
			p.cells.misses = map[netip.AddrPort]*[carrier.NumKinds]int{}
		}
		misses = new([carrier.NumKinds]int)
		p.cells.misses[c.Relay.Addr], misses[c.Kind] = misses, 1
	}
}

func (p *Pilot) handleCellList(sealed []byte) {
	if had, before := p.dir.Cells(), p.dir.Relays(); p.dir.LearnCells(sealed) {
		p.forgiveCells(had)
		p.relaysRenewed("cells", before)
	}
	p.cells.asked, p.cells.next = true, 0
}

// forgiveCells forgets how the client fared at each address whose relay has been away since an earlier list.
func (p *Pilot) forgiveCells(had fleet.CellList) {
	for _, a := range p.dir.Cells().Addresses {
		if !slices.Contains(had.Addresses, a) {
			p.history.Record.Forget(a.Addr)
		}
	}
	for _, a := range had.Addresses {
		if !slices.Contains(p.dir.Cells().Addresses, a) {
			delete(p.cells.misses, a.Addr)
		}
	}
}

// planCellReport tells the service of each change in how the client fares, and each new exit of the latest.
func (p *Pilot) planCellReport(now Time, e epoch) {
	c := &p.cells
	p.reviewShun(now)
	if !c.asked || c.in == e && now < c.next {
		return
	}
	c.next = now + reportEvery
	if report := p.cellReport(now); c.in != e || !reflect.DeepEqual(c.told, report) {
		c.told, c.in = report, e
		if sealed := p.dir.SealReport(report); sealed != nil {
			e.session.Core.SetNote(now, join.NoteCellReport, sealed)
		}
	}
}

func (p *Pilot) cellReport(now Time) fleet.CellReport {
	list, own := p.dir.Cells(), p.dir.Own()
	report := fleet.CellReport{Held: list.Digest()}
	for _, a := range list.Addresses {
		report.Uses = append(report.Uses, fleet.CellUse{Tag: a.Tag, Use: p.useOf(now, a.Relay)})
	}
	var uses [fleet.Freezing + 1]int
	for _, r := range own {
		uses[p.useOf(now, r)]++
	}
	switch {
	case len(own) == 0:
		report.Own = fleet.Unlisted
	case uses[fleet.Carrying] > 0:
		report.Own = fleet.Carrying
	case uses[fleet.Unreachable] >= min(2, len(own)) || p.cells.ownMisses >= enoughOwnMisses:
		report.Own = fleet.Unreachable
	}
	return report
}

func (p *Pilot) useOf(now Time, r fleet.Relay) fleet.Use {
	working := func(match func(*link) bool) bool {
		return slices.ContainsFunc(p.links, func(l *link) bool { return l.Alive() && l.Confirmed && match(l) })
	}
	switch e := p.history.Record.Lookup(now, r.Addr); {
	case working(func(l *link) bool { return l.Relay.Addr == r.Addr && l.Trusted() }):
		return fleet.Carrying
	case p.cells.misses[r.Addr] != nil && working(func(l *link) bool { return p.cells.misses[r.Addr][l.Kind] >= enoughMisses }):
		return fleet.Unreachable
	case e == nil:
	case e.Outcome == dial.Froze:
		return fleet.Freezing
	case e.Outcome == dial.Unreachable && working(func(l *link) bool { return l.Kind == e.Kind }) &&
		!working(func(l *link) bool { return l.Relay.Addr == r.Addr }):
		return fleet.Unreachable
	}
	return fleet.Untried
}
