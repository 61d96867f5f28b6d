package pilot

import (
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/session"
)

const (
	maxHistory = 12
	maxPast    = 6
)

type change struct {
	at    Time
	state report.CarrierState
}

func (l *link) enter(now Time, state report.CarrierState) {
	l.state, l.changed = state, now
	if len(l.history) == maxHistory {
		l.history = slices.Delete(l.history, 1, 2) // the dial stays
	}
	l.history = append(l.history, change{now, state})
}

// past is what Status remembers of closed links.
type past struct {
	links []closedLink
}

type closedLink struct {
	*link
	reason string
}

func (h *past) add(l *link, reason string) {
	if len(h.links) == maxPast {
		h.links = slices.Delete(h.links, 0, 1)
	}
	h.links = append(h.links, closedLink{l, reason})
}

// Status describes the client. The wall clock shows wall at now.
func (p *Pilot) Status(now Time, wall time.Time) report.Status {
	clock := func(t Time) time.Time { return wall.Add(t - now) }
	s := report.Status{
		Time:     wall,
		Relays:   len(p.dir.Relays()),
		Gate:     report.Gate{Limit: dial.Limit, Recent: []time.Time{}},
		Carriers: []report.Carrier{},
	}
	s.State, s.Detail = p.state(now)
	p.sessions.Describe(&s, clock)
	for _, age := range p.gate.Ages(now) {
		s.Gate.Recent = append(s.Gate.Recent, wall.Add(-max(age, 0)))
	}
	if p.sessions.Stopped() == "" && p.dialler.next != session.Never {
		s.Gate.Next = clock(p.dialler.next)
	}
	for _, l := range p.past.links {
		s.Carriers = append(s.Carriers, l.describe(l.reason, clock))
	}
	for _, l := range p.links {
		s.Carriers = append(s.Carriers, l.describe("", clock))
	}
	return s
}

func (l *link) describe(reason string, clock func(Time) time.Time) report.Carrier {
	path, _ := l.pathStatus()
	c := report.Carrier{
		ID: uint32(l.id), Relay: l.relay.Addr.String(), Kind: l.kind.String(), State: l.state, Reason: reason,
		Throttled: path.Throttled, RTT: path.RTT, Loss: path.Loss,
		BytesSent: l.bytesSent, BytesReceived: l.bytesReceived,
	}
	for _, h := range l.history {
		c.History = append(c.History, report.Change{Time: clock(h.at), State: h.state})
	}
	return c
}

func (p *Pilot) state(now Time) (report.State, string) {
	switch p.sessions.Stopped() {
	case report.Closed:
		return report.Closed, "The client has stopped."
	case report.Revoked:
		return report.Revoked, fmt.Sprintf("The account is no longer served (%s). Ask for a new invite.", p.sessions.Refusal())
	}
	t := p.sessions.Lead()
	serving := slices.ContainsFunc(p.sessions.All(), func(t *failover.Session) bool { return t.Started() && !t.Waiting() })
	dialling := slices.ContainsFunc(p.links, func(l *link) bool { return !l.up() })
	late := t.Waiting() && now > t.Heard()+session.ResumeWindow+5*time.Second
	switch stranded := p.stranded(now); {
	case late || p.sessions.Expired() && !serving:
		return report.Expired, "The outage outlasted the session. A new one starts as soon as a relay answers."
	case p.thrifty && p.dialler.burst < burstDials:
		return report.Limited, "Every connection freezes after a few kilobytes, and only six may be opened a minute, so data trickles."
	case serving && t.StandbyMissing():
		return report.NoStandby, "Connected, but the exit has no standby. Browsing works; a long upload waits."
	case serving:
		if _, blocked := p.record.UDPBlocked(); blocked {
			return report.Connected, "Connected over TCP, because this network blocks UDP."
		}
		return report.Connected, "Connected."
	case stranded && (p.dialler.burst >= burstDials || t.Waiting() && (dialling || p.scout() != nil)):
		return report.NoNetwork, "No relay answers. The network is down, or the relays are blocked."
	case stranded && !dialling:
		return report.Waiting, "No carrier delivers, and the next dial must wait its turn."
	case !stranded && p.sessions.Refusal() != "":
		return report.NoExit, fmt.Sprintf("The exits refuse a session (%s).", p.sessions.Refusal())
	case !stranded && (t.Waiting() || t.TurnedAway()):
		return report.NoExit, "Relays answer, but no exit does."
	}
	return report.Connecting, "Connecting."
}
