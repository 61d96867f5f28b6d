// Package insiders simulates a censor that holds accounts, against the shipped package cells.
//
// A round gives out addresses, and then the censor blocks some of those that its accounts
// have ever been told. An account is served in that round if one of its addresses is left and does not
// freeze. The provider learns of every block by the next round, and a mirror reaches every account.
package insiders

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/cells"
)

const (
	day = 24 * time.Hour
	// peace is how many days the network runs before the first of the attack.
	peace = 10
	// foundDaily is the share of addresses that the censor finds each day with no informer.
	foundDaily = 0.005
	// One honest account in onlineOneIn has a session at any moment. The censor's always have.
	onlineOneIn = 5
	// The service asks about so many accounts to try a quiet address on its first day, and on each later one.
	askedAtFirst, askedDaily = 33, 3
)

// Config is one run.
type Config struct {
	Accounts, Newcomers int // honest ones: at first, and more each day
	Relays, Held        int // Held is the most addresses at a time
	PerDay              int // new addresses
	Days, Rounds        int // Rounds is for each day
	Lanes               int
	Freezing            float64 // the share of addresses at which connections freeze

	Censor             string // one of Censors
	Hostile, Enrolling int    // its accounts: at first, and more each day
	Seed               uint64
}

// Defaults are the fleet for which Larchway is designed.
var Defaults = Config{
	Accounts: 1_500_000, Newcomers: 3000, Relays: 400, Held: 1600, PerDay: 400, Days: 90, Rounds: 1,
	Lanes: cells.Defaults.Lanes, Censor: "at-once", Hostile: 1000, Seed: 1,
}

func (c Config) validate() error {
	switch {
	case Censors[c.Censor] == nil:
		return fmt.Errorf("there is no censor %q: choose one of %v", c.Censor, slices.Sorted(maps.Keys(Censors)))
	case min(c.Accounts, c.Relays, c.Held, c.Days, c.Rounds, c.Lanes) < 1 || min(c.Newcomers, c.PerDay, c.Hostile, c.Enrolling) < 0:
		return errors.New("no count may be negative, and there must be an account, a relay, an address, a lane, a day and a round")
	case c.Lanes > cells.MaxLanes || c.Relays > math.MaxUint16 || !(c.Freezing >= 0 && c.Freezing < 1):
		return fmt.Errorf("there are at most %d lanes and %d relays, and the share that freezes is from 0 to under 1", cells.MaxLanes, math.MaxUint16)
	}
	return nil
}

// A Day is how the honest accounts fared. Its counts are sums over the rounds.
type Day struct {
	// Older and Newer count the accounts from before the attack and the rest, by how many of their addresses worked.
	Older, Newer [cells.MaxLanes + 1]int
	Bought       int
}

// A Result has each day of the attack.
type Result struct {
	Days []Day
	// Troubled counts the accounts whose cells burn again and again at the end, and Wronged the honest ones among them.
	Troubled, Wronged int
}

type address struct {
	blocked, freezes bool
}

type world struct {
	Config
	rng       *rand.Rand
	table     *cells.Table
	now       time.Duration // since the attack began
	addresses []address     // by number
	held      []cells.Address
	hostile   []bool // by account
	agents    []*Agent
	older     int // accounts from before the attack
}

// Run plays the days.
func Run(ctx context.Context, c Config) (Result, error) {
	if err := c.validate(); err != nil {
		return Result{}, err
	}
	config := cells.Defaults
	config.Lanes = c.Lanes
	w := &world{Config: c, rng: rand.New(rand.NewPCG(c.Seed, 0)), table: cells.New(config, cells.State{}, rand.NewPCG(c.Seed, 1)), addresses: make([]address, 1)}
	w.enrol(c.Accounts, c.Hostile, cells.Senior)
	w.older = len(w.hostile)
	w.buy(c.Held)
	var result Result
	for d := -peace; d < c.Days && ctx.Err() == nil; d++ {
		var today Day
		for round := range c.Rounds {
			part := func(daily int) int { return daily*(round+1)/c.Rounds - daily*round/c.Rounds }
			w.now = time.Duration(d)*day + time.Duration(round)*day/time.Duration(c.Rounds)
			if w.now > 0 {
				w.enrol(part(c.Newcomers), part(c.Enrolling), cells.Newcomer)
			}
			today.Bought += w.distribute(c.PerDay - today.Bought)
			w.check()
			w.censor()
			w.count(&today)
			w.learn()
		}
		if d >= 0 {
			result.Days = append(result.Days, today)
		}
	}
	for _, a := range w.table.Troubled() {
		result.Troubled++
		if !w.hostile[a] {
			result.Wronged++
		}
	}
	return result, ctx.Err()
}

