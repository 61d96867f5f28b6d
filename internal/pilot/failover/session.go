package failover

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

const (
	// goodbyeWait is how long a goodbye is repeated.
	goodbyeWait = time.Second
	// sparesAfter spreads the joins that follow a takeover. They would treble the
	// standby's handshakes just when the dead exit's other clients wait for their first.
	sparesAfter = 3 * time.Second
)

// A Session is a session core, and whichever session and epoch it now serves.
// It outlives them: streams that were never sent move on to the next.
type Session struct {
	*joiner.Group
	m       *Manager
	streams int // not yet done, the unsent included

	identity
	// nextIdentity is that of the next session, once this one has lapsed. Asking for both at once
	// saves a round trip, which on lossy TCP can take seconds.
	nextIdentity *identity

	exit        uint16 // the primary
	epoch       uint32 // 0 until an exit accepts the session
	ticket      join.Ticket
	firstStream session.StreamID
	noIPv6      bool
	warning     string // the exit's, that the account will soon run out
	allowance   report.Allowance
	// search is set while the session looks for an exit, and nil while one serves it.
	search      *search
	fullBecause string // see full.go

	generation     uint32
	standby        uint16
	standbyMissing bool
	sameMachine    bool // the standby runs on the primary's
	pledge         join.Pledge
	firstStandby   join.Run // see opening.go

	entered   Time // when this epoch began
	heard     Time // the primary's last authentic word
	answered  Time // its last answer to a Hello
	woke      Time // its first packet after it was called dead, and before it has answered
	sparesAt  Time // until then, one carrier that delivers is enough
	notBefore Time // the primary asked for no Hello until then

	missed bool // it has been in use since Changed, so a user may be waiting however idle it now looks
	absence
	silence
	holders
	statement statement // of this epoch, if an exit has made one
	audits    []*audit  // of earlier ones
	notice    notice
	cuts      cuts

	draining  bool
	relinked  bool // it drains only because the client has another account
	unseated  bool // its exit has been told that it takes no new streams
	unhurried bool // its exit has asked it to leave, with no deadline
	former    bool // it drains, and the log is about a later session
	flows     flows
	leaveBy   Time // set once it has said goodbye
}

// An identity is what a Hello says of who is asking.
type identity struct {
	key     join.SessionKey
	id      join.SessionID
	account fleet.AccountID
	terms   fleet.Account // as the token has them
	token   []byte
	proof   []byte
}

func (m *Manager) newIdentity() identity {
	secret := binary.LittleEndian.AppendUint64(nil, m.rng.Uint64())
	secret = binary.LittleEndian.AppendUint64(secret, m.rng.Uint64())
	if m.deviceSecret == [32]byte{} {
		m.deviceSecret = sha256.Sum256(append([]byte("larchway device"), secret...))
	}
	key := join.NewSessionKey(sha256.Sum256(secret))
	return identity{key, key.Session(), m.dir.Account(), m.host.Terms(), m.dir.Token(), m.dir.Prove(key.Session())}
}

// Exits returns the primary and the standby that has had a copy, or zero for none.
func (s *Session) Exits() (primary, standby uint16) {
	if s.generation == 0 {
		return s.exit, 0
	}
	return s.exit, s.standby
}

// Started reports whether an exit has accepted the session.
func (s *Session) Started() bool { return s.epoch > 0 }

// Searching reports whether no exit serves the session just now.
func (s *Session) Searching() bool { return s.search != nil }

// TurnedAway reports whether a whole round of exits has been asked in vain.
func (s *Session) TurnedAway() bool { return s.search != nil && s.search.rounds > 0 }

// Refused reports whether one of them has turned its account away.
func (s *Session) Refused() bool { return s.search != nil && s.search.barred }

// Entered returns when the present epoch began.
func (s *Session) Entered() Time { return s.entered }

// Heard returns the time of the primary's last authentic word.
func (s *Session) Heard() Time { return s.heard }

func (s *Session) log(e report.Event) {
	e.Draining = s.former
	s.m.host.Log(e)
}

// begin looks for an exit to start a new session, trying first those named.
func (s *Session) begin(now Time, first []uint16) {
	s.epoch, s.generation, s.standby, s.ticket, s.absence, s.notice = 0, 0, 0, join.Ticket{}, absence{}, notice{}
	s.holders, s.warning, s.firstStandby = holders{}, "", join.Run{}
	s.beginSearch(join.Start, first...)
	if nextIdentity := s.nextIdentity; nextIdentity != nil && bytes.Equal(nextIdentity.token, s.m.dir.Token()) {
		s.identity, s.search.asked = *nextIdentity, []*candidate{{exit: s.exit, giveUp: exitPatience}}
		s.search.nextAt = nextExitAfter
	} else {
		s.DropAll(now)
		s.identity = s.m.newIdentity()
	}
	s.nextIdentity = nil
}

// end resets the streams that were sent, and starts again.
func (s *Session) end(now Time, name report.EventName, reason session.Reason, why string) {
	s.log(report.Event{Name: name, Exit: s.exit, Epoch: uint64(s.epoch), Reason: why})
	s.m.expired = name == report.SessionExpired
	if s.m.expired {
		s.m.expiredAt = now
	}
	s.endEpoch(now, reason)
	s.begin(now, nil)
}

