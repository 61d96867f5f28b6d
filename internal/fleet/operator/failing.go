package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
)

// SettledSurvey is Survey, repeated while some relay is unknown and some exit has not run for long enough to have heard it.
func (o *Operator) SettledSurvey(ctx context.Context) Survey {
	young := func(e ExitState) bool {
		return e.answered() && time.Duration(e.UptimeSeconds)*time.Second < relaySilence
	}
	for end := time.Now().Add(relaySilence); ; {
		late, s := time.Now().After(end), o.Survey(ctx)
		if late || len(s.Unknown()) == 0 || !slices.ContainsFunc(s.Exits, young) || !ctxtime.Sleep(ctx, time.Second/2) {
			return s
		}
	}
}

// NumRelays counts those that are not retired.
func (o *Operator) NumRelays() int { return len(o.nodes) - len(o.exits) }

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
