package advice

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

const (
	// BallotLife is how long a Ballot counts.
	BallotLife = 10 * time.Minute
	// maxBallots are kept, and at most ballotsEach of one account, whose devices may be on different networks.
	maxBallots, ballotsEach = 1 << 16, 4

	// A Guide has leads on ledNames borrowed names, and deals handSize more to try.
	ledNames, handSize = 3, 3
	// wholeVote can be shared among all of a ballot's results.
	wholeVote = MaxResults
	// Each account that vouches for a name gets it shown to about so many of those that have found none.
	// A true word then spreads in two or three rounds, and a lie reaches few before they refute it.
	recruits = 16
	// Once most accounts vouch for one disguise, one in so many of them counts as against any that has fewer.
	abstainers = 8
)

// A Poll is an exit's count of which disguises outlive a freeze on each network. Each account has
// one ballot, which its next replaces. The zero value is empty. It is safe for concurrent use.
type Poll struct {
	mu       sync.Mutex
	networks map[Network]*electorate
	ballots  map[seat]*list.Element
	oldest   list.List       // of *cast
	tips     map[uint16]tips // by exit
}

// An Elector stands for an account. It is a keyed hash, which is the same at every exit.
type Elector uint64

type seat struct {
	Elector
	number Network
}

func seatOf(e Elector, n Network) seat { return seat{e, n % ballotsEach} }

type cast struct {
	seat
	network Network
	at      time.Duration
	votes   []vote
	served  bool // something works for it
}

type vote struct {
	Result
	weight int
}

// An electorate is the sum of one network's ballots.
type electorate struct {
	accounts, unserved int
	counts             map[carrier.Disguise]count
}

type count struct{ yes, no, backers, small int }

func (c count) lead(d carrier.Disguise) Lead { return Lead{d, c.yes, c.no, 2*c.small > c.backers} }

// likelier orders leads, the likeliest first.
func likelier(a, b Lead) int {
	return cmp.Or(cmp.Compare(b.Chance(0), a.Chance(0)), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Browser, b.Browser))
}

// dealt returns the ith name that an account is to try. Each starts at its own place in the list, which spreads the trials.
func (e Elector) dealt(names fleet.NameList, i int) fleet.ServerName {
	return names.All[(uint64(e>>1)+uint64(i))%uint64(len(names.All))]
}

// weigh shares one vote among the disguises that an account is for, so that a liar gains nothing by
// praising many. It has a whole vote against each of the others, so that each victim of a lie refutes it.
func weigh(results []Result) (votes []vote, served bool) {
	worked := 0
	for _, r := range results {
		if r.Worked {
			worked++
		}
	}
	for _, r := range results {
		v := vote{r, wholeVote}
		if r.Worked {
			v.weight /= worked
		}
		votes = append(votes, v)
	}
	return votes, worked > 0
}

// Cast counts an account's Ballot in place of its last.
func (p *Poll) Cast(now time.Duration, n Network, e Elector, b Ballot) {
	c := &cast{seat: seatOf(e, n), network: n, at: now}
	c.votes, c.served = weigh(b.Results)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.withdraw(now, c.seat)
	if n == 0 || cmp.Or(b.Network, n) != n || len(c.votes) == 0 {
		return
	}
	if p.ballots == nil {
		p.ballots, p.networks = map[seat]*list.Element{}, map[Network]*electorate{}
	}
	p.ballots[c.seat] = p.oldest.PushBack(c)
	p.add(c, 1)
}

// withdraw takes out a seat's ballot, and any that are too old.
func (p *Poll) withdraw(now time.Duration, s seat) {
	remove := func(e *list.Element) {
		c := p.oldest.Remove(e).(*cast)
		delete(p.ballots, c.seat)
		p.add(c, -1)
	}
	if e := p.ballots[s]; e != nil {
		remove(e)
	}
	for e := p.oldest.Front(); e != nil && (now > e.Value.(*cast).at+BallotLife || len(p.ballots) >= maxBallots); e = p.oldest.Front() {
		remove(e)
	}
}

// add puts a ballot into its network's sums, or with a negative sign takes it out.
func (p *Poll) add(c *cast, sign int) {
	all := p.networks[c.network]
	if all == nil {
		all = &electorate{counts: map[carrier.Disguise]count{}}
		p.networks[c.network] = all
	}
	all.accounts += sign
	if all.accounts == 0 {
		delete(p.networks, c.network)
	} else if !c.served {
		all.unserved += sign
	}
	for _, v := range c.votes {
		n := all.counts[v.Disguise]
		if v.Worked {
			n.yes, n.backers, n.small = n.yes+sign*v.weight, n.backers+sign, n.small+sign*int(bitIf(v.Small, 1))
		} else {
			n.no += sign * v.weight
		}
		all.counts[v.Disguise] = n
		if n == (count{}) {
			delete(all.counts, v.Disguise)
		}
	}
}

// Guide answers a Ballot with what the network's other accounts have found, in at most room bytes, and then casts it.
func (p *Poll) Guide(now time.Duration, n Network, e Elector, b Ballot, names fleet.NameList, room int) *Guide {
	leads := p.leads(now, n, e)
	p.Cast(now, n, e, b)

	g := &Guide{List: names.Digest}
	include := func(name string) (fits bool) {
		signed, listed := names.Find(fleet.TagOfName(name))
		return !listed || g.include(signed, leads, room)
	}
	lead := func(upTo int) {
		for i := 0; i < len(leads) && leads[i].For > 0 && len(g.Names) < upTo && include(leads[i].Name); {
			i++
		}
	}
	include("")
	lead(len(g.Names) + 1)
	if b.List == names.Digest {
		g.Dealt = b.Dealt
	} else {
		// The client forgets every name that this Guide lacks.
		for _, r := range b.Results {
			if r.Worked {
				include(r.Name)
			}
		}
	}
	hasAll, from := len(names.All) <= min(int(g.Dealt), KeptNames), g.Dealt
	for !hasAll && (b.More || from == 0) && g.Dealt-from < handSize && include(e.dealt(names, int(g.Dealt)).Name) {
		g.Dealt++
	}
	lead(len(g.Names) + ledNames - 1)
	return g
}

// leads returns what an account may be told of each disguise, the likeliest first.
func (p *Poll) leads(now time.Duration, n Network, e Elector) (leads []Lead) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.withdraw(now, seatOf(e, n))
	all, most := p.networks[n], 0
	if all == nil {
		all = &electorate{}
	}
	for _, c := range all.counts {
		if 2*c.backers > all.accounts {
			most = max(most, c.backers)
		}
	}
	for d, c := range p.withTips(now, n, all.counts) {
		l := c.lead(d)
		if !d.Usual() && c.backers > 0 {
			l.Against += max(most-c.backers, 0) * wholeVote / abstainers
			if place := rand.NewPCG(uint64(e), uint64(fleet.TagOfName(d.Name))).Uint64(); place%uint64(all.unserved+1) >= uint64(recruits*c.backers) {
				continue
			}
		}
		leads = append(leads, l)
	}
	slices.SortFunc(leads, likelier)
	return leads
}
