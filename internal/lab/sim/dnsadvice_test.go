package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/fleet"
)

// queriesIn plays a story, and counts the client's queries by DNS.
func queriesIn(t *testing.T, network string, seed uint64, play func(*trial)) (queries int) {
	score := must(Row{network: network, play: func(r *trial) {
		r.onEvent = func(e report.Event) {
			if e.Name == report.Dial && e.Kind == "advice" {
				queries++
			}
		}
		play(r)
	}}.Try(seed, false, Options{}))
	for _, err := range score.Broken {
		t.Errorf("seed %d: %v", seed, err)
	}
	return queries
}

func TestOneQueryFindsTheRelaysThatNeighboursStillReach(t *testing.T) {
	t.Parallel()
	asked := 0
	for seed := range uint64(3) {
		var blockedAt, askedAt, resumedAt time.Duration
		queries := queriesIn(t, "clean", seed+1, inCrowd(withZone(browse(settled, 10*second, func(r *trial) {
			count := r.onEvent
			r.onEvent = func(e report.Event) {
				if count(e); e.Kind == "advice" {
					askedAt = r.Now
				} else if e.Name == report.SessionResumed {
					resumedAt = r.Now
				}
			}
			blockedAt = r.Now
			burnInUse(10)(r)
		}))))
		first := resumedAt
		if queries > 0 {
			first = askedAt
		}
		// That is 3 s to notice the block, and one dial over TCP.
		if took := first - blockedAt; took < 0 || took > 5500*time.Millisecond {
			t.Errorf("seed %d: it asked or resumed %v after the block", seed+1, took)
		}
		// That is time for one dial.
		if took := resumedAt - askedAt; queries > 1 || queries == 1 && (took < 0 || took > 2*second) {
			t.Errorf("seed %d: %d queries, and the session resumed %v after the last", seed+1, queries, took)
		}
		asked += queries
	}
	if asked == 0 {
		t.Error("every first dial was lucky, so nothing was tested")
	}
}

func TestAClientAsksOnlyInAnOutageAndSeldom(t *testing.T) {
	t.Parallel()
	blackout := func(r *trial) { r.client.censor("blackout", "", 200*second) }
	for name, c := range map[string]struct {
		fault func(*trial)
		lasts time.Duration
		want  int
	}{
		"no fault":           {func(*trial) {}, minute, 0},
		"one relay":          {burnOne, minute, 0},
		"the relays in use":  {burnInUse(0), minute, 0}, // the first dial gets through
		"a blackout":         {blackout, 200 * second, 2},
		"UDP":                {inject("set block-udp=true"), minute, 1},
		"UDP, and the zone":  {func(r *trial) { r.resolverDown = true; inject("set block-udp=true")(r) }, minute, 1},
		"a zone is recalled": {func(r *trial) { r.restartBlocked() }, 20 * second, 1},
		"it is withdrawn": {func(r *trial) {
			r.zone = r.signer.SignDNSZone(fleet.DNSZone{Serial: 2})
			r.publish()
			r.Run(2 * second)
			blackout(r)
		}, 200 * second, 0},
	} {
		if got := queriesIn(t, "clean", 1, withZone(browse(settled, c.lasts, c.fault))); got != c.want {
			t.Errorf("%s: %d queries, want %d", name, got, c.want)
		}
	}
}

func (t *trial) restartBlocked() {
	t.client.censor("blackout", "", 15*second)
	t.kill(second, false)
}

func TestAnAccountThatHasEndedGetsAnEmptyAnswer(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*trial){
		"revoked": func(r *trial) { r.revoked = append(r.revoked, r.account) },
		"expired": func(r *trial) { r.expires = time.Unix(1, 0) },
	} {
		queriesIn(t, "clean", 1, withZone(func(r *trial) {
			r.warm(early)
			ask := func() dnsadvice.Answer {
				q := must(must(dnsadvice.ParsePass(r.signer.Public(), r.memory.Pass)).Ask(advice.NetworkOf(r.working)))
				sealed, _ := dnsadvice.QuestionIn(q.Name, zoneName)
				return must(q.Open(dnsadvice.TextOf(r.askAnExit(sealed))))
			}
			before := ask()
			end(r)
			if after := ask(); len(before.Advice) != fleet.RelaysPerAccount || len(after.Advice) > 0 {
				t.Errorf("%s: %d relays were rated before, and %d after", name, len(before.Advice), len(after.Advice))
			}
			r.cutShort(r.run)
		}))
	}
}

func TestAClientWhoseSYNsAreAnsweredInVainAsksTheFleet(t *testing.T) {
	t.Parallel()
	queries := queriesIn(t, "clean,block-udp=true", 1, inCrowd(withZone(browse(settled, 30*second, func(r *trial) {
		r.quirks.Proxied = true
		burnInUse(11)(r)
	}))))
	if queries == 0 {
		t.Error("it never asked")
	}
}
