package failover

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
)

// noExitLife is how long a relay's word stands that it cannot reach an exit.
const noExitLife = 2100 * time.Millisecond

// deafAfter is longer than an answer waits behind what the exit sent before it.
const deafAfter = 2 * time.Second

// A silence is the state of the questions about one silence of the primary.
type silence struct {
	arbiter
	of        Time    // the value of heard that it is about
	opened    reading // the relays' answers when it began
	nextAsk   Time
	nextProbe Time
	cutOff    bool          // these relays may be the trouble
	ease      time.Duration // as last ruled
	keeper    uint16        // an exit that has said that it holds a copy, or zero

	ways ways

	offer offer
	// outrun is when a round trip to the primary should have ended, had it begun
	// with the ping whose pong completed the evidence. It is zero until then.
	outrun      Time
	lastCarrier joiner.CarrierID // the newest when the silence began

	unreachedOn []joiner.CarrierID // whose relays have said that they cannot reach the primary
	// Until these times, some relay's word stands that it cannot reach that exit.
	noPrimary, noStandby Time
}

// offerLife is well within the time for which an exit keeps an offer.
const offerLife = 5 * time.Second

// An offer is the standby's acceptance of a question as a takeover.
type offer struct {
	join    *joiner.Join // nil if there is none
	welcome join.Welcome
	keys    *join.Keys
}

// offerStands reports whether a Takeover sent now would say the same as the question did.
func (s *Session) offerStands(now Time) bool {
	j := s.offer.join
	if j == nil || now >= j.Started+offerLife {
		return false
	}
	unchanged := s.of == s.heard && j.FirstStream == s.firstStream && !s.lapsed
	return unchanged && !s.m.dir.IsRetired(j.Exit)
}

func (s *Session) evidence() reading { return s.m.answers.since(s.opened) }

func (s *Session) reopenCase(now Time) {
	s.silence = silence{of: s.heard, opened: s.m.answers.reading}
	for _, c := range s.m.host.Carriers(now) {
		s.lastCarrier = max(s.lastCarrier, c.ID)
	}
	s.dropQuestions(now)
}

func (s *Session) dropQuestions(now Time) {
	s.Drop(now, func(j *joiner.Join) bool { return j.Intent == join.Ask })
}

// weighWord follows a packet from a primary that still does not deliver. That
// starts the case afresh, unless it has long sent without answering: then only the
// way to it may be cut, and what relays have said of that must stand. One that was
// called dead may have just woken, so its time runs from the first packet after that.
func (s *Session) weighWord(now Time) {
	lastAnswer := max(s.Changed, s.answered, s.Core.Worked())
	if s.primaryStatus > saidAlive && s.woke <= lastAnswer {
		s.woke = s.heard
	}
	deaf := s.heard >= lastAnswer+deafAfter && (s.primaryStatus <= saidAlive || s.heard >= s.woke+deafAfter)
	if deaf && s.unreached {
		s.of = s.heard
		return
	}
	was := s.silence
	s.reopenCase(now)
	if deaf {
		s.deafFor, s.unreachedOn = s.heard-lastAnswer, was.unreachedOn
	}
}

func (s *Session) planSilence(now Time) {
	if s.of != s.heard {
		s.weighWord(now)
	}
	s.warned = s.accused(now)
	s.weighRelays(now)
	s.weighWays(now)
	s.planRace(now)
	s.missed = s.missed || !s.Core.Idle()
	r := s.rule(s.evidence(), s.missed, s.Core.ExitOverloaded())
	s.cutOff, s.ease = r.tryOtherRelays, r.ease
	if r.takeOver && s.hadItsChance(now) {
		if s.copied || !s.mayHold(s.exit) {
			s.leavePrimary(now)
			return
		}
		s.stepAside(now)
	}
	if !r.askStandby || !s.m.host.Due(now, s.nextAsk) {
		return
	}
	standby := cmp.Or(s.keeper, s.standby)
	if standby != 0 && !s.m.dir.IsRetired(standby) {
		s.Greet(now, standby, join.Ask)
	}
	if r.askOthers || standby == 0 {
		s.m.dir.WantExits(now)
		witnesses := s.witnesses()
		s.Drop(now, func(j *joiner.Join) bool {
			return j.Intent == join.Ask && j.Exit != standby && !slices.Contains(witnesses, j.Exit)
		})
		for _, exit := range witnesses {
			s.Greet(now, exit, join.Ask)
		}
	}
}

