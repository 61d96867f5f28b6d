package failover

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// flows lets a draining session keep its UDP flows, and so their ports, when the client has another
// account, or when its exit is only being upgraded. Such an exit names itself as the one to go to.
type flows struct {
	open map[session.FlowID]bool // those that have sent, and are not closed; one may only listen
	// keptIn is the epoch in which they stay, if any.
	keptIn join.Ticket
	// logFrom is when a refusal may next be logged.
	logFrom Time
}

// refusalsEvery spaces the events about refused flows, since each datagram of a call is refused anew.
const refusalsEvery = 5 * time.Second

func (s *Session) keepsFlows() bool {
	return s.flows.keptIn == s.ticket && s.search == nil && !s.m.stopped
}

// lingers reports whether s must stay for the sake of its flows, or in an upgrade of its user's
// last activity: the next session begins idle, and would not watch the carriers.
func (s *Session) lingers(now Time) bool {
	return s.keepsFlows() && (len(s.flows.open) > 0 || !s.relinked && !s.m.host.Due(now, s.Core.LastActive()+session.IdleAfter))
}

// isLastResort reports whether s may stay at its draining exit or under its former account, and the next session has found no exit.
func (s *Session) isLastResort() bool {
	lead := s.m.Lead()
	mayStay := s.unhurried || s.relinked || s.Leaving && lead.Sparing
	nextHasNoExit := lead.TurnedAway() && !lead.Refused()
	return mayStay && s.search == nil && nextHasNoExit
}

// opener returns the session for a new stream. While one that keeps its flows can
// serve it, it does not wait for the next to start. Nor does it once the next has
// found no exit with room, if the last one's is in no hurry or the others are full.
func (m *Manager) opener() *Session {
	lead := m.Lead()
	if n := len(m.sessions); n > 1 && !lead.Started() {
		s := m.sessions[n-2]
		if (s.isLastResort() || s.keepsFlows() && !s.former) && s.leaveBy == 0 && !s.Troubled {
			return s
		}
	}
	return lead
}

// carrierOf returns the session that is to send a flow's next datagram.
func (m *Manager) carrierOf(flow session.FlowID) *Session {
	for _, s := range m.sessions {
		if s.flows.open[flow] && s.keepsFlows() {
			return s
		}
	}
	for _, s := range slices.Backward(m.sessions) {
		if s.search == nil && s.leaveBy == 0 {
			return s
		}
	}
	return nil
}

// SendDatagram sends b on a flow, or drops it.
func (m *Manager) SendDatagram(now Time, flow session.FlowID, b []byte) error {
	if err := m.Admit(now); err != nil {
		return err
	}
	s := m.carrierOf(flow)
	if s == nil {
		return m.Lead().Core.SendDatagram(now, flow, b)
	}
	if s.flows.open == nil {
		s.flows.open = map[session.FlowID]bool{}
	}
	s.flows.open[flow] = true
	s.use(now)
	return s.Core.SendDatagram(now, flow, b)
}

// evicted tells a flow's program that the exit has closed or refused its socket, unless the flow has moved to another session.
func (s *Session) evicted(now Time, flow session.FlowID) {
	if s.flows.open[flow] && s.m.carrierOf(flow) == s {
		s.m.host.Traffic(session.Event{Kind: session.FlowClosed, Flow: flow})
		if !s.m.any(func(o *Session) bool { return now < o.flows.logFrom }) {
			s.flows.logFrom = now + refusalsEvery
			s.log(report.Event{Name: report.FlowRefused, Exit: s.exit})
		}
	}
	delete(s.flows.open, flow)
}

// CloseFlow frees a flow's socket at the exit.
func (m *Manager) CloseFlow(now Time, flow session.FlowID) {
	for _, s := range m.sessions {
		s.Core.CloseFlow(now, flow)
		delete(s.flows.open, flow)
		if s.draining {
			m.host.Replan()
		}
	}
}

// After a pause of staleAfter, the client reads what has waited in its sockets for staleFor at most.
const staleAfter, staleFor = 3 * time.Second, 250 * time.Millisecond

// waitedOutPause reports whether a datagram that arrives now has most likely done so. A new round trip shows that none is left.
func (s *Session) waitedOutPause(now Time) bool {
	return now < s.m.staleTo && s.Core.Worked() < s.m.staleTo-staleFor
}
