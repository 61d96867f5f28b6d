//go:build unix

package accounts

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
)

func TestAnExitThatHasHeardNobodyTakesRenewalsButGivesNoCount(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	exits := r.bed.Exits
	exits[2].Kill()
	r.operate("node retire --name", exits[2].Name)
	r.serve(r.newKey("shop", "90d"))
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	r.ok("GET /api/user/ada", nil)
	health := func(code int) func() bool {
		return func() bool {
			reply, _ := r.Try(r.ctx, "", "GET", "/health", nil)
			return reply.Code == code
		}
	}
	exits[1].Kill()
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
