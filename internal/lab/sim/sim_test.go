package sim

import (
	"fmt"
	"testing"
)

func run(t *testing.T, scenario string, seed uint64, o Options) Result {
	t.Helper()
	r, err := Run(must(Find(scenario)), seed, o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestASeedRepeatsExactly(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for seed := range uint64(6) {
		a, b := run(t, "chaos", seed, Options{}), run(t, "chaos", seed, Options{})
		if a.Digest != b.Digest || fmt.Sprint(a.Events, a.Broken) != fmt.Sprint(b.Events, b.Broken) {
			t.Errorf("seed %d went two ways: %d packets, then %d", seed, a.Packets, b.Packets)
		}
		if seen[a.Digest] {
			t.Errorf("seed %d went the same way as another", seed)
		}
		seen[a.Digest] = true
	}
}
