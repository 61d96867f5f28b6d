//go:build unix

package accounts

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
	"larchway.example/larchway/internal/lab/testbed"
)

// halves are two instances with a database each, and two exits. Only one exit and one instance run at a time,
// so neither instance hears of the other's changes. The second instance has started last.
type halves struct {
	*rig
	instances [2]*instance
	bots      [2]*rig
}

func newHalves(t *testing.T, prepare func(*rig)) *halves {
	h := &halves{rig: newRig(t)}
	h.bed.Exits[2].Kill()
	h.operate("node retire --name", h.bed.Exits[2].Name)
	for i, name := range []string{"one", "other"} {
		h.operate("node set --start-alone --name", h.bed.Exits[i].Name, "--out", h.bed.Exits[i].File)
		h.instances[i] = h.serve(h.newKey(name, "90d"))
		h.bots[i] = &rig{T: t, ctx: h.ctx, bed: h.bed, Client: &shop.Client{URLs: h.URLs[i : i+1], Token: h.Token}}
		h.bots[i].ok("GET /health", nil)
	}
	prepare(h.bots[1])
	h.bots[0].ok("GET /api/users", nil)
	h.bed.Relays[0].Kill() // which would carry changes across
	return h
}

// at runs f while only one half runs.
func (h *halves) at(side int, f func(*rig)) {
	testkit.Check(h, h.instances[1-side].Signal(syscall.SIGSTOP))
	h.bed.Exits[1-side].Kill()
	if side == 1 {
		h.startExit(h.bed.Exits[1])
		testkit.Check(h, h.instances[1].Signal(syscall.SIGCONT))
	}
	f(h.bots[side])
}

// meet follows at for both sides.
func (h *halves) meet() {
	h.startExit(h.bed.Exits[0])
	testkit.Check(h, h.instances[0].Signal(syscall.SIGCONT))
	for _, bot := range h.bots {
		bot.await("both exits to answer", func() bool { return !bot.ok("GET /api/user/ada", nil).AtLeast })
	}
}

func (r *rig) startExit(e *testbed.Node) { testkit.Check(r, errors.Join(e.Start(), e.Ready(r.ctx))) }

func sellAda(r *rig) { r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": 4e9}) }

// keyed makes a request under a key until it has an answer.
func (r *rig) keyed(key, request string, body shop.Fields) (reply shop.Reply) {
	method, path, _ := strings.Cut(request, " ")
	r.await("an answer", func() bool {
		var err error
		reply, err = r.Try(r.ctx, key, method, path, body)
		return err == nil && reply.Code != 503
	})
	return reply
}

func TestOnlyOneHalfGivesOutNamesAndNeitherForgetsAKey(t *testing.T) {
	testkit.Long(t)
	h := newHalves(t, sellAda)
	disable := func(r *rig) shop.Reply {
		return r.keyed("unpaid", "PUT /api/user/ada", shop.Fields{"status": "disabled"})
	}
	h.at(0, func(r *rig) {
		disable(r)
		if status := r.once("POST", "/api/user", `{"username":"bo"}`); status != 503 {
			t.Error("the half with no vote answered a sale with", status)
		}
	})
	h.at(1, func(r *rig) {
		r.keyed("paid", "PUT /api/user/ada", shop.Fields{"status": "active"})
		r.ok("POST /api/user", shop.Fields{"username": "bo"})
	})
	h.meet()
	for _, bot := range h.bots {
		if status := disable(bot).Status; status != "active" {
			t.Error("a repeat has made the account", status)
		}
		bot.expect(409, "POST /api/user", shop.Fields{"username": "bo"})
	}
	h.bots[0].ok("POST /api/user", shop.Fields{"username": "cy"})
}

func TestARepeatAtTheOtherHalfUndoesNoLaterChange(t *testing.T) {
	testkit.KnownIssue(t, "a repeat has made the account", "a request that is repeated at the other half of the exits is carried out again")
	testkit.Long(t)
	h := newHalves(t, sellAda)
	disable := func(r *rig) { r.keyed("unpaid", "PUT /api/user/ada", shop.Fields{"status": "disabled"}) }
	h.at(0, func(r *rig) {
		disable(r)
		r.keyed("paid", "PUT /api/user/ada", shop.Fields{"status": "active"})
	})
	h.at(1, disable)
	h.meet()
	if status := h.bots[0].ok("GET /api/user/ada", nil).Status; status != "active" {
		t.Error("a repeat has made the account", status)
	}
}

func TestTheOnlyDatabaseSellsWhicheverExitIsDown(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.bed.Exits[2].Kill()
	r.operate("node retire --name", r.bed.Exits[2].Name)
	r.serve(r.newKey("shop", "90d"))
	r.ok("GET /health", nil)
	r.bed.Exits[0].Kill()
	sellAda(r)
}

func TestTheServiceRefillsExitsThatHaveAllLostTheirDisks(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.operate("user add --name cheat")
	r.bed.Relays[0].Kill() // which would carry the changes too
	sellAda(r)
	r.ok("DELETE /api/user/cheat", nil)
	for _, e := range r.bed.Exits {
		e.Kill()
		testkit.Check(t, e.Wipe())
	}
	for _, e := range r.bed.Exits {
		testkit.Check(t, e.Start())
	}
	r.await("the exits to have the sale and the revocation", func() bool {
		list := r.operate("user list")
		return strings.Contains(list, "ada") && strings.Contains(list, "revoked")
	})
}

func TestAPurgeRevokesNobodyWhomTheOtherHalfHasRenewed(t *testing.T) {
	testkit.Long(t)
	h := newHalves(t, func(r *rig) { r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": time.Now().Unix() - 60}) })
	h.at(0, func(r *rig) { r.ok("POST /api/user/ada/extend", shop.Fields{"seconds": 86400}) })
	h.at(1, func(r *rig) {
		r.ok("GET /api/user/ada", nil)
		if status := r.once("DELETE", "/api/users/expired", ""); status != 503 {
			t.Fatal("the purge got", status)
		}
	})
	h.meet()
	h.bots[1].expect(404, "DELETE /api/users/expired", nil)
}