// TakeOver leaves the primary for good, and looks for an exit with a copy.
func (s *Session) TakeOver(now Time) {
	s.overdue, s.nextIdentity = now > s.Deadline() && s.Core.LastHeard() <= s.entered, nil
	s.Detach(now)
	s.DropAll(now)
	// With neither, a copy may yet exist that was not announced.
	s.beginSearch(join.Takeover, slices.DeleteFunc([]uint16{s.keeper, s.standby}, func(exit uint16) bool { return exit == 0 })...)
	if o := s.offer; s.offerStands(now) {
		s.search.asked = []*candidate{{exit: s.standby}}
		o.join.Intent = join.Takeover
		s.handleSearchAnswer(now, o.join, o.welcome, o.keys)
	}
}

// enterEpoch makes j's exit the primary.
func (s *Session) enterEpoch(now Time, j *joiner.Join, w join.Welcome, keys *join.Keys) {
	s.DropAll(now)
	name := report.SessionStarted
	if s.search.intent == join.Takeover {
		name = report.Failover
		s.unhurried, s.Leaving = s.unhurried || s.Leaving, false // the deadline was the last exit's
		s.sparesAt = now + s.m.between(sparesAfter/4, sparesAfter)
		if s.notice.spread > 0 {
			s.Troubled, s.Changed = false, now // or this very plan would join every carrier
		}
		if s.pledge.Made && w.Untouched > 0 {
			s.Core.Recall(session.StreamID(max(s.pledge.From, w.Untouched)))
		}
		s.endEpoch(now, session.ReasonFailover)
	}
	s.search, s.exit, s.ticket, s.noIPv6 = nil, j.Exit, w.Ticket, !w.IPv6
	s.epoch, s.entered = s.epoch+1, now
	s.generation, s.standbyMissing = 0, false
	s.takeOpeningPledge(w.FirstStandby)
	s.heard, s.notBefore, s.notice, s.holders = now, 0, notice{}, holders{}
	s.warning, s.allowance = "", report.Allowance{} // this exit gives its own, and says nothing if it has none
	s.Sparing = false
	s.reopenCase(now)
	s.m.refusal, s.m.expired, s.m.lockout = "", false, lockout{}

	if s == s.m.Lead() {
		s.m.unseatFormerAccounts(now)
	}
	s.m.logDrains()
	s.log(report.Event{Name: name, Exit: s.exit, Epoch: uint64(s.epoch)})
	s.Core.SetAllFreeze(s.m.host.Conditions(now).AllFreeze)
	s.Core.SetNote(now, join.NoteMandate, s.key.Appoint(s.epoch, s.exit).Marshal())
	s.addPath(now, j, keys)
}

func (s *Session) addPath(now Time, j *joiner.Join, keys *join.Keys) {
	s.welcomed, s.lapsed = now, false
	if s.nextIdentity != nil {
		s.nextIdentity = nil
		s.Drop(now, func(o *joiner.Join) bool { return o.Intent == join.Start && o.Keys == nil })
	}
	s.AddPath(now, j, keys)
}

func (s *Session) plan(now Time) {
	host := s.m.host
	s.planAudits(now)
	s.planOutlived(now)
	s.planLapse(now)
	s.keepPlace(now)
	switch {
	case s.planLeaving(now):
		return
	case s.epoch > 0 && s.Troubled && host.Due(now, s.giveUpAt()):
		s.nextIdentity = nil
		if s.emptied {
			s.end(now, report.SessionLost, session.ReasonLost, "its standby did not return in time")
		} else {
			s.end(now, report.SessionExpired, session.ReasonExpired, "no exit could be reached in time")
		}
	case s.search != nil:
		s.planSearch(now)
	default:
		if s.Troubled {
			s.planSilence(now)
		}
		if s.search == nil && host.Due(now, s.notBefore) && (s.Troubled || host.Due(now, s.sparesAt)) {
			s.Greet(now, s.exit, join.Resume)
			if s.nextIdentity != nil {
				s.Greet(now, s.exit, join.Start)
			}
		}
	}
	ease := s.currentEase(now)
	s.backOff(now, ease)
	s.Repeat(now, joiner.Pace{Ease: ease, Racing: s.racing(now), AllAsked: s.TurnedAway()})
	s.planWaiting(now)
}

// busy reports whether s has a stream to finish. With no standby, no confirm will come for those that are whole.
func (s *Session) busy() bool { return s.streams > 0 && (!s.standbyMissing || !s.Core.AllWhole()) }

// planLeaving says goodbye once s has no more work, and reports whether s is leaving.
func (s *Session) planLeaving(now Time) bool {
	m := s.m
	if s.leaveBy == 0 {
		// Calls stay with a draining exit until the next one is ready for them.
		done := m.stopped || s.draining && (s.Troubled && !s.isLastResort() && !s.mayBeOnlyPlace() || m.Lead().search == nil)
		cut := m.stopped && m.host.Due(now, m.stopBy)
		if !done || !cut && s.busy() || s.lingers(now) || s.emptied && !m.stopped {
			return false
		}
		s.Core.SetNote(now, join.NoteGoodbye, []byte{0})
		if !m.stopped {
			m.host.CheckCarriers(now) // s will be gone before it can tell that one froze
		}
		s.leaveBy = now + min(goodbyeWait, 50*time.Millisecond+5*s.Core.Stats().RTT)
		if s.Troubled {
			s.leaveBy = max(now, 1)
		}
	}
	if m.host.Due(now, s.leaveBy) || s.Core.NoteDelivered(join.NoteGoodbye) {
		m.remove(now, s)
	}
	return true
}
