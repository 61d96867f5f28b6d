package advice

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// TickEvery is how often a Board is to be ticked. It counts ticks and not time,
	// so that an exit that was paused does not take every relay for dead.
	TickEvery = 500 * time.Millisecond
	// A relay that has missed three bulletins is down, and after an hour forgotten.
	downTicks = int(3*bulletinEvery/TickEvery) + 1
	// One of which nothing is known is down too, once the exit has run for long enough to have heard it.
	unheardTicks = 2 * downTicks
	forgetTicks  = int(time.Hour / TickEvery)
	// A relay that has restarted is said to be Back until its idlest users have missed it and tried again.
	backTicks = int(2 * time.Minute / TickEvery)
	// A client repeats a failure to each new exit for so long.
	excuseTicks = int(15 * time.Minute / TickEvery)
	// A report counts for one or two reportTicks.
	reportTicks = int(5 * time.Minute / TickEvery)

	// minDoubters accounts must contradict a relay before its word is doubted.
	minDoubters = 4

	// Weights stay within these multiples of EvenWeight, which is then all the
	// pull that a relay gets by lying about its load.
	minPull, maxPull = 1.0 / 8, 3
	// idleLoad keeps the first few carriers of an empty fleet from looking uneven.
	idleLoad = math.MaxUint16 / 1000
)

// A Board is an exit's copy of every relay's bulletins, beside what the exit's
// own clients report. A relay speaks only of itself, and has room for MaxNetworks
// findings, so none can displace or defame another. The zero value is empty. It is
// safe for concurrent use.
type Board struct {
	mu     sync.RWMutex
	relays map[uint16]*posting
	// missed has the relays that clients dialled before their first start. They are Back once they run.
	missed  map[uint16]Tag
	ticks   int
	changes Changes
}

// Changes is a set of networks, which may hold others too.
type Changes struct {
	all    bool
	hashed [4]sketch
}

func (c *Changes) slot(n Network) (*sketch, Voter) {
	h := uint32(n) * 0x9e3779b1 >> 22 // Fibonacci hashing, to ten bits
	return &c.hashed[h>>8], Voter(h)
}

func (c *Changes) add(n Network) {
	s, bit := c.slot(n)
	s.add(bit)
}

// Has reports whether n may be in the set.
func (c *Changes) Has(n Network) bool {
	s, bit := c.slot(n)
	return c.all || s.has(bit)
}

// Empty reports whether no network is.
func (c *Changes) Empty() bool { return *c == Changes{} }

// TakeChanges returns the networks whose verdicts have changed since the last call.
func (b *Board) TakeChanges() *Changes {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken := b.changes
	b.changes = Changes{}
	return &taken
}

type posting struct {
	at       Tag
	load     uint16
	standing uint8
	findings []Finding // by network
	silent   int       // ticks since its last bulletin
	settled  bool      // that was not Fresh
	back     int       // ticks for which it is still Back
	excused  int       // ticks for which clients may still report what they met while it was away

	reports [len(Verdicts{})][NumOutcomes]voters
	// These reported a success or a failure where the relay claims to work.
	agree, disagree voters
	doubted         bool
}

func searchFindings(findings []Finding, n Network) (int, bool) {
	return slices.BinarySearchFunc(findings, n, func(f Finding, n Network) int { return cmp.Compare(f.Network, n) })
}

// setFinding keeps findings in order, within MaxNetworks, and free of empty ones.
func setFinding(findings []Finding, f Finding) []Finding {
	switch i, found := searchFindings(findings, f.Network); {
	case found && f.Kinds == Verdicts{}:
		return slices.Delete(findings, i, i+1)
	case found:
		findings[i] = f
	case f.Kinds != Verdicts{} && len(findings) < MaxNetworks:
		return slices.Insert(findings, i, f)
	}
	return findings
}

