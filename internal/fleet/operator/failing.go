package operator

import (
	"fmt"

	"larchway.example/larchway/internal/fleet"
)

// Failing names the relays that are of no use to most clients, each with the reason.
func (s Survey) Failing() map[fleet.NodeID]string {
	failing := map[fleet.NodeID]string{}
	for _, r := range s.Relays {
		switch {
		case r.Health == HealthDown || r.Health == HealthCutOff || r.Health == HealthBehind:
			failing[r.ID] = r.Name + " is " + r.Health
		case r.Looks == LooksBurned || r.Looks == LooksFrozen:
			failing[r.ID] = fmt.Sprintf("%s looks %s", r.Name, r.Looks)
		}
	}
	return failing
}

// Unknown has the relays that no exit has heard, though they may be running.
func (s Survey) Unknown() map[fleet.NodeID]bool {
	unknown := map[fleet.NodeID]bool{}
	for _, r := range s.Relays {
		if r.Health == HealthUnknown {
			unknown[r.ID] = true
		}
	}
	return unknown
}