func (s *Session) handlePrimaryStatus(now Time, j *joiner.Join, w join.Welcome, keys *join.Keys) {
	if j.Exit == s.standby || !s.fromStandby {
		s.ways = ways{known: w.PrimaryParted, relays: w.Ways}
	}
	if j.Exit == s.standby {
		s.offer = (offer{})
		if keys != nil {
			s.offer = offer{j, w, keys}
		}
	}
	if w.Verdict == join.Answer || w.Verdict == join.Accepted {
		if w.HasCopy && (!s.copied || j.Exit == s.standby) {
			s.keeper = j.Exit // the primary may have moved its copy, and been unable to say so
		}
		s.hear(s.evidence(), j.Exit == cmp.Or(s.keeper, s.standby), w)
		s.hearOfHolders(j.Exit, w)
		if s.ease > 0 && s.willing > 0 {
			s.Core.Probe(now)
		}
	}
	s.Drop(now, func(o *joiner.Join) bool { return o.Intent == join.Ask && o.Exit == j.Exit })
	longest := time.Second
	if s.stalled && !s.copied {
		longest = joiner.LongestEase
	}
	s.nextAsk = now + s.m.host.RepeatAfter(now, joiner.AskEvery+min(s.evidence().time/4, longest))
}

// weighRelays sums up what relays say of the exits. It takes all of them to call
// the primary unreachable, since a starved exit is heard by some, some of the time.
func (s *Session) weighRelays(now Time) {
	reaches := func(c joiner.Carrier) bool {
		return c.Alive && c.Confirmed && !c.Paused && !slices.Contains(s.unreachedOn, c.ID)
	}
	s.unreachable = now < s.noPrimary && !slices.ContainsFunc(s.m.host.Carriers(now), reaches)
	s.unreached = s.unreached || s.unreachable || len(s.unreachedOn) > 1
	s.gone = s.unreachable && (s.generation == 0 || now < s.noStandby)
	s.newRelays = 0
	for _, id := range s.unreachedOn {
		if id > s.lastCarrier {
			s.newRelays++
		}
	}
}

// hadItsChance reports whether the primary has had the time to answer the
// probes that went with the evidence. It is further away than the relays are.
func (s *Session) hadItsChance(now Time) bool {
	if s.outrun == 0 {
		rtt := s.Core.Stats().RTT
		nearest := rtt
		for _, c := range s.m.host.Carriers(now) {
			if c.RTT > 0 {
				nearest = min(nearest, c.RTT)
			}
		}
		s.outrun = now + min(rtt-nearest, time.Second)
	}
	return s.m.host.Due(now, s.outrun)
}

// witnesses returns the exits to ask beside the standby: the two best ranked,
// and the next two whenever those have been silent for long.
func (s *Session) witnesses() []uint16 {
	const atOnce = 2
	others := slices.DeleteFunc(s.m.dir.Ranked(s.id), func(e uint16) bool { return e == s.exit || e == s.standby })
	if len(others) <= atOnce {
		return others
	}
	first := atOnce * int(s.evidence().time/exitPatience) % len(others)
	return []uint16{others[first], others[(first+1)%len(others)]}
}

// currentEase returns the least gap between repeats of a question to the
// primary, which is zero unless that exit is slow.
func (s *Session) currentEase(now Time) time.Duration {
	slow := s.Troubled && s.ease > 0
	switch {
	case !slow && !s.Core.ExitOverloaded(), s.search != nil, s.Troubled && s.unreached, s.m.host.Conditions(now).AllFreeze:
		return 0
	case slow:
		return s.ease
	}
	return joiner.LeastEase
}

// lossyEase is the longest gap between questions, over all carriers, while a user waits on
// a lossy link. Half go unanswered by chance, and this still finds a recovery within seconds.
const lossyEase = 250 * time.Millisecond

// lossyTLSEase is the same with only tls carriers. All their questions arrive, but
// resends leave a stream little time to wait for the next.
const lossyTLSEase = 2 * lossyEase

