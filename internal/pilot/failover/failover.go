// Package failover decides which exit serves a client: it starts the session,
// follows its standby, takes over when the primary is lost, and moves to a
// second session when an exit drains. Package join has the rules that it keeps.
//
// It does no I/O, reads no clock, and is not safe for concurrent use. Inputs only
// record what happened; [Manager.Review] and [Manager.Plan] then act.
package failover

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/contacts"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

// Time is a reading of the client's clock.
type Time = session.Time

// stopGrace is how long closed streams have to finish when the client stops.
const stopGrace = 2 * time.Second

// ErrRevoked is the error of a client whose account has been revoked or has run out.
var ErrRevoked = errors.New("the account is no longer served")

// Host is the rest of the client.
type Host interface {
	joiner.Network
	// Settled reports whether nothing has called for a new plan since this one began.
	Settled() bool
	// PausedSince returns when carriers last began to take turns, or zero.
	PausedSince() Time
	// Worked returns when the latest round trip to any relay began.
	Worked() Time
	// CheckCarriers asks for a round trip on every carrier, whose paths may not tell for long.
	CheckCarriers(now Time)

	// OnTrial reports whether no exit has yet accepted the account of a link that has replaced another.
	OnTrial() bool
	// MayDial reports whether a dial is under way, or the limit may allow one by then.
	MayDial(by Time) bool
	// Froze reports whether the last carrier to a relay did.
	Froze(now Time, relay fleet.Relay) bool
	// Ballot returns that of a Hello.
	Ballot() []byte
	// Terms returns the account as the link in use has it.
	Terms() fleet.Account

	// Ping asks a relay for a pong at once.
	Ping(now Time, on joiner.CarrierID)

	// Welcomed tells of a round trip that began at j.Started.
	Welcomed(now Time, j *joiner.Join, w *join.Welcome)
	// Received tells of an authentic session packet.
	Received(now Time, on joiner.CarrierID, size int)
	// HandleNote takes the notes that are not about the session's exits.
	HandleNote(now Time, core *session.Session, kind session.NoteKind, body []byte)
	// LearnCard keeps a signed exit card, and returns that exit.
	LearnCard(signed []byte) (exit uint16, ok bool)

	Log(report.Event)
	// Traffic passes on an event about a stream or a flow.
	Traffic(session.Event)
}

// Config is what a Manager starts from.
type Config struct {
	Host      Host
	Directory *contacts.Directory
	Joins     *joiner.Table
	Pool      *budget.Pool
	Random    *rand.Rand // secret, since sessions' keys come from it
	Client    string     // as in a Hello
}

// A Manager holds a client's sessions: one as a rule, and more while exits drain.
type Manager struct {
	host  Host
	dir   *contacts.Directory
	joins *joiner.Table
	pool  *budget.Pool
	rng   *rand.Rand

	client string

	sessions []*Session // the last takes new streams
	answers  answers
	troubled bool
	woke     Time
	staleTo  Time // see waitedOutPause

	stopped        bool
	stopBy         Time   // when streams that are still finishing are cut
	refusal        string // why exits last turned the account away
	lockout        lockout
	place          place
	deviceSecret   [32]byte // see deviceFor
	expired        bool     // the last session expired, and no new one has started
	expiredAt      Time     // when one last did
	sent, received uint64   // the payload of sessions that are gone
}

// New returns a Manager that is about to start a session.
func New(now Time, c Config) *Manager {
	m := &Manager{host: c.Host, dir: c.Directory, joins: c.Joins, pool: c.Pool, rng: c.Random, client: c.Client}
	m.add(now, m.dir.FirstChoices(), false)
	return m
}

func (m *Manager) add(now Time, first []uint16, allFreeze bool) *Session {
	s := &Session{m: m}
	s.Group = m.joins.NewGroup(session.New(now, session.Config{Role: session.Client, Pool: m.pool, Seed: m.rng.Uint64()}), owner{s})
	s.Core.SetAllFreeze(allFreeze)
	m.sessions = append(m.sessions, s)
	s.begin(now, first)
	return s
}

