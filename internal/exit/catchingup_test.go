package exit

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
)

type laggingFleet struct {
	Fleet
	ready bool
}

func (f *laggingFleet) Ready() bool { return f.ready }

func (f *laggingFleet) Terms(a fleet.Account) fleet.Account {
	a.Expires = time.Now().Add(-time.Hour)
	return a
}

func TestAnExitThatMayLackARenewalCallsNoAccountExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	env := r.exits[0].env
	lagging := &laggingFleet{Fleet: env.Fleet}
	env.Fleet = lagging
	x := newExit(r.exits[0].cfg, env, 1)
	x.loop = r.exits[0].loop
	h := startHello(r.account(fleet.Account{}))
	for _, lagging.ready = range []bool{false, true} {
		for _, h.Intent = range []join.Intent{join.Start, join.Resume, join.Takeover} {
			if w, _ := x.judge(&join.Request{Hello: h}); (w.Verdict == join.Refused) != lagging.ready {
				t.Errorf("ready %v, intent %v: %v %q", lagging.ready, h.Intent, w.Verdict, w.Reason)
			}
		}
	}
}
