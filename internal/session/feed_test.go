package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
)

// An upgrade in place keeps a relay's carriers, also when it goes back.
func TestADownloadGoesOnWhenItsRelaysGoBackToAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, network := range []string{"tcp-only,loss=0", "tcp-only,loss=10%"} {
		w := testkit.Must(model.New(network, 1))
		download := w.Connect(2).Transfer(false)
		w.Run(5 * time.Second)
		w.EarlierRelays = true
		w.Run(5 * time.Second)
		before := download.Read
		w.Run(5 * time.Second)
		if got := download.Read - before; got < 1e6 || download.Stall > 4*time.Second {
			t.Errorf("%s: the download stood for %v, and later got %d bytes in 5 s", network, download.Stall, got)
		}
	}
}
