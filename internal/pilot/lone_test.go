package pilot_test

import (
	"fmt"
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// Only tls lasts. A simulated handshake repeats itself in bytes and not in packets,
// so a smaller allowance stands for the 25 packets at which real clients do this.
func TestALoneClientSoonTriesTLSAtHeavyLoss(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, `had not tried tls`, "at 30% loss, where quic freezes after 25 packets and no other account has said so, a new client can spend its first minute's dials on quic")
	const runs = 60
	slow := 0
	for seed := range uint64(runs) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, "freeze-25,freeze-packets=16,allow-names=relay.example", seed)
			f := w.fetch(endless)
			if w.Run(30 * second); !w.dialled(0, func(e report.Event) bool { return e.Kind == "tls" }) {
				slow++
			}
			w.until(75*second, "working stream", func() bool { return f.got() > 200_000 })
		})
	}
	expectRare(t, slow, runs, 0.27)
	if slow > runs/10 {
		t.Errorf("%d of %d clients had not tried tls after 30 s", slow, runs)
	}
}
