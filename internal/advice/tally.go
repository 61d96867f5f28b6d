package advice

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
)

const (
	// MaxNetworks is how many networks a relay keeps evidence on.
	MaxNetworks = 10_000

	// ReviewEvery is how often a Tally is to be reviewed.
	ReviewEvery = 250 * time.Millisecond
	// roundStep networks a review go round MaxNetworks in 40 s, which is enough to age them.
	roundStep = 64
	// bulletinEvery is the longest time between bulletins.
	bulletinEvery = 2 * time.Second

	// Silence counts once it is as long as telling carriers would take to speak by
	// their keep-alives alone, and never before minSilence.
	telling    = 6
	minSilence = 3 * time.Second

	// userMemory is how long a silent carrier still shows where the relay had users.
	userMemory = 5 * time.Minute
	// A relay is burned when it has lost the networks of one user in burnedShare.
	burnedShare = 3
)

// A Tally is one relay's evidence about itself, by subscribers' network. Exits
// pass on what clients report, and the relay holds that against what it sees: no
// success counts unless the bytes came, and no block while the network is heard.
//
// Times are since the relay took its address. A Tally is not safe for concurrent use.
type Tally struct {
	at       Tag
	capacity int
	start    start

	carriers map[carrier.ID]*witness
	networks map[Network]*evidence
	places   *share.Table[exitID, Network]
	// Packets wait for a review, so it looks only at the networks that are active, and
	// at the next few of a round through them all.
	active map[Network]*evidence
	round  []Network

	findings []Finding // by network; none is wholly Unknown
	changes  map[Network]Verdicts
	nextPage Network
	sent     time.Duration // the last bulletin
	inUse    int
	burned   bool
}

type exitID uint16

func (e exitID) String() string { return fmt.Sprint("exit ", uint16(e)) }

type evidence struct {
	cells [len(Verdicts{})]cell
	kinds Verdicts
	voted time.Duration // the last time
	exit  uint16        // that first spoke of the network
}

// any reports whether the cell of some kind matches.
func (e *evidence) any(match func(*cell) bool) bool {
	for kind := range e.cells {
		if match(&e.cells[kind]) {
			return true
		}
	}
	return false
}

// review returns the verdicts, whether the network blocks this address in
// particular, and how many users that has cost.
func (e *evidence) review(now time.Duration, port *udpPort) (kinds Verdicts, lost int, singledOut bool) {
	for kind := range carrier.Kinds() {
		kinds[kind] = e.cells[kind].review(now)
	}
	// A censor's lists hold addresses, so a kind that few have tried fares as another does.
	// But a closed port says nothing of the others, and clients try those only if they are unrated.
	var others Verdict
	for kind := range carrier.Kinds() {
		c := &e.cells[kind]
		switch {
		case kinds[kind] == Freezes:
			others = cmp.Or(others, Freezes)
		case kinds[kind] != Blocked || !c.singledOut:
		case kind.Transport() == carrier.UDP && port.explains(now, kind, c, &e.cells[carrier.TLS]):
			if kinds[carrier.TLS] == Works && port.awaitsDials(now) {
				kinds[carrier.TLS] = Unknown // its successes may be old, or those of the censor's own accounts
			}
		default:
			lost, singledOut = lost+c.census.lost(), true
			others = cmp.Or(others, Blocked)
		}
		c.census = census{}
	}
	for kind, v := range kinds {
		kinds[kind] = cmp.Or(v, others)
	}
	clear(kinds[ratedKinds:]) // no bulletin could carry them
	return kinds, lost, singledOut
}

// NewTally returns an empty Tally for the relay at an address, which may have so many carriers.
func NewTally(at Tag, capacity int, shares *share.Registry) *Tally {
	t := &Tally{
		at: at, capacity: max(capacity, 1), sent: -bulletinEvery, start: start{freshUntil: freshFor, triedBy: untried},
		carriers: map[carrier.ID]*witness{}, networks: map[Network]*evidence{}, active: map[Network]*evidence{},
		changes: map[Network]Verdicts{},
		places:  share.NewTable[exitID, Network]("networks with evidence", MaxNetworks),
	}
	shares.Add(t.places)
	return t
}

