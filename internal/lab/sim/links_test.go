package sim

import (
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/middlebox"
)

func TestEveryDrawnLinkIsANetwork(t *testing.T) {
	for seed := range uint64(1000) {
		policy, err := middlebox.Parse(DrawLink(seed))
		if err != nil || policy.Rate[middlebox.Up] == 0 {
			t.Fatalf("%s: %v", DrawLink(seed), err)
		}
	}
}

func TestLinksAreRankedByTheirShortfall(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	trials := must(TryLinks(t.Context(), 1, 3, 1))
	var report strings.Builder
	testkit.Check(t, trials.Print(&report, 1))
	worst, best := trials[0], trials[2]
	if best.Shortfall() < 1 || worst.Shortfall() < best.Shortfall() || !strings.Contains(report.String(), worst.Network) {
		t.Errorf("%+v were reported as\n%s", trials, &report)
	}
}