// clock is the table's, which is never negative.
func (w *world) clock() cells.Time { return w.now + peace*day }

func (w *world) enrol(honest, hostile int, class cells.Class) {
	for left := honest + hostile; left > 0; left-- {
		a, isAgent := w.table.Enrol(class), w.rng.IntN(left) < hostile
		w.hostile = append(w.hostile, isAgent)
		if isAgent {
			hostile--
			w.agents = append(w.agents, &Agent{account: a, Draw: w.rng.Float64(), Enrolled: w.now})
		}
	}
}

func (w *world) buy(n int) {
	for range n {
		addr := w.table.Add(uint16(len(w.addresses) % w.Relays))
		w.addresses, w.held = append(w.addresses, address{freezes: w.rng.Float64() < w.Freezing}), append(w.held, addr)
	}
}

// distribute buys what the table wants. A freeze shows in the first connection, so it is mended within the round.
func (w *world) distribute(budget int) (bought int) {
	for again := true; again; {
		wanted := w.table.Assign(w.clock(), cells.SupplyOf(w.PerDay, budget-bought, w.Held-len(w.held)))
		w.table.TakeChanged()
		for _, agent := range w.agents {
			agent.Holds = append(agent.Holds[:0], w.table.Addresses(agent.account)...)
			agent.learn(w.now, agent.Holds...)
		}
		again = wanted > 0
		w.held = slices.DeleteFunc(w.held, func(addr cells.Address) bool {
			frozen := w.addresses[addr].freezes && len(w.table.Members(addr)) > 0
			if frozen {
				w.table.Freeze(w.clock(), addr, w.table.Members(addr))
				again = true
			}
			return !w.table.State().Cells[addr].Open
		})
		w.buy(wanted)
		bought += wanted
	}
	return bought
}

// check shows agents the addresses that the service would ask them to try: those with too few members online to vouch for them.
func (w *world) check() {
	trusted := slices.DeleteFunc(slices.Clone(w.agents), func(a *Agent) bool { return !w.table.Trusts(a.account) })
	online := (len(w.hostile)-len(w.agents))/onlineOneIn + len(trusted) + 1
	for _, addr := range w.held {
		if members := len(w.table.Members(addr)); members == 0 || members >= onlineOneIn*cells.Crowd {
			continue
		}
		asked := 0
		if age := w.clock() - w.table.State().Cells[addr].Given; age == 0 {
			asked = askedAtFirst
		} else if age%day == 0 {
			asked = askedDaily
		}
		for range asked {
			if i := w.rng.IntN(online); i < len(trusted) {
				trusted[i].learn(w.now, addr)
			}
		}
	}
}

func (w *world) censor() {
	for _, addr := range w.held {
		if w.rng.Float64() < foundDaily/float64(w.Rounds) {
			w.addresses[addr].blocked = true
		}
	}
	if w.now < 0 {
		return
	}
	for _, agent := range w.agents {
		agent.Known = slices.DeleteFunc(agent.Known, func(k Known) bool { return w.addresses[k.Address].blocked })
		for _, k := range Censors[w.Censor](agent, Moment{w.now, time.Duration(w.Days) * day}) {
			w.addresses[k.Address].blocked, agent.Struck = true, w.now
		}
	}
}

func (w *world) count(today *Day) {
	for a, hostile := range w.hostile {
		working := 0
		for _, addr := range w.table.Addresses(cells.Account(a)) {
			if w.addresses[addr] == (address{}) {
				working++
			}
		}
		switch {
		case hostile:
		case a < w.older:
			today.Older[working]++
		default:
			today.Newer[working]++
		}
	}
}

// learn tells the table, at the end of the round, which addresses have lasted.
func (w *world) learn() {
	end := w.clock() + day/time.Duration(w.Rounds)
	w.held = slices.DeleteFunc(w.held, func(addr cells.Address) bool {
		switch {
		case len(w.table.Members(addr)) == 0: // nobody dials it, so nothing is learned
		case w.addresses[addr].blocked:
			w.table.Burn(end, addr)
			return true
		default:
			w.table.Reached(end, addr)
		}
		return false
	})
}
