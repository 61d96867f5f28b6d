package operator

import "larchway.example/larchway/internal/fleet"

// Health is that of each node in a survey.
type Health map[fleet.NodeID]string

// Health returns it.
func (s Survey) Health() Health {
	health := Health{}
	for _, e := range s.Exits {
		health[e.ID] = e.Health
	}
	for _, r := range s.Relays {
		health[r.ID] = r.Health
	}
	return health
}

// Runs reports whether a node has just been heard from.
func (h Health) Runs(id fleet.NodeID) bool { return NodeState{Health: h[id]}.Runs() }

// Runs reports whether the node has just been heard from, so that its Load is known.
func (n NodeState) Runs() bool {
	return n.Health != "" && n.Health != HealthDown && n.Health != HealthUnknown
}
