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

	// ProbeEvery is the longest that a path in use goes without being asked
	// for an answer.
	ProbeEvery = 400 * time.Millisecond
	// abandonWithin runs from the freeze. It leaves a margin, for late timers,
	// under the 3 s that are promised.
	abandonWithin = 2700 * time.Millisecond
	// A path whose receipts take this long could never meet that limit. It is
	// slow and not frozen for as long as they keep coming.
	slowPath    = 2 * time.Second
	minPatience = 1500 * time.Millisecond

	// askSpacing makes questions count separately only if their answers would
	// travel separately.
	askSpacing = 15 * time.Millisecond
	// benchRisk is the accepted chance that loss alone benches a path. A false
	// bench costs only a pause.
	benchRisk = 0.002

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
}

func (s *silence) ask(now time.Duration, enough int) {
	switch {
	case s.asked == 0:
		*s = silence{asked: 1, since: now, last: now}
	case s.asked < enough && now-s.last >= askSpacing:
		s.asked, s.last = s.asked+1, now
	}
}

// Timing is what the monitor needs to know of the path.
type Timing struct {
	RTT     time.Duration
	Timeout time.Duration // by when an answer is overdue
	Enough  int           // unanswered questions that bench the path
}

// Enough returns how many questions in a row must go unanswered before loss
// alone is an unlikely reason.
func Enough(loss float64) int {
	fail := min(max(1-(1-loss)*(1-loss), 0.05), 0.7)
	return int(math.Ceil(math.Log(benchRisk) / math.Log(fail)))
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
	m.lastAsk = now
	m.out.ask(now, enough)
	m.in.ask(now, enough)
}

// Receipted notes a receipt for a packet that was sent on the path at a time.
func (m *Monitor) Receipted(size int, sent, now time.Duration) {
	m.lastThrough, m.limit = max(m.lastThrough, sent), 0
	if m.Awaiting() && m.down != Abandoned && now-m.lastThrough < slowPath {
		m.limit = m.lastThrough + abandonWithin
	}
	m.answered(&m.out, size)
}

// Awaiting reports whether nothing is known to have arrived since the latest question.
func (m *Monitor) Awaiting() bool { return m.lastAsk > m.lastThrough }

// Heard notes a packet that arrived on the path.
func (m *Monitor) Heard(size int) { m.answered(&m.in, size) }

func (m *Monitor) answered(s *silence, size int) {
	s.asked = 0
	if m.out.asked == 0 && m.in.asked == 0 {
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
		if s.asked < t.Enough {
			return never
		}
		return s.last + t.Timeout
	})
}

// The freeze may precede the first unanswered question by a round trip, in
// which answers were still on their way, and then the gap between probes.
func (m *Monitor) abandonAt(t Timing) time.Duration {
	patience := max(abandonWithin-ProbeEvery-t.RTT, minPatience)
	at := m.earliest(func(s *silence) time.Duration { return s.since + patience })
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
