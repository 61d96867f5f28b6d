package advice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

// A network's accounts are spread over all the exits, and those at one may be too few to find a name.
// So each exit tells the others its tips: on each network, the disguise that works best for its own accounts.
// A tip weighs no more than one account's vote, and is never passed on.

const (
	// tipLife outlasts several rounds of tips.
	tipLife = 20 * time.Second
	// maxTips bounds one exit's. Those of its largest networks come first.
	maxTips = 256
	// It takes so many accounts to refute a tip. At heavy loss, one or two can take a stall for a freeze.
	refuters = 4
)

// tips are what one exit last said.
type tips struct {
	at        time.Duration
	byNetwork map[Network]Result
}

// Tips returns what to tell the other exits, or nothing. Each tip is a length (1) and a Ballot with one result.
func (p *Poll) Tips(now time.Duration) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.withdraw(now, seat{number: ballotsEach}) // nobody has that seat, so only old ballots go
	var all []Ballot
	for n, e := range p.networks {
		if best, found := e.best(); found {
			all = append(all, Ballot{Network: n, Results: []Result{{best.Disguise, true, best.Small}}})
		}
	}
	slices.SortFunc(all, func(a, b Ballot) int {
		return cmp.Or(p.networks[b.Network].accounts-p.networks[a.Network].accounts, cmp.Compare(a.Network, b.Network))
	})
	var b cryptobyte.Builder
	for _, tip := range all[:min(len(all), maxTips)] {
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(tip.Marshal()) })
	}
	return b.BytesOrPanic()
}

// best returns the likeliest of the unusual disguises that have at least as many votes for them as against.
// A tie counts, or one liar could silence the first account to find a name.
func (e *electorate) best() (best Lead, found bool) {
	for d, c := range e.counts {
		if l := c.lead(d); !d.Usual() && l.For >= l.Against && (!found || likelier(l, best) < 0) {
			best, found = l, true
		}
	}
	return best, found
}

// Hear takes another exit's Tips in place of its last. It skips any that it cannot use.
func (p *Poll) Hear(now time.Duration, exit uint16, encoded []byte, names fleet.NameList) {
	heard := tips{now, map[Network]Result{}}
	var tip cryptobyte.String
	for s, n := cryptobyte.String(encoded), 0; n < maxTips && s.ReadUint8LengthPrefixed(&tip); n++ {
		if b, _ := ParseBallot(tip, names); len(b.Results) > 0 && !b.Results[0].Usual() {
			heard.byNetwork[b.Network] = b.Results[0]
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tips == nil {
		p.tips = map[uint16]tips{}
	}
	p.tips[exit] = heard
}

// withTips returns a network's counts with the other exits' tips.
func (p *Poll) withTips(now time.Duration, n Network, own map[carrier.Disguise]count) map[carrier.Disguise]count {
	exits, small := map[carrier.Disguise]int{}, map[carrier.Disguise]bool{}
	for exit, t := range p.tips {
		if r, ok := t.byNetwork[n]; now > t.at+tipLife {
			delete(p.tips, exit)
		} else if ok {
			exits[r.Disguise]++
			small[r.Disguise] = small[r.Disguise] || r.Small
		}
	}
	counts := map[carrier.Disguise]count{}
	maps.Copy(counts, own)
	for d := range exits {
		counts[d] = own[d].tipped(exits[d], small[d])
	}
	return counts
}

// tipped returns c with the tips of so many exits, unless the accounts here have refuted them.
// The first makes sure of one whole vote for the disguise, and each further one cancels a vote against it.
func (c count) tipped(exits int, small bool) count {
	if c.no >= max(refuters, exits+1)*wholeVote {
		return c
	}
	c.no = max(c.no-(exits-1)*wholeVote, 0)
	if c.yes < wholeVote {
		c.yes, c.backers, c.small = wholeVote, 1, int(bitIf(small, 1))
	}
	return c
}