// Accepted tells of a new carrier.
func (t *Tally) Accepted(id carrier.ID) { t.carriers[id] = new(witness) }

// Ended tells of a carrier's end.
func (t *Tally) Ended(id carrier.ID) { delete(t.carriers, id) }

// Locate tells where a carrier comes from, and reports whether that has changed.
func (t *Tally) Locate(id carrier.ID, n Network) (changed bool) {
	w := t.carriers[id]
	if w == nil {
		return false
	}
	changed, w.network = w.network != 0 && w.network != n, n
	return changed
}

// Received counts bytes from a carrier, together with those of the relay's own answers.
func (t *Tally) Received(id carrier.ID, bytes int) { t.carriers[id].received(bytes) }

// Sent counts other bytes to a carrier, which prove nothing until it is heard after them.
func (t *Tally) Sent(id carrier.ID, bytes int) { t.carriers[id].sent(bytes) }

// Vote counts an exit's Vote, which came with a carrier's id.
func (t *Tally) Vote(now time.Duration, exit uint16, id carrier.ID, v Vote) {
	w := t.carriers[id]
	if w != nil && (v.Outcome == Joined && w.exit == 0 || w.exit == unnamed) {
		w.joinedAt, w.juror, t.start.unsure = now, v.Juror, false
		w.exit, w.voter, w.network = exit, v.Voter, cmp.Or(w.network, v.Network)
		t.start.port.heard(now, id.Kind())
		if e := t.networks[w.network]; e != nil {
			e.cells[id.Kind()].heardAt = now // the carrier may end before the next review
		}
	}
	own := w != nil && w.exit != 0 && w.voter == v.Voter && w.network != 0 && id.Kind() == v.Kind
	if v.Outcome == Worked && own {
		w.claimed = true
	}
	if v.Outcome == Joined || v.Outcome == Worked || v.Network == 0 || v.At != t.at {
		return // an exit may not know yet that the relay has moved
	}
	t.start.complained(now)
	// A client that was told that the relay works has not tested its carrier, and
	// cannot tell a freeze from a block. So the relay goes by what it saw.
	c := t.cell(now, exit, v.Network, v.Kind)
	if v.Outcome == Unreachable || c.hasWorked() {
		c.complain(v)
		c.lostOne = c.lostOne || own && w.outlived
	}
	switch {
	case w == nil && v.Outcome == Unreachable:
		c.trial(v.Voter, v.Juror, Unreachable)
	case !own || w.network != v.Network || w.counted || w.bytes < leastAllowance || now < c.blockedUntil:
	case !w.outlived || v.Outcome == Froze:
		w.counted = true // a carrier is one trial, whatever is said of it later
		c.trial(w.voter, w.juror, Froze)
	}
}

func (t *Tally) cell(now time.Duration, exit uint16, n Network, kind carrier.Kind) *cell {
	if victim, evicted := t.places.Add(exitID(exit), n); evicted {
		t.forget(victim)
	}
	e := t.networks[n]
	if e == nil {
		e = &evidence{exit: exit}
		for i := range e.cells {
			e.cells[i].trialsAged, e.cells[i].complaintsAged = now, now
		}
		t.networks[n] = e
	}
	t.active[n], e.voted = e, now
	return &e.cells[kind]
}

func (t *Tally) forget(n Network) {
	t.find(n, Verdicts{})
	t.places.Remove(n)
	delete(t.networks, n)
	delete(t.active, n)
}

func (t *Tally) find(n Network, kinds Verdicts) {
	if e := t.networks[n]; e.kinds != kinds {
		e.kinds, t.changes[n] = kinds, kinds
		t.findings = setFinding(t.findings, Finding{n, kinds})
	}
}

