//go:build unix

package accounts

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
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

func TestAnExitThatHasHeardNobodyTakesResetsAndGivesABound(t *testing.T) {
	testkit.Long(t)
	r := newRigOfTwoExits(t)
	r.bed.Exits[1].Kill()
	for _, relay := range r.bed.Relays {
		relay.Kill()
	}
	for _, request := range []string{"GET /api/user/ada", "POST /api/user/ada/reset"} {
		if reply := r.ok(request, nil); !reply.AtLeast {
			t.Errorf("%s gives its count as exact: %+v", request, reply)
		}
	}
	testkit.Check(t, r.bed.Exits[1].Start())
	r.await("the count to be exact", func() bool { return !r.ok("GET /api/user/ada", nil).AtLeast })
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
