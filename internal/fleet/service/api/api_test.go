package api

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

func TestTheDescriptionHasEveryCall(t *testing.T) {
	var described struct{ Paths map[string]map[string]any }
	testkit.Check(t, json.Unmarshal(description, &described))
	for pattern := range new(server).routes() {
		if method, path, _ := strings.Cut(pattern, " "); described.Paths[path][strings.ToLower(method)] == nil {
			t.Error("it lacks", pattern)
		}
	}
}

func TestANameDoesNotReturnToItsFormerHolder(t *testing.T) {
	former := authority.User{Account: fleet.Account{ID: 1, Expires: time.Now().Add(-time.Hour)}}
	deleted := authority.User{Account: fleet.Account{ID: 2}, Revoked: true}
	if u, err := holder([]authority.User{former, deleted}); !errors.Is(err, errNotFound) {
		t.Errorf("the name is account %v's, %v", u.ID, err)
	}
}

func TestOldUseThatTurnsUpLateEndsNoHold(t *testing.T) {
	h := hold{Seconds: 60, Used: 5, UnseenUntil: 1000}
	for last, want := range map[sheet.Hour]bool{999: false, 1000: true} {
		if h.hasBegun(authority.User{}, usage.Holding{Sum: usage.Sum{Total: 9, Last: last}}) != want {
			t.Errorf("use in the hour %d", last)
		}
	}
}