// backOff spares a slow exit, by a gap between the questions on each carrier.
func (s *Session) backOff(now Time, ease time.Duration) {
	gap, waits := time.Duration(0), !s.Core.Idle() || s.Troubled && s.missed
	if ease > 0 && waits && s.m.host.Conditions(now).Lossy {
		var tlsGap time.Duration
		for _, c := range s.m.host.Carriers(now) {
			if c.Alive && !c.Kind.Ordered() {
				gap += lossyEase
			} else if c.Alive {
				tlsGap += lossyTLSEase
			}
		}
		gap = cmp.Or(gap, tlsGap)
	}
	if gap == 0 || gap >= ease {
		s.Core.BackOff(ease)
		return
	}
	s.Core.BackOff(gap)
	if s.Troubled && s.m.host.Due(now, s.nextProbe) { // a path that is abandoned is not asked so often by itself
		s.Core.Probe(now)
		s.nextProbe = now + gap
		s.m.host.Due(now, s.nextProbe)
	}
}

// Overloaded reports whether the session is being slowed by its link or its exit, and should wait.
func (s *Session) Overloaded() bool {
	return s.Core.Congested() && (s.ease == 0 || !s.cutOff) // a slow exit has had its time
}

// NeedsPongs reports whether some exit's silence has yet to be told from loss.
func (m *Manager) NeedsPongs() bool {
	return m.any(func(s *Session) bool {
		r := s.evidence()
		if !s.Troubled || s.search != nil {
			return false
		}
		unconfirmedDeath := s.primaryStatus == standbySaysDead && !r.convincing()
		return !r.telling() || s.sparing(r) || unconfirmedDeath
	})
}

// TakeoverAwaitsPongs reports whether a few more pongs are all that a failover
// lacks. Sparing them would save little, and a lone carrier would take over 10 s.
func (m *Manager) TakeoverAwaitsPongs() bool {
	return m.NeedsPongs() && m.any(func(s *Session) bool { return s.Troubled && s.primaryStatus == standbySaysDead })
}

// A Pong is a relay's answer to a ping.
type Pong struct {
	On         joiner.CarrierID
	PathFailed bool
	// Bunched says that TCP delivered it along with another. The exit's answers to both may be in the next segment.
	Bunched bool
}

// HandlePong takes a relay's answer to a ping. A primary that may be taken for
// dead is probed once for each, as the arbiter assumes: a failed path, or an old
// Hello, asks only once a second by itself.
func (m *Manager) HandlePong(now Time, p Pong) {
	for _, s := range m.sessions {
		if !s.Troubled || s.search != nil {
			continue
		}
		if s.ease != 0 {
			// One relay has just said that it cannot reach a primary that was taken for slow. The others
			// say so only if they are given a packet, and a single one may be lost.
			if now < s.noPrimary && s.missed && !s.Core.ExitOverloaded() && !slices.Contains(s.unreachedOn, p.On) {
				s.Core.Probe(now)
			}
			continue
		}
		accused := s.primaryStatus == standbySaysDead || s.primaryStatus == othersSayDead || s.sparing(s.evidence())
		unheardFrom := s.unreached && !slices.Contains(s.unreachedOn, p.On) // this relay has yet to have its say
		if accused || unheardFrom || s.primaryStatus == nobodyKnows && p.PathFailed && m.NeedsPongs() && !m.host.Conditions(now).Congested {
			if !s.sendsRounds(now) {
				s.Core.Probe(now)
			}
			s.Hurry(now, p.On)
		}
	}
	m.answers.add(now, p)
}

// HandleNoExit takes a relay's word that it cannot reach an exit, and reports
// whether that is a session's primary. A relay is not trusted, so this only
// brings forward what would happen anyway.
func (m *Manager) HandleNoExit(now Time, on joiner.CarrierID, exit uint16) (primary bool) {
	m.answers.extend(now) // a carrier that is heard so often may not be pinged
	for _, s := range m.sessions {
		switch {
		case s.search != nil:
			s.search.unreached(m, exit)
			s.Unreached(now, on, exit)
		case exit == s.exit:
			primary, s.doubted, s.noPrimary = true, true, now+noExitLife
			s.hearRumour(now)
			s.cuts.note(now, on, exit)
			if !slices.Contains(s.unreachedOn, on) {
				s.unreachedOn = append(s.unreachedOn, on)
				if s.ease > 0 {
					s.Core.Probe(now) // a slow exit is asked too seldom for the other relays to have their say
				}
			}
		case exit == s.standby:
			s.noStandby, s.standbyMissed = now+noExitLife, exit == cmp.Or(s.keeper, exit)
		}
	}
	return primary
}
