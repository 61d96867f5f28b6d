package routes

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// A router's firewall may forward only from its LAN to its WAN, and no rule of ours can overrule it.
// To tell the user so, two chains count what guests send to the device: one before all other
// firewalls, and one after them.
const offeredChain, passedChain = "offered", "passed"

const offeredPriority = math.MinInt16

func countingChains(l layout) []chain {
	var rules []rule
	for _, name := range l.downlinks {
		rules = append(rules, accept(name, comesBy(name), leavesBy(Device), []expr.Any{&expr.Counter{}}))
	}
	offered := filter(offeredChain, nftables.ChainHookForward, nftables.ChainPolicyAccept, rules)
	passed := filter(passedChain, nftables.ChainHookForward, nftables.ChainPolicyAccept, rules)
	return []chain{offered.at(offeredPriority), passed.at(math.MaxInt16)}
}

// refusedInARow is how many packets must be lost from an interface whose earlier ones passed. Firewalls drop a few strays.
const refusedInARow = 20

// refusals has, for each interface, the counts when a packet was last seen to have passed.
type refusals struct {
	mu   sync.Mutex
	last map[string]counts
}

type counts struct{ offered, passed uint64 }

// Warning names the interfaces from which another firewall lets nothing reach the device. It is empty if there are none.
func (g *Guard) Warning() string {
	g.refusals.mu.Lock()
	defer g.refusals.mu.Unlock()
	offered := counted(firewall, offeredChain) // first, so that a packet on its way is not taken for a refused one
	passed := counted(firewall, passedChain)
	var refused []string
	latest := map[string]counts{}
	for _, name := range slices.Sorted(maps.Keys(offered)) {
		last, now := g.refusals.last[name], counts{offered[name], passed[name]}
		if now.passed != last.passed || now.offered < last.offered { // the second, if the table has been made anew
			last = now
		}
		latest[name] = last
		if now.offered > 0 && now.passed == 0 || now.offered >= last.offered+refusedInARow {
			refused = append(refused, name)
		}
	}
	g.refusals.last = latest
	if len(refused) == 0 {
		return ""
	}
	return fmt.Sprintf("this machine's firewall does not forward from %s to %s, so hosts there are offline; allow that, as by adding %[2]s to its WAN zone",
		strings.Join(refused, " or "), Device)
}

// counted returns how many packets each rule of a chain has seen, by its comment.
func counted(table *nftables.Table, chain string) map[string]uint64 {
	packets := map[string]uint64{}
	rules, _ := new(nftables.Conn).GetRules(table, &nftables.Chain{Name: chain}) // a table that is gone has seen none
	for _, r := range rules {
		for _, e := range r.Exprs {
			if c, ok := e.(*expr.Counter); ok {
				packets[commentOf(r)] += c.Packets
			}
		}
	}
	return packets
}
