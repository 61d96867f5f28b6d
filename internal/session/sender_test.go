package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session"
)

// A new kind of carrier may have either trait without the other.
func TestPathsOfAnyTraitsCarryFetchesBesideADownload(t *testing.T) {
	testkit.Slow(t)
	for _, traits := range []session.Traits{session.Unordered, session.Ordered, {Resends: true}, {SelfPaced: true}} {
		w := world(t, "clean,loss=3%", 1)
		download, waits := browse(w, w.ConnectBy(traits, 3), 10*time.Second)
		t.Logf("%+v: %d bytes, a stall of %v, and fetches of up to %v", traits, download.Read, download.Stall, waits.Percentile(1))
		if download.Read == 0 || download.Stall > 5*time.Second || waits.Percentile(1) > 5*time.Second {
			t.Errorf("%+v: some stream stood still", traits)
		}
	}
}
