package pilot

import (
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/dial"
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

// past is what Status remembers of closed links and tunnels.
type past struct {
	links          []closedLink
	sent, received uint64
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
		Time:          wall,
		Relays:        len(p.dir.Relays()),
		BytesSent:     p.past.sent,
		BytesReceived: p.past.received,
		Gate:          report.Gate{Limit: dial.Limit, Recent: []time.Time{}},
		Carriers:      []report.Carrier{},
	}
	s.State, s.Detail = p.state(now)
	for _, t := range p.tunnels {
		stats := t.core.Stats()
		s.Streams += t.streams
		s.BytesSent += stats.PayloadSent
		s.BytesReceived += stats.PayloadReceived
		if t.epoch == 0 {
			continue
		}
		s.Exit, s.Standby, s.Epoch = t.exit, t.standby, uint64(t.epoch)
		if t.standbyMissing {
			s.Standby = 0
		}
		s.Idle, s.RTT, s.Loss = t.core.Idle(), stats.RTT, stats.Loss
		if t.waiting {
			s.ResumeBy = clock(t.heard + session.ResumeWindow)
		}
	}
	for _, age := range p.gate.Ages(now) {
		s.Gate.Recent = append(s.Gate.Recent, wall.Add(-max(age, 0)))
	}
	if p.stopped == "" && p.dialler.next != session.Never {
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
	switch p.stopped {
	case report.Closed:
		return report.Closed, "The client has stopped."
	case report.Revoked:
		return report.Revoked, fmt.Sprintf("The account is no longer served (%s). Ask for a new invite.", p.refusal)
	}
	t := p.lead()
	serving := slices.ContainsFunc(p.tunnels, func(t *tunnel) bool { return t.epoch > 0 && !t.waiting })
	dialling := slices.ContainsFunc(p.links, func(l *link) bool { return !l.up() })
	late := t.waiting && now > t.heard+session.ResumeWindow+5*time.Second
	switch stranded := p.stranded(now); {
	case late || p.expired && !serving:
		return report.Expired, "The outage outlasted the session. A new one starts as soon as a relay answers."
	case p.thrifty && p.dialler.burst < burstDials:
		return report.Limited, "Every connection freezes after a few kilobytes, and only six may be opened a minute, so data trickles."
	case serving && t.standbyMissing:
		return report.NoStandby, "Connected, but the exit has no standby. Browsing works; a long upload waits."
	case serving:
		if _, blocked := p.record.UDPBlocked(); blocked {
			return report.Connected, "Connected over TCP, because this network blocks UDP."
		}
		return report.Connected, "Connected."
	case stranded && (p.dialler.burst >= burstDials || t.waiting && (dialling || p.scout() != nil)):
		return report.NoNetwork, "No relay answers. The network is down, or the relays are blocked."
	case stranded && !dialling:
		return report.Waiting, "No carrier delivers, and the next dial must wait its turn."
	case !stranded && p.refusal != "":
		return report.NoExit, fmt.Sprintf("The exits refuse a session (%s).", p.refusal)
	case !stranded && (t.waiting || t.search != nil && t.search.rounds > 0):
		return report.NoExit, "Relays answer, but no exit does."
	}
	return report.Connecting, "Connecting."
}
