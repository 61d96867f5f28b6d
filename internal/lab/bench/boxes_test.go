package bench

import (
	"io"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// Without the box the median fetch takes 0.3 s, and VLESS's takes 0.4 s with it.
func TestFetchesAreQuickBehindABoxThatReassembles(t *testing.T) {
	testkit.Long(t)
	bedtest.NeedNamespaces(t)
	bedtest.Need(t, "nft", "setpriv")
	testkit.KnownIssue(t, `the median fetch took`, "behind a box that reassembles TCP, a loss of 3% makes fetches on tls take seconds")
	c := Config{Tunnels: []string{"built=" + bedtest.Binary(t)}, Seeds: 1, FirstSeed: 1, Duration: 10 * time.Second, Progress: io.Discard}
	c.Scenarios = testkit.Must(Select("tcp-only,loss=3%,tcp-reassemble=true"))
	trial := testkit.Must(Run(t.Context(), c)).Trials[0]
	testkit.Check(t, trial.Load.Corruption())
	const anotherClause = "), "
	onlyStalled := strings.HasPrefix(trial.Error, "broken: P4.progress") && !strings.Contains(trial.Error, anotherClause)
	if trial.Error != "" && !onlyStalled {
		t.Fatal(trial.Error)
	}
	switch fetches := trial.Load.Waits[load.Fetch]; {
	case fetches.Count == 0 || fetches.P50 > load.Wait(20*time.Second):
		t.Fatalf("the fetches are far worse than the known issue's: %+v", fetches)
	case fetches.P50 > load.Wait(600*time.Millisecond):
		t.Fatalf("the median fetch took %v", fetches.P50)
	}
}
