package exit

import (
	"bytes"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

func (x *Exit) dnsKeys() *dnsadvice.Keys {
	keys := &x.advisor.dnsKeys
	if keys.Load() == nil {
		keys.Store(dnsadvice.NewKeys(x.node.RosterKey))
	}
	return keys.Load()
}

// notePass lets the client ask for advice by DNS. A hop gets none, since it must learn of no relay but its gates.
func (s *live) notePass(now session.Time) {
	zone := s.exit.env.Fleet.DNSZone()
	if zone == nil || !s.told.wantsRelays || s.told.revoked || s.account.IsHop() {
		return
	}
	if pass := s.exit.dnsKeys().Pass(zone, s.account); !bytes.Equal(pass, s.told.pass) {
		s.told.pass = pass
		s.core.SetNote(now, join.NoteDNSPass, pass)
	}
}

// answerQuestion returns the sealed answer to a question that came by DNS, or nil.
func (x *Exit) answerQuestion(question []byte) []byte {
	if !x.env.Fleet.Ready() { // it may have missed a revocation
		return nil
	}
	return x.dnsKeys().Answer(question, x.env.Fleet.Pools(), func(a fleet.Account, n advice.Network) dnsadvice.Answer {
		if _, barred := x.standing(x.env.Fleet.Terms(a)).Barred(time.Now()); barred {
			return dnsadvice.Answer{}
		}
		return x.adviseInOutage(x.env.Fleet.Relays(a).Ranked, n)
	})
}

// AnswerQuestion takes what a name server passes on, and returns the sealed answer or nil.
func (h Hosted) AnswerQuestion(question []byte) []byte { return h.x.answerQuestion(question) }
