// Package health decides whether a path still delivers.
//
// A path is alive while both directions show it: packets sent on it are
// receipted, on any path, and packets arrive on it. Silence counts only from a
// packet that asked for an answer, so an idle path is never blamed.
//
//	trial → proven ⇄ benched → abandoned, and back when it answers
package health

import (
	"math"
	"time"
)

// State is what a path may be used for.
type State uint8

// The states. A path that is benched or abandoned returns to Trial or Proven.
const (
	Trial     State = iota // delivers, but may yet freeze
	Proven                 // has carried more than a censor's allowance
	Benched                // silent for a few round trips: probed, and given no data
	Abandoned              // silent for so long that chance cannot explain it
)

func (s State) String() string { return [...]string{"trial", "proven", "benched", "abandoned"}[s] }

const (
	// Censors freeze a connection after 16 to 20 KB, or about 25 packets.
	provenBytes   = 40 << 10
	provenPackets = 50

	// A path in use is asked for an answer this often, by how much of its 3 s
	// the retries may need.
	MinGap, MaxGap = 400 * time.Millisecond, 1200 * time.Millisecond
	// DenseGap is the least time between two retries.
	DenseGap = 80 * time.Millisecond
	// AbandonWithin runs from the freeze. It leaves a margin, for late timers,
	// under the 3 s that are promised.
	AbandonWithin = 2700 * time.Millisecond
	// A path whose receipts take this long could never meet that limit. It is
	// slow and not frozen for as long as they keep coming.
	slowPath    = 2 * time.Second
	minPatience = AbandonWithin - MaxGap
	// rested is a pause in questions so long that nobody relied on the path.
	rested = MaxGap + MinGap

	// askSpacing makes questions count separately only if their answers would
	// travel separately.
	askSpacing = 15 * time.Millisecond
	// The accepted chances that loss alone benches a path, which costs only a
	// pause, and that it has one abandoned, which may cost a dial.
	benchRisk, abandonRisk = 0.002, 1e-5

	never = time.Duration(math.MaxInt64)
)

// Monitor watches one path. The zero value is a path on trial.
type Monitor struct {
	out, in silence // waiting for a receipt; waiting for any packet
	down    State   // Benched or Abandoned, or else Trial
	proven  bool
	// lastAsk is when the latest question was sent, and lastThrough when the
	// latest packet was that is known to have arrived.
	lastAsk, lastThrough time.Duration
	// limit is when the path is abandoned however late its receipts come, or 0.
	// A receipt shows that the path worked when the packet left, and no later.
	limit   time.Duration
	bytes   int // delivered either way, until proven
	packets int
}

// silence counts the questions asked since the last answer.
type silence struct {
	asked       int
	since, last time.Duration // when the first and the last that count were asked
	sure        time.Duration // before since, the latest proof that the path worked
}

func (s *silence) ask(now time.Duration, enough int) {
	switch {
	case s.asked == 0:
		s.asked, s.since, s.last = 1, now, now
	case s.asked < enough && now-s.last >= askSpacing:
		s.asked, s.last = s.asked+1, now
	}
}

// Timing is what the monitor needs to know of the path.
type Timing struct {
	RTT     time.Duration // the least of late
	Bare    time.Duration // with no queue
	Back    time.Duration // the longest that an arriving packet can have been on its way
	Timeout time.Duration // by when an answer is overdue
	Questions
}

// Questions is how many in a row must go unanswered before loss alone is an
// unlikely reason.
type Questions struct{ ToBench, ToAbandon int }

// QuestionsAt returns the Questions for a link with that loss each way.
func QuestionsAt(out, in float64) Questions {
	fail := min(1-(1-out)*(1-in), 0.7)
	tries := func(risk, fail float64) int { return int(math.Ceil(math.Log(risk) / math.Log(fail))) }
	// Loss can rise faster than it is measured, so a clean link is not trusted far.
	return Questions{tries(benchRisk, max(fail, 0.05)), tries(abandonRisk, max(fail, 0.35))}
}

// State returns the path's state.
func (m *Monitor) State() State {
	if m.down == Trial && m.proven {
		return Proven
	}
	return m.down
}

// Delivering reports whether the path is on trial or proven.
func (m *Monitor) Delivering() bool { return m.down == Trial }

// Proven reports whether the path was ever proven.
func (m *Monitor) Proven() bool { return m.proven }

// Prove takes the path as proven, because its carrier was under an earlier join.
func (m *Monitor) Prove() { m.proven = true }

// Abandon takes the peer's word that the path is dead.
func (m *Monitor) Abandon(now time.Duration) {
	m.down, m.limit = Abandoned, 0
	m.Asked(now, 1)
}