// Post takes a relay's Bulletin.
func (b *Board) Post(relay uint16, news *Bulletin) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.relays[relay]
	if p == nil || p.at != news.At {
		if b.relays == nil {
			b.relays = map[uint16]*posting{}
		}
		p = &posting{at: news.At}
		b.relays[relay], b.changes.all = p, true
	}
	b.changes.all = b.changes.all || p.down()
	// One that was still Fresh when it crashed shows it by having lost its carriers.
	restarted := news.Fresh && (p.settled || p.load > 0 && news.Load == 0) || news.Restarted
	if at, missed := b.missed[relay]; missed {
		restarted = restarted || news.Fresh && at == news.At
		delete(b.missed, relay)
	}
	if restarted {
		p.back, b.changes.all = backTicks, b.changes.all || p.back == 0
	}
	if p.down() {
		p.dropFailures()
	}
	if p.down() || restarted {
		p.excused = excuseTicks
	}
	p.load, p.standing, p.silent, p.settled = news.Load, news.Standing, 0, !news.Fresh

	for _, f := range news.Changes {
		p.findings = setFinding(p.findings, f)
		b.changes.add(f.Network)
	}
	from, _ := searchFindings(p.findings, news.From)
	to, found := searchFindings(p.findings, news.To)
	if found {
		to++
	}
	if !slices.Equal(p.findings[from:to], news.Page) {
		room := MaxNetworks - len(p.findings) + to - from
		p.findings, b.changes.all = slices.Replace(p.findings, from, to, news.Page[:min(len(news.Page), room)]...), true
	}
}

// dropFailures forgets the reports that the relay's absence explains.
func (p *posting) dropFailures() {
	for kind := range p.reports {
		p.reports[kind][Unreachable], p.reports[kind][Froze] = voters{}, voters{}
	}
}

// excuses reports whether failures may still date from the relay's absence, since it has found no trouble itself.
func (p *posting) excuses() bool {
	troubled := func(f Finding) bool { return slices.Max(f.Kinds[:]) >= Freezes }
	return p.excused > 0 && !slices.ContainsFunc(p.findings, troubled)
}

// Count takes the Report of a client on a network.
func (b *Board) Count(n Network, v Voter, r Report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.relays[r.Relay]
	if p == nil && r.Outcome == Unreachable {
		if b.missed == nil {
			b.missed = map[uint16]Tag{}
		}
		b.missed[r.Relay] = r.At
	}
	if p == nil || p.at != r.At {
		return
	}
	// An account's latest word replaces its earlier one, so a relay that was burned
	// a minute ago does not hide behind the reports from before.
	for outcome := range p.reports[r.Kind] {
		p.reports[r.Kind][outcome].remove(v)
	}
	p.reports[r.Kind][r.Outcome].add(v)
	switch {
	case p.claim(n)[r.Kind] != Works:
	case r.Outcome == Worked:
		p.agree.add(v)
	default:
		p.disagree.add(v)
	}
}

// Tick ages the Board.
func (b *Board) Tick() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ticks++
	b.changes.all = b.changes.all || b.ticks == unheardTicks
	for id, p := range b.relays {
		p.silent++
		if p.silent > forgetTicks {
			delete(b.relays, id)
		}
		if b.ticks%reportTicks == 0 {
			p.age()
		}
		if p.excused == 1 && p.excuses() {
			p.dropFailures()
		}
		p.excused = max(p.excused-1, 0)
		doubters := p.disagree.count()
		doubted := doubters >= minDoubters && doubters > successWeight*p.agree.count()
		b.changes.all = b.changes.all || doubted != p.doubted || p.silent == downTicks || p.back == 1
		p.doubted, p.back = doubted, max(p.back-1, 0)
	}
}

func (p *posting) age() {
	p.agree.age()
	p.disagree.age()
	for kind := range p.reports {
		for outcome := range p.reports[kind] {
			p.reports[kind][outcome].age()
		}
	}
}

func (p *posting) down() bool { return p.silent >= downTicks }

func (p *posting) claim(n Network) Verdicts {
	if i, found := searchFindings(p.findings, n); found {
		return p.findings[i].Kinds
	}
	return Verdicts{}
}

