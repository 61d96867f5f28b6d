package pilot_test

import (
	"testing"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session/budget"
)

func TestADialIsDatedByTheNewestRecord(t *testing.T) {
	invite := *newWorld(t, "clean", 1).Invite
	invite.Relays = append(invite.Relays[:0:0], invite.Relays...)
	invite.Relays[3].Revision = 1 << 62
	p := pilot.New(0, pilot.Config{Invite: &invite, Pool: budget.NewPool(32 << 20)})
	for now := pilot.Time(0); now < 5*second; now += second / 10 {
		p.HandleTimeout(now)
		for out, ok := p.PollOutput(now); ok; out, ok = p.PollOutput(now) {
			if out.Kind == pilot.Dial {
				if out.Target.Dated != 1<<62 {
					t.Errorf("it is dated %d", out.Target.Dated)
				}
				return
			}
		}
	}
	t.Error("it did not dial")
}