// Asked notes a packet that the peer must answer.
func (m *Monitor) Asked(now time.Duration, enough int) {
	for _, s := range [...]*silence{&m.out, &m.in} {
		if s.asked == 0 && now-m.lastAsk > rested {
			s.sure = now
		}
		s.ask(now, enough)
	}
	m.lastAsk = now
}

// Receipted notes a receipt for a packet that was sent on the path at a time.
// A patient monitor lets a slow path pause for longer.
func (m *Monitor) Receipted(size int, sent, now time.Duration, patient bool) {
	m.lastThrough, m.limit = max(m.lastThrough, sent), 0
	switch {
	case !m.Awaiting():
	case patient && now-m.lastThrough >= slowPath:
		m.limit = now + minPatience
	default:
		m.limit = max(m.lastThrough, now-slowPath) + AbandonWithin
	}
	m.answered(&m.out, size, m.lastThrough)
}

// Through returns when the latest packet was sent that is known to have arrived.
func (m *Monitor) Through() time.Duration { return m.lastThrough }

// Silent reports whether the path owes an answer.
func (m *Monitor) Silent() bool { return m.out.asked+m.in.asked > 0 }

// Awaiting reports whether nothing is known to have arrived since the latest question.
func (m *Monitor) Awaiting() bool { return m.lastAsk > m.lastThrough }

// Heard notes a packet that arrived on the path.
func (m *Monitor) Heard(size int, now time.Duration) { m.answered(&m.in, size, now) }

func (m *Monitor) answered(s *silence, size int, sure time.Duration) {
	s.asked, s.sure = 0, sure
	if !m.Silent() {
		m.down = Trial
	}
	if !m.proven {
		m.bytes, m.packets = m.bytes+size, m.packets+1
		m.proven = m.bytes >= provenBytes && m.packets >= provenPackets
	}
}

// Overdue returns when an answer is, or became, overdue. It is the largest
// duration while none is awaited.
func (m *Monitor) Overdue(t Timing) time.Duration {
	return m.earliest(func(s *silence) time.Duration { return s.since + t.Timeout })
}

// Gap returns how long a path may go unasked, and still leave time to wait
// for two answers before the last call.
func (t Timing) Gap() time.Duration {
	return min(max(AbandonWithin-t.lead()-2*t.Bare*5/4, MinGap), MaxGap)
}

// lead is how long before a deadline dense retries must begin.
func (t Timing) lead() time.Duration { return time.Duration(t.ToAbandon)*DenseGap + t.RTT }

// LastCall returns when dense retries must begin, for enough of them to be
// answered before the path is abandoned.
func (m *Monitor) LastCall(t Timing) time.Duration { return m.abandonAt(t) - t.lead() }

// NextAsk returns when a path with no silence to end has gone unasked for gap.
// A question that nothing has vouched for may have been lost, and does not count.
func (m *Monitor) NextAsk(gap time.Duration) time.Duration {
	return max(min(m.lastAsk, m.lastThrough)+gap, m.lastAsk+min(gap, MinGap))
}

// Deadline returns when the state worsens unless an answer comes.
func (m *Monitor) Deadline(t Timing) time.Duration {
	switch m.down {
	case Abandoned:
		return never
	case Benched:
		return m.abandonAt(t)
	}
	return min(m.benchAt(t), m.abandonAt(t))
}

// Tick moves the state on as time passes.
func (m *Monitor) Tick(now time.Duration, t Timing) {
	if m.limit > 0 && now >= m.limit {
		m.Abandon(now)
	} else if now >= m.abandonAt(t) {
		m.down = Abandoned
	} else if m.down == Trial && now >= m.benchAt(t) {
		m.down = Benched
	}
}

func (m *Monitor) benchAt(t Timing) time.Duration {
	return m.earliest(func(s *silence) time.Duration {
		if s.asked < t.ToBench {
			return never
		}
		return s.last + t.Timeout
	})
}

// The freeze may have come right after the latest proof of life, and a packet
// that arrived is proof only of up to a round trip earlier. A queue can make
// it earlier still, so a busy path is allowed no more than one asked every MinGap.
func (m *Monitor) abandonAt(t Timing) time.Duration {
	at := m.earliest(func(s *silence) time.Duration {
		froze, patience := s.sure, minPatience
		if s == &m.in {
			froze -= max(t.RTT, t.Back)
			patience = max(minPatience-max(t.Back-t.Bare, 0), MinGap)
		}
		return max(min(froze, s.since-MinGap-t.RTT)+AbandonWithin, s.since+patience)
	})
	if m.limit > 0 {
		at = min(at, m.limit)
	}
	return at
}

func (m *Monitor) earliest(at func(*silence) time.Duration) time.Duration {
	t := never
	if m.out.asked > 0 {
		t = at(&m.out)
	}
	if m.in.asked > 0 {
		t = min(t, at(&m.in))
	}
	return t
}
