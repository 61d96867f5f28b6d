package exit

import (
	"sync"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

// A relay with few users on a network takes half a minute to find that it is blocked there, and says
// that it works until then. A client that asks in an outage cannot wait so long. So it is also told
// through which relays the exit has just heard its neighbours. See journal/advice-by-dns.md.

const (
	// justHeard and surveyEvery together are less than a client takes from a block to its query.
	justHeard, surveyEvery = 1500 * time.Millisecond, time.Second
)

// A liveWay is a kind of carrier from one network to one relay.
type liveWay struct {
	network advice.Network
	relay   fleet.NodeID
	kind    carrier.Kind
}

// A survey is the ways by which sessions have just been heard. It is taken only while questions come.
type survey struct {
	mu    sync.Mutex
	until session.Time
	heard map[liveWay]bool // replaced whole
}

func (x *Exit) liveWays() map[liveWay]bool {
	v := &x.advisor.survey
	v.mu.Lock()
	defer v.mu.Unlock()
	if now := x.now(); now >= v.until {
		v.until, v.heard = now+surveyEvery, map[liveWay]bool{}
		x.sessions.eachLive(func(s *live) {
			for _, path := range s.core.Paths() {
				if b := s.binding(path.ID); b != nil && now-path.LastHeard < justHeard {
					v.heard[liveWay{advice.Network(b.network.Load()), b.route.Relay, carrier.ID(b.route.Carrier).Kind()}] = true
				}
			}
		})
	}
	return v.heard
}

// adviseInOutage rates all the relays that an account may know, and says which of them have just been heard.
func (x *Exit) adviseInOutage(ranked []*fleet.Record, n advice.Network) dnsadvice.Answer {
	a, heard := dnsadvice.Answer{Advice: x.advise(ranked, n, fleet.MaxRelays)}, x.liveWays()
	for i := range a.Advice {
		for kind := range carrier.Kinds() {
			if heard[liveWay{n, ranked[i].Relay.ID, kind}] {
				a.Hear(i, kind.Transport())
			}
		}
	}
	return a
}
