package pilot

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/dialer"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/pilot/pool"
)

const (
	maxHistory = 12
	maxPast    = 6
	// lateAfter a session's deadline, no dial that was in time can still resume it.
	lateAfter = 2 * time.Second
	// exitLag is how far an exit's answers may fall behind its relays' before the status blames it.
	exitLag = 2 * time.Second
)

type change struct {
	at    Time
	state report.CarrierState
}

// shown returns the word for l's state that users know.
func (l *link) shown() report.CarrierState {
	if l.State == pool.Active && l.Trusted() {
		return report.Proven
	}
	return [...]report.CarrierState{
		pool.Dialing: report.Dialling, pool.Joining: report.Joining, pool.Active: report.Trial,
		pool.Suspect: report.Benched, pool.Failed: report.Abandoned, pool.Closed: report.Gone,
	}[l.State]
}

// record adds l's state to its history, if that has changed.
func (l *link) record(now Time) {
	if n := len(l.history); n > 0 && l.history[n-1].state == l.shown() {
		return
	}
	if len(l.history) == maxHistory {
		l.history = slices.Delete(l.history, 1, 2) // the dial stays
	}
	l.history = append(l.history, change{now, l.shown()})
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
	for _, age := range p.GateCount(now).Ages {
		s.Gate.Recent = append(s.Gate.Recent, wall.Add(-max(age, 0)))
	}
	if p.sessions.Stopped() == "" && p.next.Wanted && p.next.At != pool.Never {
		s.Gate.Next = clock(p.next.At)
	}
	for _, l := range slices.Concat(p.closed, p.links) {
		if l.errand == dialer.NoErrand {
			s.Carriers = append(s.Carriers, l.describe(clock))
		}
	}
	return s
}

func (l *link) describe(clock func(Time) time.Time) report.Carrier {
	c := report.Carrier{
		ID: uint32(l.ID), Relay: l.Relay.Addr.String(), Kind: l.Kind.String(), State: l.shown(), Reason: l.Reason,
		Throttled: l.path.Throttled || l.Unfit == unfitThrottled, RTT: cmp.Or(l.path.RTT, l.RTT()), Loss: l.path.Loss,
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
		return report.Revoked, fmt.Sprintf("The account is no longer served (%s). If the operator renews or resumes it, the client comes back by itself. If it was revoked, ask for a new invite and give it to the \"relink\" command.", p.sessions.Refusal())
	}
	t := p.sessions.Lead()
	serving := slices.ContainsFunc(p.sessions.All(), func(t *failover.Session) bool { return t.Started() && !t.Waiting() })
	late := t.Waiting() && now > t.Deadline()+lateAfter
	answering := p.pool.Any((*pool.Carrier).Alive)
	switch {
	case late && (t.Lapsed() || !answering) || p.sessions.Expired() && !serving:
		return report.Expired, "The outage outlasted the session. A new one starts as soon as a relay answers."
	case p.next.NoRoute && !answering:
		return report.NoNetwork, "This machine has no route to any relay. Nothing is dialled until it has one."
	case p.history.AllFreeze() && p.history.Attempts() < 3 && !t.Stalled() && !t.TurnedAway():
		return report.Limited, "Every connection freezes after a few kilobytes, and only six may be opened a minute, so data trickles."
	case !answering && !p.pool.AnswersLate(now):
		return p.silentState(now)
	case t.Refused() || !serving && p.sessions.Refusal() != "":
		return report.Refused, fmt.Sprintf("The exits refuse a session (%s).", p.sessions.Refusal())
	case serving && p.sessions.StandbyMissing():
		return report.NoStandby, "Connected, but the exit has no standby, so the session would not survive its crash."
	case serving:
		return report.Connected, p.connected()
	case t.Full() != "":
		return report.Full, fmt.Sprintf("No exit has room for a session (%s). The client keeps asking.", t.Full())
	case t.TurnedAway(), t.Waiting() && p.exitIsSilent(t):
		return report.NoExit, "Relays answer, but no exit serves the session."
	case t.Waiting() && now < t.Heard()+exitLag:
		return report.Connected, "Connected, but the network is slow to deliver."
	case t.Waiting():
		return report.Connecting, "A relay answers, and the session is about to resume."
	}
	return report.Connecting, "Connecting."
}

// exitIsSilent reports whether relays have answered questions well after the last that t's exit answered.
// It compares when the two were asked, so a slow link, which delays both alike, is not blamed on the exit.
func (p *Pilot) exitIsSilent(t *failover.Session) bool {
	return p.pool.Worked() > max(t.Core.Worked(), p.pool.Budget.Uplink.Ended())+exitLag
}

func (p *Pilot) connected() string {
	byDefault := p.pool.Any(func(c *pool.Carrier) bool { return c.Alive() && c.Route.Device == "" })
	byAnother := p.pool.Any(func(c *pool.Carrier) bool { return c.Alive() && c.Route.Device != "" })
	if byAnother && !byDefault {
		return "Connected through another interface, because the default route leads nowhere."
	}
	if p.situation(p.now).UDPBlocked() {
		return "Connected over TCP. Either this network blocks or slows UDP, or the relays that were tried over UDP are blocked."
	}
	return "Connected."
}

// silentState says what a client is waiting for that no relay answers.
func (p *Pilot) silentState(now Time) (report.State, string) {
	const silent = "No relay answers. The network is down, or the relays are blocked."
	dialling := p.pool.Any(func(c *pool.Carrier) bool { return c.State == pool.Dialing })
	next := ""
	if p.next.Wanted && p.next.At != pool.Never && !dialling {
		next = fmt.Sprintf(" The next dial is in %v.", max(p.next.At-now, time.Second).Round(time.Second))
	}
	switch {
	case !p.pool.Outage() && p.history.Attempts() < 3 && dialling:
		return report.Connecting, "Connecting."
	case p.badCertificate:
		return report.NoNetwork, "A relay's certificate was refused. This device's date may be wrong, the certificate may have expired, or the network may intercept connections." + next
	case dialling || p.pool.Any((*pool.Carrier).Probing):
		return report.NoNetwork, silent + next
	case p.history.Attempts() > 0:
		return report.NoNetwork, "No relay has answered, and only six connections may be opened a minute." + next
	}
	return report.Waiting, "No carrier delivers, and only six connections may be opened a minute." + next
}
