package check

import (
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// checkDials goes by the middlebox's count alone, not by the client's word, and
// every flow counts. An excess is the client's if the flow that makes it is one
// that the client chose to open. If it is an old flow that a NAT gave a new
// address, or a dial in the second after one, no client could have seen it
// coming. That is still a violation, but of a clause of its own, so that it
// cannot hide the others.
func (c *client) checkDials(j *judge) {
	type key struct{ proto, src, dst string }
	var all, own []record
	moved := map[key]time.Time{}
	for _, r := range c.flows {
		k := key{r.Flow.Proto, r.Flow.Src, r.Flow.Dst}
		if r.Flow.What == history.FlowClose && r.Flow.Cause == "rebind" {
			moved[k] = r.Time
		}
		if r.Flow.What != history.FlowOpen {
			continue
		}
		all = append(all, r)
		// Later than that, the client knew that the flow might be forgotten. A TCP
		// flow comes back only as the repeated SYN of a dial that was under way.
		unseen := r.Time.Sub(moved[k]) < natMemory
		if delete(moved, k); unseen {
			j.count(p5Rebound, 1)
			checkWindow(j, p5Rebound, all)
			checkGap(j, p5Rebound, all)
			continue
		}
		own = append(own, r)
		checkWindow(j, p5Six, all)
		if checkGap(j, p5Apart, own) && len(all) > len(own) {
			checkGap(j, p5Rebound, all)
		}
	}
}

// checkGap reports whether the last of some flows came long enough after the one before.
func checkGap(j *judge, clause string, flows []record) bool {
	n := len(flows)
	if n < 2 {
		return true
	}
	j.count(clause, 1)
	gap := flows[n-1].Time.Sub(flows[n-2].Time)
	if gap < dialGap {
		j.fail(clause, flows[n-2:], "two new connections were %v apart", gap)
	}
	return gap >= dialGap
}

// checkWindow judges whether the last of some flows was one too many.
func checkWindow(j *judge, clause string, flows []record) {
	n := len(flows)
	if n <= dialLimit {
		return
	}
	j.count(clause, 1)
	seven := flows[n-dialLimit-1:]
	if took := flows[n-1].Time.Sub(seven[0].Time); took < dialWindow {
		j.fail(clause, seven, "%d new connections in %v", len(seven), took)
	}
}