func (m *Manager) remove(now Time, s *Session) {
	for _, a := range s.audits {
		a.abandon(now)
	}
	s.Detach(now)
	s.DropAll(now)
	s.Core.Fail(now, session.ReasonClosed)
	s.drainEvents(now)
	stats := s.Core.Stats()
	m.sent += stats.PayloadSent
	m.received += stats.PayloadReceived
	s.Core.Close()
	m.sessions = slices.DeleteFunc(m.sessions, func(o *Session) bool { return o == s })
	m.host.Replan()
}

// All returns the sessions, oldest first. There is one until the client has stopped.
func (m *Manager) All() []*Session { return m.sessions }

// Lead returns the session that takes new streams.
func (m *Manager) Lead() *Session { return m.sessions[len(m.sessions)-1] }

func (m *Manager) any(is func(*Session) bool) bool { return slices.ContainsFunc(m.sessions, is) }

// DrainEvents acts on the cores' events.
func (m *Manager) DrainEvents(now Time) {
	for i := 0; i < len(m.sessions); i++ {
		m.sessions[i].drainEvents(now)
	}
}

// Review notes which sessions deliver. It begins each plan.
func (m *Manager) Review(now Time) {
	was := m.troubled
	m.troubled = false
	for _, s := range m.sessions {
		s.reviewNotice(now)
		if is := (!s.Core.Delivering() || s.accused(now)) && s.leaveBy == 0; is != s.Troubled {
			s.Troubled, s.Changed, s.missed = is, now, false
			if !is {
				s.holders = holders{}
			}
			s.reopenCase(now)
		}
		// A stream that is sent now may reach its destination, and then be reset.
		s.Core.HoldNew(s.notice.pending() || s.Troubled && s.unreached)
		m.troubled = m.troubled || s.Troubled && !s.rests(now)
	}
	m.logDrains()
	m.reviewPlace(now)
	if m.troubled && !was {
		m.answers.interrupt(now)
	}
}

// Plan does what is due for each session.
func (m *Manager) Plan(now Time) {
	for _, s := range slices.Backward(m.sessions) {
		s.plan(now)
	}
	if len(m.sessions) > 1 && m.opener() != m.Lead() {
		m.Lead().passUnsent(now, m.opener())
	}
}

// Stood says that the client has not run since that time at the latest. It precedes Wake.
func (m *Manager) Stood(now, since Time) {
	if now-since >= staleAfter {
		m.staleTo = now + staleFor
	}
	for _, s := range m.sessions {
		s.stood(now, since)
	}
}

// Wake notes that the client has slept, or changed its network.
func (m *Manager) Wake(now Time) {
	m.woke = now
	// An answer that has waited in a socket meanwhile may be from an exit that has since died, or come back.
	for _, s := range m.sessions {
		s.Drop(now, func(j *joiner.Join) bool { return j.Keys == nil && j.Intent != join.Resume })
		s.offer = offer{}
	}
}

// HandleStray takes a packet from an exit that belongs to no join.
func (m *Manager) HandleStray(now Time, exit uint16, packet []byte) {
	for _, s := range m.sessions {
		s.handleNotice(now, exit, packet)
	}
}

// Troubled reports whether some session has no path that delivers.
func (m *Manager) Troubled() bool { return m.troubled }

// Backlogged reports whether some session that is not troubled has more to send than its carriers take.
func (m *Manager) Backlogged() bool {
	return m.any(func(s *Session) bool { return s.Core.Backlogged() && !s.Troubled })
}

// Overloaded reports whether a session that has streams, or the lead, is being slowed by its link or its exit.
func (m *Manager) Overloaded() bool {
	return m.any(func(s *Session) bool { return (s == m.Lead() || s.streams > 0 && !s.stalled) && s.Overloaded() })
}

// ExitOverloaded reports whether some session's exit has said that it is.
func (m *Manager) ExitOverloaded() bool {
	return m.any(func(s *Session) bool { return s.Core.ExitOverloaded() })
}

// OtherRelays reports whether relays answer, but others should be tried to reach an exit.
func (m *Manager) OtherRelays() bool {
	return m.any(func(s *Session) bool { return s.cutOff && (!s.stalled || s == m.Lead()) })
}