// Review brings the verdicts up to date, and returns a Bulletin if one is due.
func (t *Tally) Review(now time.Duration) *Bulletin {
	t.advanceRound()
	users, reached := t.reviewCarriers(now)
	lost, singledOut := 0, false
	for n, e := range t.active {
		kinds, lostHere, singledOutHere := e.review(now, &t.start.port)
		lost, singledOut = lost+lostHere, singledOut || singledOutHere
		t.find(n, kinds)
		if !e.any(func(c *cell) bool { return !c.empty(now) }) {
			t.forget(n)
		} else if now > e.voted+reportTime && !e.any(func(c *cell) bool { return c.disputed(now) }) {
			delete(t.active, n)
		}
	}
	t.start.port.endReview(now)
	t.burned = lost > 0 && burnedShare*lost >= users || !reached && (t.burned || singledOut && now >= t.start.triedBy)
	if len(t.changes) == 0 && now < t.sent+bulletinEvery {
		return nil
	}
	t.sent = now
	return t.bulletin(now < t.start.freshUntil)
}

func (t *Tally) advanceRound() {
	if len(t.round) == 0 {
		t.round = slices.Collect(maps.Keys(t.networks))
	}
	step := min(len(t.round), roundStep)
	for _, n := range t.round[:step] {
		if e := t.networks[n]; e != nil {
			t.active[n] = e
		}
	}
	t.round = t.round[step:]
}

// reviewCarriers counts each cell's holders and those it hears. It returns how many
// carriers have lately been seen to work, and whether any has been heard at all.
func (t *Tally) reviewCarriers(now time.Duration) (users int, reached bool) {
	t.inUse = 0
	for id, w := range t.carriers {
		w.review(now)
		if w.exit == 0 || now-w.heardAt > userMemory {
			continue
		}
		reached = true
		t.start.port.heard(w.heardAt, id.Kind())
		if w.outlived && w.claimed && !w.counted {
			w.counted = true
			t.cell(now, w.exit, w.network, id.Kind()).trial(w.voter, w.juror, Worked)
		}
		if w.inUse(now) {
			t.inUse++
		}
		if w.outlived {
			users++
		}
		if e := t.active[w.network]; e != nil {
			e.cells[id.Kind()].census.count(now, w)
		}
	}
	for id, w := range t.carriers {
		if e := t.active[w.network]; e != nil && w.exit != 0 {
			c := &e.cells[id.Kind()]
			silence := max(keepAlive*telling/time.Duration(max(c.census.holders, telling)), minSilence)
			w.blamed = w.blamed || c.complaints.has(w.voter)
			if w.blamed {
				silence = minSilence // its client has said why it is silent
			}
			if now-w.heardAt < silence {
				c.census.heard.add(w.voter)
			}
		}
	}
	return users, reached
}

// Burned reports whether, at the last review, the relay was blocked for enough of
// its users to be worth a new address. Only complaints that came through another
// relay, by the same kind of carrier and from the same network, can show that. So
// an outage there or here does not, and nor does a block of all UDP.
func (t *Tally) Burned() bool { return t.burned }

func (t *Tally) bulletin(fresh bool) *Bulletin {
	b := &Bulletin{At: t.at, Load: uint16(min(t.inUse*math.MaxUint16/t.capacity, math.MaxUint16)), From: t.nextPage, To: math.MaxUint32}
	b.Fresh, b.Restarted = fresh, fresh && t.start.restarted
	room := maxFindings - len(b.marks())
	var good, known int
	for _, f := range t.findings {
		known++
		if slices.Contains(f.Kinds[:], Works) {
			good++
		}
	}
	b.Standing = uint8(math.MaxUint8 * (good + 1) / (known + 2)) // Laplace's rule of succession

	for _, n := range slices.Sorted(maps.Keys(t.changes))[:min(len(t.changes), maxChanges)] {
		b.Changes = append(b.Changes, Finding{n, t.changes[n]})
		delete(t.changes, n)
	}
	first, _ := searchFindings(t.findings, b.From)
	rest := t.findings[first:]
	b.Page = slices.Clone(rest[:min(len(rest), room-len(b.Changes))])
	if len(b.Page) < len(rest) {
		b.To = b.Page[len(b.Page)-1].Network
	}
	t.nextPage = b.To + 1 // which wraps after the last page
	return b
}
