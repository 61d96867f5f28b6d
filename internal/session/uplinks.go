package session

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/session/health"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/wire"
)

// An UplinkID names one of the networks that a client is on. The client chooses them, and a path
// is on the zero one until it says otherwise.
type UplinkID uint8

// maxUplinks bounds what a client can make its exit keep. Further ones share the last controller.
const maxUplinks = 4

// An uplink is what the paths on one of the client's networks share.
type uplink struct {
	control  *rate.Controller
	measured bool          // control has started from a real round trip
	trip     time.Duration // the mean round trip of its paths
	// throughAt is when the latest packet was sent that is known to have arrived on an Unordered path.
	// throughBefore is the same as of the peer's previous packet.
	throughAt, throughBefore Time
	audit                    audit
}

func (s *Session) uplink(id UplinkID) *uplink {
	for int(id) >= len(s.uplinks) {
		s.uplinks = append(s.uplinks, &uplink{control: rate.NewController(defaultRTT)})
	}
	return s.uplinks[id]
}

// PlacePath tells both ends which of the client's uplinks a path takes. With adds, it takes
// bulk although it is retired. An exit of an earlier release leaves it retired.
func (s *Session) PlacePath(now Time, id PathID, on UplinkID, adds bool) {
	s.now, on = now, min(on, maxUplinks-1)
	if p := s.path(id); p != nil && !p.closed && (p.uplink != on || p.adds != adds) {
		p.uplink, p.adds, p.told = on, adds, false
		s.tellUplink(p)
	}
}

func (p *path) uplinkFrame() wire.Path {
	f := wire.Path{Path: uint64(p.id), Verdict: wire.PathPlaced, Number: uint64(p.uplink)}
	if p.adds {
		f.Verdict = wire.PathAdds
	}
	return f
}

func (p *path) takeUplink(f wire.Path) {
	p.uplink, p.adds = UplinkID(min(f.Number, maxUplinks-1)), f.Verdict == wire.PathAdds
}

// uplinkOverdue reports whether p's whole uplink seems to have failed, while another could take its
// traffic. Asking its paths one after another would cost a timeout for each. An exit also follows
// a client that has turned to a backup, and so needs no timeout of its own.
func (s *Session) uplinkOverdue(p *path) bool {
	if !slices.ContainsFunc(s.paths, func(o *path) bool { return o.uplink != p.uplink && s.standing(o) != standingNone }) {
		return false
	}
	var heard, doubted Time
	for _, o := range s.paths {
		switch {
		case o.closed:
		case o.uplink == p.uplink:
			heard = max(heard, o.heardAt)
			if at := o.health.Overdue(health.Timing{Timeout: o.timeout()}); !o.Resends && at <= s.now {
				doubted = max(doubted, at)
			}
		case o.retired && !o.adds && s.config.Role == Exit:
			doubted = max(doubted, o.usedAt)
		}
	}
	return doubted > heard && s.now > heard+p.timeout()/2
}

// tellUplink says where p is, and whether it is a backup, once the peer has answered on it.
// A peer ignores what it hears of a path that it does not know yet.
func (s *Session) tellUplink(p *path) {
	if s.config.Role != Client || p.told || p.receipted == 0 || !slices.ContainsFunc(s.paths, func(o *path) bool { return o.uplink != 0 }) {
		return
	}
	p.told, p.placed.kind, p.placed.path = true, uplinkSignal, p
	s.raise(&p.placed)
	if p.retired {
		s.raise(&p.verdict)
	}
}
