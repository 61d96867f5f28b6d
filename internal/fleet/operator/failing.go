package operator

import (
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// Failing names those of relays that are of no use to most clients, each with the reason.
func (s Survey) Failing(relays []fleet.Relay) (failing []string) {
	for _, r := range s.Relays {
		switch {
		case !slices.ContainsFunc(relays, func(wanted fleet.Relay) bool { return wanted.ID == r.ID }):
		case r.Health == HealthDown:
			failing = append(failing, r.Name+" is down")
		case r.Looks == LooksBurned || r.Looks == LooksFrozen:
			failing = append(failing, fmt.Sprintf("%s looks %s", r.Name, r.Looks))
		}
	}
	return failing
}
