//go:build unix

package accounts

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
)

// purge repeats a request until it gets another status than 503.
func (r *rig) purge(key, query string) (status int, names string) {
	r.await("an answer to the purge", func() bool {
		request := testkit.Must(http.NewRequestWithContext(r.ctx, http.MethodDelete, r.URLs[0]+"/api/users/expired"+query, nil))
		request.Header = http.Header{"Authorization": {"Bearer " + r.Token}, "Idempotency-Key": {key}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		var revoked []string
		_ = json.NewDecoder(response.Body).Decode(&revoked) // a refusal has none
		status, names = response.StatusCode, strings.Join(revoked, " ")
		return status != http.StatusServiceUnavailable
	})
	return status, names
}

func TestARepeatedPurgeRevokesNobodyAndGivesItsFirstAnswer(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	key := r.newKey("shop", "90d")
	service := r.serve(key)
	sellExpired := func(name string) {
		r.ok("POST /api/user", shop.Fields{"username": name, "expire": time.Now().Unix() - 60})
	}
	expect := func(key, query string, wantStatus int, want string) {
		t.Helper()
		if status, names := r.purge(key, query); status != wantStatus || names != want {
			t.Errorf("the purge %q got %d %q, and not %d %q", key, status, names, wantStatus, want)
		}
	}
	expect("vain", "", 404, "")
	sellExpired("ada")
	sellExpired("bob")
	expect("first", "", 200, "ada bob")
	sellExpired("cy")
	service.restartAfter(func() { testkit.Check(t, os.Remove(filepath.Join(filepath.Dir(key), "accounts.db"))) })()
	expect("vain", "", 404, "")
	expect("first", "", 200, "ada bob")
	expect("first", "?expired_after=1", 422, "")
	expect("second", "", 200, "cy")
}
