//go:build unix

package accounts

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/lab/shop"
)

// newRigOfTwoExits has a service, and an account ada.
func newRigOfTwoExits(t *testing.T) *rig {
	r := newRig(t)
	exits := r.bed.Exits
	exits[2].Kill()
	r.operate("node retire --name", exits[2].Name)
	r.serve(r.newKey("shop", "90d"))
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	r.ok("GET /api/user/ada", nil)
	return r
}

func TestAnExitThatHasHeardNobodyTakesRenewalsButGivesNoCount(t *testing.T) {
	testkit.Long(t)
	r := newRigOfTwoExits(t)
	exits := r.bed.Exits
	health := func(code int) func() bool {
		return func() bool {
			reply, _ := r.Try(r.ctx, "", "GET", "/health", nil)
			return reply.Code == code
		}
	}
	exits[1].Kill()
	a := testkit.Must(authority.Open(r.bed.Net))
	o := testkit.Must(operator.New(a))
	testkit.Check(t, a.Close())
	r.await("the last exit to have heard the relays", func() bool {
		return !slices.ContainsFunc(o.Survey(r.ctx).Relays, func(s operator.RelayState) bool {
			return s.Health == operator.HealthDown || s.Health == operator.HealthUnknown
		})
	})
	for _, relay := range r.bed.Relays {
		relay.Kill()
	}
	r.await("the service to be unhealthy", health(503))
	if reply, _ := r.Try(r.ctx, "", "POST", "/api/user/ada/reset", nil); reply.Code == 200 {
		t.Error("a reset is confirmed")
	}
	if reply, _ := r.Try(r.ctx, "", "PUT", "/api/user/ada", shop.Fields{"expire": time.Now().Unix() + 3600}); reply.Code != 200 || reply.UsedTraffic != nil {
		t.Errorf("a renewal gets %+v", reply)
	}
	testkit.Check(t, exits[1].Start())
	r.await("the service to be healthy", health(200))
	r.ok("POST /api/user/ada/reset", nil)
}

func TestASilentFirstExitHoldsUpOnlyTheFirstWrites(t *testing.T) {
	testkit.Long(t)
	r := newRigOfTwoExits(t)
	testkit.Check(t, r.bed.Exits[0].Pause())
	defer r.bed.Exits[0].Kill()
	var waits []time.Duration
	for i := range 15 {
		began := time.Now()
		r.ok("PUT /api/user/ada", shop.Fields{"devices": i})
		waits = append(waits, time.Since(began))
	}
	t.Log(waits)
	if slices.Sort(waits); waits[len(waits)/2] > 2*time.Second {
		t.Error("most writes wait for it")
	}
}
