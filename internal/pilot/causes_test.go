package pilot_test

import (
	"fmt"
	"strings"
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
)

func TestAResetSaysRevokedOnlyIfTheAccountHasEnded(t *testing.T) {
	for want, refusal := range map[string]join.Welcome{
		"turned_away": {Verdict: join.Refused, Reason: "the account is in use on other devices"},
		"revoked":     {Verdict: join.Refused, Lapsed: true, Reason: "the account is suspended"},
	} {
		w := newWorld(t, "clean", 1)
		for _, x := range w.Exits {
			x.Answer(&refusal)
		}
		f := w.fetch(1000)
		if w.until(5*second, "refusal", f.done); f.reason() != want {
			t.Errorf("when %s, the reason is %s", refusal.Reason, f.reason())
		}
	}
}

func TestTheStatusDoesNotBlameTheNetworkForBurnedRelays(t *testing.T) {
	overTCP := 0
	for seed := range uint64(10) {
		w := newWorld(t, "clean", seed)
		for _, r := range w.Invite.Relays[:1+seed] {
			w.fault(fmt.Sprint("burn relay=", r.Addr))
		}
		w.until(300*second, "a session", func() bool { return w.status().State == report.Connected })
		w.fetch(endless)
		detail := ""
		for i := 0; i < 90 && !strings.Contains(detail, "UDP"); i++ {
			detail = w.status().Detail
			w.Run(second)
		}
		if !strings.Contains(detail, "UDP") {
			continue
		}
		if overTCP++; !strings.Contains(detail, "relays") {
			t.Errorf("with seed %d, UDP passes and the status says %q", seed, detail)
		}
	}
	if overTCP == 0 {
		t.Error("no client gave up on UDP")
	}
}
