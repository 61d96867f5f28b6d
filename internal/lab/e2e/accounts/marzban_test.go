//go:build unix

package accounts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
)

func (r *rig) expectList(query, want string) {
	r.Helper()
	var names []string
	for _, u := range r.ok("GET /api/users?"+query, nil).Users {
		names = append(names, u.Username)
	}
	if got := strings.Join(names, " "); got != want {
		r.Errorf("the list %q has %q, want %q", query, got, want)
	}
}

// answer is for a call whose answer is no account.
func (r *rig) answer(method, path string) string {
	request := testkit.Must(http.NewRequestWithContext(r.ctx, method, r.URLs[0]+path, nil))
	request.Header.Set("Authorization", "Bearer "+r.Token)
	response := testkit.Must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	var body json.RawMessage
	testkit.Check(r, json.NewDecoder(response.Body).Decode(&body))
	return string(body)
}

func TestListsObeyEveryParameter(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	bot, south := r.Token, r.operate("accounts admin add --name south")
	r.serve(r.bed.Net)
	now := time.Now().Unix()
	r.ok("POST /api/user", shop.Fields{"username": "cy", "expire": fmt.Sprint(now - 60), "data_limit": 5})
	r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": now - 40*86400, "data_limit": 5})
	r.Token = south
	link := r.ok("POST /api/user", shop.Fields{"username": "Bob"}).Links[0]
	r.Token = bot
	r.expect(422, "POST /api/user", shop.Fields{"username": "eve", "auto_delete_in_days": 3})
	r.expect(422, "GET /api/users?search=50%", nil)
	if at := r.ok("GET /api/user/Bob", nil).OnlineAt; at != nil {
		t.Errorf("before any use it was online at %v", at)
	}
	r.connect(link).works()
	r.ok("DELETE /api/user/u1", nil) // which the testbed has issued for the client
	r.await("its use to be counted", func() bool {
		r.operate("user usage") // which has the exits hand over their last counts
		bob := r.ok("GET /api/user/Bob", nil)
		return *bob.UsedTraffic > 0 && bob.OnlineAt != nil
	})
	for query, want := range map[string]string{
		"admin=bot": "cy ada", "admin=south": "Bob", "admin=south&admin=bot": "cy ada Bob", "admin=": "", "admin=west": "",
		"sort=username": "ada Bob cy", "sort=-data_limit,expire": "ada cy Bob", "sort=-used_traffic&limit=1": "Bob",
		"username=bob&username=BOB": "Bob", "status=active&status=expired": "cy ada",
	} {
		r.expectList(query, want)
	}
	r.expect(404, "PUT /api/user/ada/set-owner?admin_username=west", nil)
	r.ok("PUT /api/user/ada/set-owner?admin_username=south", nil)
	r.expectList("admin=south", "ada Bob")
	for _, c := range []struct{ method, path, want string }{
		{"GET", "/api/admins?username=sou", `[{"username":"south"`},
		{"GET", "/api/user/cy/usage", `"used_traffic":0`},
		{"GET", "/api/users/expired?expired_after=2001-01-01", `["cy","ada"]`},
		{"DELETE", "/api/users/expired", `["cy"]`},
		{"DELETE", "/api/users/expired", "No expired users"},
	} {
		if got := r.answer(c.method, c.path); !strings.Contains(got, c.want) {
			t.Errorf("%v: %s", c, got)
		}
	}
	r.expectList("", "ada Bob")
}

func TestANameIsOneInAnyCaseAndTwinsStayApart(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.operate("user add --name Twin")
	r.operate("user add --name twin")
	r.serve(r.newKey("shop", "90d"))
	ada := r.ok("POST /api/user", shop.Fields{"username": "Ada"})
	r.expect(409, "POST /api/user", shop.Fields{"username": "ada"})
	if got := r.ok("PUT /api/user/aDA", shop.Fields{"devices": 2}); got.ID != ada.ID {
		t.Errorf("the change went to %+v", got)
	}
	leave := func() {
		if reply := testkit.Must(r.Try(r.ctx, "leaving", "DELETE", "/api/user/Ada", nil)); reply.Code != 200 {
			t.Errorf("a deletion, or its repeat: %+v", reply)
		}
	}
	leave()
	heir := r.ok("POST /api/user", shop.Fields{"username": "ada"})
	leave()
	if got := r.ok("GET /api/user/Ada", nil); got.ID != heir.ID {
		t.Errorf("the name leads to %+v", got)
	}

	r.expect(409, "DELETE /api/user/TWIN", nil)
	r.ok("DELETE /api/user/twin", nil)
	r.expect(404, "DELETE /api/user/twin", nil)
	r.expectList("", "Twin ada")
}
