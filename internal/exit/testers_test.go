package exit

import (
	"fmt"
	"testing"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
)

// A client dials a relay over TCP if that has failed it over UDP, and is not rated for tls.
func TestOnlyAFewOfThoseWhoLostARelayAreToTryItOverTCP(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	r.addRelays(3)
	r.push(r.exits[0])
	x := r.exits[0]
	var lost fleet.Relay
	var users []*advisee
	for len(users) < 2*testerBurst {
		a := &advisee{invite: r.account(fleet.Account{})}
		x.hearRelays(a.invite.Account)
		a.player, a.relays = r.play(x, a.invite), a.invite.Relays
		if a.id.Kind() != carrier.QUIC {
			continue
		}
		users = append(users, a)
		if len(users) == 1 {
			lost = a.relays[0]
		}
		a.moveTo(1)
		a.core.SetNote(x.now(), join.NoteHaveRelays, join.Number(fleet.DigestRelays(a.relays)))
		a.core.SetNote(x.now(), join.NoteReports, advice.MarshalReports([]advice.Report{{Relay: lost.ID, At: advice.TagOf(lost.Addr), Outcome: advice.Unreachable}}))
		a.until("the report to arrive", func() bool { return a.core.NoteDelivered(join.NoteReports) })
	}

	finding := advice.Finding{Network: 1, Kinds: advice.Verdicts{carrier.QUIC: advice.Blocked}}
	for i, a := range []*advisee{users[0], users[len(users)-1]} {
		want := advice.Verdicts{carrier.QUIC: advice.Blocked, carrier.TLS: []advice.Verdict{advice.Unknown, advice.Blocked}[i]}
		a.until(fmt.Sprint("the advice ", want), func() bool {
			x.onBulletin(lost.ID, (&advice.Bulletin{At: advice.TagOf(lost.Addr), Changes: []advice.Finding{finding}}).Marshal())
			x.update((*live).followFleet)
			advised, _ := advice.Parse(a.notes[join.NoteAdvice])
			return advised.For(lost.Addr).Kinds == want
		})
	}
}
