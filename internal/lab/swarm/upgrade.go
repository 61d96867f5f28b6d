package swarm

import (
	"context"
	"time"
)

// Upgrade is of every node in turn, and then of every node again, while the first
// processes still have work. The history is not told, so it excuses nothing.
const (
	Upgrade  StepKind = "upgrade every node in turn, twice"
	Upgraded Fate     = "upgraded"
)

const upgradeRounds = 2

func (p *Plan) upgrade(at time.Duration) []Step { return []Step{p.watched(Upgrade, at)} }

// upgrade spreads this machine's upgrades over the first two thirds of a step.
func (m *Machine) upgrade(ctx context.Context, s Step) error {
	nodes := append(append([]Node(nil), m.plan.exits()...), m.plan.relays()...)
	turns := upgradeRounds * len(nodes)
	for turn := range turns {
		n := nodes[turn%len(nodes)]
		if !m.has(n) || !m.clock.sleepUntil(ctx, s.At+s.For*2/3*time.Duration(turn)/time.Duration(turns)) {
			continue
		}
		m.mu.Lock()
		p := m.processes[n.Name]
		m.mu.Unlock()
		if err := p.Upgrade(ctx, m.Binary, "--state", stateDir(m.Dir, n.Name)); err != nil {
			return err
		}
	}
	return nil
}
