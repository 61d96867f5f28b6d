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
	// DenseGap is the usual time between two retries. They come closer only when
	// time is short, since a fade would take them all.
	DenseGap, quickGap = 80 * time.Millisecond, 30 * time.Millisecond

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
	// Passive is set at the end that asks only along with what it sends. Its
	// latest round trip may be long past, so it goes by silence alone.
	Passive bool

	out, in silence // waiting for a receipt; waiting for any packet
	down    State   // Benched or Abandoned, or else Trial
	proven  bool
	clock
	bytes   int // delivered either way, until proven
	packets int
}

// silence counts the questions asked since the last answer.
type silence struct {
	asked       int
	since, last time.Duration // when the first and the last that count were asked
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
	Timeout time.Duration // by when an answer is overdue
	Slack   time.Duration // what a long round trip adds to the time before a path is abandoned
	Questions
}

// Questions is how many in a row must go unanswered before loss alone is an
// unlikely reason.
type Questions struct {
	ToBench, ToAbandon int

	fail float64       // the chance that one goes unanswered
	span time.Duration // how long it takes to ask ToAbandon
}

// QuestionsAt returns the Questions for a link with that loss each way.
func QuestionsAt(out, in float64) Questions {
	q := Questions{fail: min(max(1-(1-out)*(1-in), 0.05), 0.7)}
	tries := func(risk, fail float64) int { return int(math.Ceil(math.Log(risk) / math.Log(fail))) }
	// Loss can rise faster than it is measured, so a clean link is not trusted far.
	// But only the tries that the measured loss calls for must be spread out.
	q.ToBench, q.ToAbandon = tries(benchRisk, q.fail), tries(abandonRisk, max(q.fail, 0.35))
	q.span = max(time.Duration(tries(abandonRisk, q.fail))*DenseGap, time.Duration(q.ToAbandon)*quickGap)
	return q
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

// Abandon gives the path up, until it answers.
func (m *Monitor) Abandon(now time.Duration) {
	m.down = Abandoned
	m.out.ask(now, 1)
	m.in.ask(now, 1)
}

// Retry gives a path that is down a fresh time in which to answer.
func (m *Monitor) Retry(now time.Duration) {
	m.down, m.tries = Benched, 0
	m.out, m.in = silence{1, now - AbandonWithin, now}, silence{1, now - AbandonWithin, now}
	m.lastAsk, m.deadline = now, now+AbandonWithin
}

// Forgive forgets the questions that the path has yet to answer.
func (m *Monitor) Forgive() { m.out, m.in, m.lastAsk = silence{}, silence{}, m.worked }

// Asked notes a packet that the peer must answer.
func (m *Monitor) Asked(now time.Duration, enough int) {
	m.out.ask(now, enough)
	m.in.ask(now, enough)
	m.ask(now)
}

// AskedReceipt notes a packet that the peer must receipt, on any path.
func (m *Monitor) AskedReceipt(now time.Duration, enough int) {
	m.out.ask(now, enough)
	m.ask(now)
}

// Receipted notes a receipt for a packet that was sent on the path at a time.
func (m *Monitor) Receipted(size int, sent, now time.Duration) {
	m.through = max(m.through, sent)
	m.answered(&m.out, size, now)
}

// Heard notes a packet that arrived on the path.
func (m *Monitor) Heard(size int, now time.Duration) { m.answered(&m.in, size, now) }

// Silent reports whether the path owes an answer.
func (m *Monitor) Silent() bool { return m.out.asked+m.in.asked > 0 }

func (m *Monitor) answered(s *silence, size int, now time.Duration) {
	s.asked = 0
	m.recover()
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

// Gap returns how long a path may go unasked, and still leave time before the
// last call to wait for an answer, or at heavy loss for two.
func (t Timing) Gap() time.Duration {
	wait := time.Duration(min(1+2*t.fail, 2) * float64(t.Bare*5/4))
	return min(max(AbandonWithin-t.lead()-wait, MinGap), MaxGap)
}

// lead is how long before a deadline dense retries must begin.
func (t Timing) lead() time.Duration { return t.span + t.RTT }

// RetryGap returns the time from one dense retry to the next.
func (m *Monitor) RetryGap(now time.Duration, t Timing) time.Duration {
	left, tries := m.abandonAt(t)-t.RTT-now, t.ToAbandon-m.tries
	if left <= 0 || tries <= 0 {
		return DenseGap
	}
	least := quickGap
	if m.Delivering() {
		least = t.span / time.Duration(t.ToAbandon) // their answers may be on the way
	}
	return min(max(left/time.Duration(tries), least), DenseGap)
}

// LastCall returns when dense retries must begin, for enough of them to be
// answered before the path is abandoned.
func (m *Monitor) LastCall(t Timing) time.Duration { return m.abandonAt(t) - t.lead() }

// NextAsk returns when a path with no silence to end has gone unasked for gap.
// A question that nothing has vouched for may have been lost, and does not count.
func (m *Monitor) NextAsk(gap time.Duration) time.Duration {
	return max(min(m.lastAsk, m.through)+gap, m.lastAsk+min(gap, MinGap))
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
	switch {
	case now < m.Deadline(t):
	case now >= m.abandonAt(t):
		m.Abandon(now)
	default:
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

func (m *Monitor) abandonAt(t Timing) time.Duration {
	switch {
	case m.Passive:
		return m.earliest(func(s *silence) time.Duration { return s.since + max(AbandonWithin-MinGap-t.RTT, minPatience) })
	case m.Awaiting():
		return m.deadline + t.Slack
	}
	return never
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
