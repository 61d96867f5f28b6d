//go:build unix

package accounts

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestTheAPIOnTheOperatorsFolder(t *testing.T) {
	r := newRig(t)
	r.serve(r.bed.Net)
	ada := r.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 1 << 30, "note": `'); DROP TABLE names; --`, "proxies": shop.Fields{"vless": nil}})
	r.operate("user add --name bob")
	if got := r.ok("GET /api/user/ada", nil); *got.DataLimit != 1<<30 || got.Note != ada.Note || got.Expire != nil || !strings.Contains(r.operate("user list"), ada.ID) {
		t.Errorf("read back: %+v", got)
	}
	for query, want := range map[string]string{"": "ada", "?offset=1&limit=1": "bob", "?sort=-created_at": "bob", "?search=drop": "ada", "?username=bob&username=x": "bob", "?status=active": "ada"} {
		if users := r.ok("GET /api/users"+query, nil).Users; len(users) == 0 || users[0].Username != want || len(users[0].Links) != 1 {
			t.Errorf("the list %q: %+v", query, users)
		}
	}

	r.expect(409, "POST /api/user", shop.Fields{"username": "bob"})
	r.expect(404, "PUT /api/user/nobody%00", shop.Fields{})
	r.expect(413, "PUT /api/user/ada", shop.Fields{"note": strings.Repeat("x", 70_000)})
	for _, bad := range []shop.Fields{{"expire": -1}, {"expire": "soon"}, {"status": "on_hold"}, {"data_limit_reset_strategy": "day"}, {"devices": 99}, {"pool": "none"}} {
		bad["username"], bad["data_limit"] = "eve", 1
		r.expect(422, "POST /api/user", bad)
		r.expect(422, "PUT /api/user/ada", bad)
	}
	r.expect(422, "POST /api/user", shop.Fields{"username": "=1+1"})
	r.expect(404, "GET /api/user/eve", nil)

	try := func(key, method, path string, body shop.Fields) shop.Reply {
		return testkit.Must(r.Try(r.ctx, key, method, "/api/user/ada"+path, body))
	}
	for range 2 {
		if got := try("payment", "POST", "/extend", shop.Fields{"bytes": 5}); got.Code != 200 || *got.DataLimit != 1<<30+5 {
			t.Errorf("a top-up, or its repeat: %+v", got)
		}
	}
	if reused, keyless := try("payment", "POST", "/extend", shop.Fields{"bytes": 6}), try("", "POST", "/extend", shop.Fields{"bytes": 6}); reused.Code != 422 || keyless.Code != 422 {
		t.Errorf("a key that is used again got %d, and none got %d", reused.Code, keyless.Code)
	}
	newLink := func() string {
		return testkit.Must(r.Try(r.ctx, "leak", "POST", "/api/user/bob/revoke_sub", nil)).Links[0]
	}
	if first := newLink(); first == "" || newLink() != first {
		t.Error("a repeat was carried out on an account that a command issued")
	}
	both := shop.Fields{"seconds": 60, "bytes": 5}
	r.expect(422, "POST /api/user/ada/extend", both) // since it has no expiry
	r.ok("PUT /api/user/ada", shop.Fields{"expire": 4e9})
	try("renewal", "POST", "/extend", both)
	if got := try("renewal", "POST", "/extend", both); *got.Expire != 4e9+60 || *got.DataLimit != 1<<30+10 {
		t.Errorf("after a renewal and its repeat: until %d, with %d bytes", *got.Expire, *got.DataLimit)
	}
	if got := try("payment", "POST", "/extend", both); got.Code != 422 || *r.ok("GET /api/user/ada", nil).Expire != 4e9+60 {
		t.Errorf("a renewal under a used key got %d, or added its time", got.Code)
	}
	links := map[string]bool{ada.Links[0]: true}
	for _, key := range []string{"", "", "another leak"} {
		link := try(key, "POST", "/revoke_sub", nil).Links[0]
		if link == "" || links[link] {
			t.Errorf("a request with the key %q did not replace the link", key)
		}
		links[link] = true
	}
	if got := r.ok("PUT /api/user/ada", shop.Fields{"data_limit": 0.1 * (1 << 30), "expire": 4e9 + 0.5}); *got.DataLimit != 1<<30/10 || *got.Expire != 4e9 {
		t.Errorf("after amounts with fractions: %+v", got)
	}
	r.expect(404, "GET /api/nodes", nil) // in JSON
	try("leaving", "DELETE", "", nil)
	heir := r.ok("POST /api/user", shop.Fields{"username": "ada"})
	if again := try("leaving", "DELETE", "", nil); again.Code != 200 || r.ok("GET /api/user/ada", nil).ID != heir.ID {
		t.Errorf("a late repeat of a deletion: %+v", again)
	}

	r.operate("accounts admin revoke --name bot")
	r.await("the token to be refused", func() bool { return try("", "GET", "", nil).Code == 401 })
}

func TestAnAdminsRateIsLimited(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.bed.Net, "--rate", "1")
	r.ok("GET /health", nil)
	r.await("a refusal", func() bool { return testkit.Must(r.Try(r.ctx, "", "GET", "/api/admin", nil)).Code == 429 })
}

func TestAKeyEndsAndItsCustomersStay(t *testing.T) {
	testkit.Slow(t)
	for how, life := range map[string]string{"revoked": "90d", "expired": "40s"} {
		t.Run(how, func(t *testing.T) {
			if how == "expired" {
				testkit.Long(t)
			}
			r := newRig(t)
			r.serve(r.newKey("old", life))
			link := r.ok("POST /api/user", shop.Fields{"username": "ada"}).Links[0]
			if how == "revoked" {
				r.operate("accounts key revoke --name old")
			}
			r.await("the exits to refuse the key", func() bool {
				reply, err := r.Try(r.ctx, "", "GET", "/api/user/ada", nil)
				return err == nil && reply.Code == 503 && strings.Contains(reply.Detail, how)
			})
			if reply, _ := r.Try(r.ctx, "", "POST", "/api/user", shop.Fields{"username": "late"}); reply.Code == 200 {
				t.Error("the key still issues accounts")
			}
			for _, exit := range r.bed.Exits { // each must take the customer from its peers again
				exit.Kill()
				testkit.Check(t, errors.Join(exit.Wipe(), exit.Start(), exit.Ready(r.ctx)))
			}
			r.connect(link).works()
			r.URLs = nil
			r.serve(r.newKey("new", "90d"))
			r.expect(404, "GET /api/user/late", nil)
			if again := r.ok("PUT /api/user/ada", shop.Fields{"devices": 3}).Links[0]; again != link {
				t.Error("the next key gives another link")
			}
		})
	}
}

// LARCHWAY_MARZBAN_SDK names a folder in which "npm install marzban-sdk" has been run.
func TestMarzbansPublishedClient(t *testing.T) {
	bedtest.Need(t, "node")
	folder := os.Getenv("LARCHWAY_MARZBAN_SDK")
	if folder == "" {
		t.Skip("LARCHWAY_MARZBAN_SDK does not say where marzban-sdk is installed")
	}
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.ok("GET /health", nil)
	node := exec.CommandContext(r.ctx, "node", "testdata/bot.cjs")
	node.Env = append(os.Environ(), "NODE_PATH="+folder+"/node_modules", "URL="+r.URLs[0], "TOKEN="+r.Token, "no_proxy=*")
	if out, err := node.CombinedOutput(); err != nil || !strings.Contains(string(out), "sold") {
		t.Errorf("%v\n%s", err, out)
	}
}