func (p *posting) verdicts(n Network) Verdicts {
	if p.down() {
		return allBlocked()
	}
	kinds := p.claim(n)
	for kind, v := range kinds {
		if v == Works && p.doubted {
			kinds[kind] = Unknown // so clients test it, and their successes lift the doubt
		}
	}
	return kinds
}

// Hears reports whether a relay's bulletins are coming in.
func (b *Board) Hears(relay uint16) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	p := b.relays[relay]
	return p != nil && !p.down()
}

// A Subject is a relay as its signed record has it.
type Subject struct {
	Relay uint16
	At    Tag
}

// Advise rates some relays, in their order, for a client on a network.
func (b *Board) Advise(n Network, relays []Subject) Advice {
	b.mu.RLock()
	defer b.mu.RUnlock()
	a := make(Advice, len(relays))
	postings := make([]*posting, len(relays))
	var total, usable float64
	for i, r := range relays {
		a[i] = Entry{r.At, Rating{Weight: EvenWeight}}
		switch p := b.relays[r.Relay]; {
		case p == nil && b.ticks >= unheardTicks:
			a[i].Kinds = allBlocked()
		case p != nil && p.at == r.At:
			a[i].Back = p.back > 0 && !p.down()
			postings[i], a[i].Kinds = p, p.verdicts(n)
			if a[i].Kinds.Usable() {
				total, usable = total+float64(p.load), usable+1
			}
		}
	}
	for i, p := range postings {
		if p == nil || !a[i].Kinds.Usable() {
			continue
		}
		// A client takes four of its few good relays, so only a steep curve moves much load.
		pull := math.Pow((total/usable+idleLoad)/(float64(p.load)+idleLoad), 3)
		if !slices.Contains(a[i].Kinds[:], Works) {
			// It may be empty because it is useless. How it fares elsewhere is the better guide.
			pull = min(pull, 1) * 2 * float64(p.standing) / math.MaxUint8
		}
		a[i].Weight = uint8(EvenWeight * min(max(pull, minPull), maxPull))
	}
	return a
}

// A Condition is what one exit knows of how a relay fares.
type Condition struct {
	Relay uint16 `json:"relay"`
	// Accounts estimates how many of the exit's own clients lately reported each
	// outcome, by kind of carrier.
	Accounts [len(Verdicts{})][NumOutcomes]int `json:"accounts"`
	// Doubted says that they contradict the relay's own findings, which follow.
	Doubted bool `json:"doubted"`
	// Networks counts those with each Verdict, going by the better kind of carrier.
	Networks [Blocked + 1]int `json:"networks"`
	// Troubles are the first few findings with a block or, failing those, a freeze.
	Troubles []Finding `json:"troubles"`
}

const maxTroubles = 8

// Conditions returns that of every relay that has posted, by id.
func (b *Board) Conditions() (all []Condition) {
	b.mu.RLock()
	ids := slices.Sorted(maps.Keys(b.relays))
	b.mu.RUnlock()
	for _, id := range ids {
		b.mu.RLock() // for one relay at a time, since bulletins wait for it
		if p := b.relays[id]; p != nil {
			all = append(all, p.condition(id))
		}
		b.mu.RUnlock()
	}
	return all
}

func (p *posting) condition(id uint16) Condition {
	c := Condition{Relay: id, Doubted: p.doubted}
	var worst [Blocked + 1][]Finding
	for _, f := range p.findings {
		c.Networks[f.Kinds.best()]++
		if v := slices.Max(f.Kinds[:]); len(worst[v]) < maxTroubles {
			worst[v] = append(worst[v], f)
		}
	}
	c.Troubles = append(worst[Blocked], worst[Freezes]...)
	c.Troubles = c.Troubles[:min(len(c.Troubles), maxTroubles)]
	excused := p.excuses()
	for kind := range p.reports {
		for outcome := range p.reports[kind] {
			if Outcome(outcome) == Worked || !excused {
				c.Accounts[kind][outcome] = p.reports[kind][outcome].count()
			}
		}
	}
	return c
}
