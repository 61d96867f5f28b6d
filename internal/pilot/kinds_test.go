package pilot_test

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// Where relays are being blocked, the flows that were in use are closed before the fourth dial.
func TestAnOutageTriesTCPByItsFourthDial(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newWorld(t, "clean,loss=10%,freeze=25%", seed)
		w.busy()
		w.fault("burn relay=busiest")
		w.Run(90 * second)
		from, dials := len(w.Events), w.count(report.Dial)
		w.fault("set block-udp=true")
		overTCP := func() bool {
			return slices.ContainsFunc(w.Events[from:], func(e report.Event) bool { return e.Name == report.Dial && e.Kind == "tls" })
		}
		if w.until(2*time.Minute, "tls dial", overTCP); w.count(report.Dial) > dials+4 {
			t.Errorf("seed %d: the first tls dial was number %d", seed, w.count(report.Dial)-dials)
		}
	}
}