// ExitSilent reports whether the exit is silent, and the relays may not be.
// Carriers on trial that answer no ping have more likely frozen.
func (m *Manager) ExitSilent(now Time) bool {
	s := m.Lead()
	sound := func(c joiner.Carrier) bool { return c.Validated && c.Alive }
	switch {
	case s.epoch == 0:
		return false
	case s.search != nil || s.notice.at > 0:
		return true
	}
	return s.Troubled && (s.evidence().pongs > 0 || slices.ContainsFunc(m.host.Carriers(now), sound))
}

// Open opens a stream to an encoded destination.
func (m *Manager) Open(now Time, destination []byte) (*session.Stream, error) {
	if err := m.Admit(now); err != nil {
		return nil, err
	}
	s := m.opener()
	s.streams++
	s.use(now)
	if s.notice.rumoured > 0 {
		s.Core.Probe(now)
	}
	return s.Core.Open(now, destination), nil
}

// Stop gives the streams a moment to finish, and then says goodbye to the exits.
func (m *Manager) Stop(now Time) {
	m.stopped, m.stopBy = true, now+stopGrace
	m.host.Replan()
}

// Stopped returns Closed or Revoked while the client takes no traffic, and else nothing.
func (m *Manager) Stopped() report.State {
	switch {
	case m.stopped:
		return report.Closed
	case m.lockout.on:
		return report.Revoked
	}
	return ""
}

// Working reports whether carriers are still needed: the client is not stopping, or has streams to finish first.
func (m *Manager) Working() bool {
	return !m.stopped || m.any(func(s *Session) bool { return s.leaveBy == 0 })
}

// Refusal returns why exits last turned the account away, until one accepts it.
func (m *Manager) Refusal() string { return m.refusal }

// Expired reports whether the last session expired, and no new one has started.
func (m *Manager) Expired() bool { return m.expired }

// Err says why no traffic is taken, or is nil.
func (m *Manager) Err() error {
	switch {
	case m.stopped:
		return net.ErrClosed
	case m.lockout.on:
		return fmt.Errorf("%w: %s", ErrRevoked, m.refusal)
	}
	return nil
}

// Describe fills in what a status says of the sessions.
func (m *Manager) Describe(status *report.Status, clock func(Time) time.Time) {
	status.BytesSent, status.BytesReceived, status.ExitIPv6 = m.sent, m.received, m.ExitReachesIPv6()
	for _, s := range m.sessions {
		stats := s.Core.Stats()
		status.Streams += s.streams
		if s.standbyMissing {
			status.Streams -= s.Core.Whole() // their programs have finished with them
		}
		status.BytesSent += stats.PayloadSent
		status.BytesReceived += stats.PayloadReceived
		if s.epoch == 0 {
			continue
		}
		status.Exit, status.Standby = s.Exits()
		status.Epoch, status.Warning = uint64(s.epoch), s.warning
		status.Allowance = s.allowance
		if s.standbyMissing {
			status.Standby = 0
		}
		status.SameMachine = status.Standby != 0 && s.sameMachine
		status.Idle, status.RTT, status.Loss = s.Core.Idle(), stats.RTT, stats.Loss
		status.ResumeBy = (time.Time{})
		if s.waiting {
			status.ResumeBy = clock(s.ResumeBy())
		}
	}
}

// StandbyMissing reports whether the latest session that an exit has accepted is without a standby.
func (m *Manager) StandbyMissing() bool {
	for _, s := range slices.Backward(m.sessions) {
		if s.Started() {
			return s.standbyMissing
		}
	}
	return false
}

// ExitReachesIPv6 reports what the exit for new streams has said, or true until it has.
func (m *Manager) ExitReachesIPv6() bool { return len(m.sessions) == 0 || !m.Lead().noIPv6 }

// between draws a wait, so that nothing the client does has a fixed beat.
func (m *Manager) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(m.rng.Int64N(int64(hi-lo)+1))
}

// retryWait spreads out the clients that were all told the same wait.
func (m *Manager) retryWait(w join.Welcome) time.Duration {
	wait := min(max(w.Wait, 100*time.Millisecond), 10*time.Second)
	return m.between(wait, wait*5/4)
}
