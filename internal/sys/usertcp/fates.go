package usertcp

import (
	"math"
	"time"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/base/steer"
)

const (
	// An owner gets so many reports in a round trip, but they are at least and at most so far apart.
	reportsPerRound, minReportGap, maxReportGap = 10, 2 * time.Millisecond, 12 * time.Millisecond
	// New segments that leave within burstGap of each other show the link's rate when they arrive.
	burstGap = 200 * time.Microsecond

	// Loss is measured over lossMemory segments. A new connection counts as having seen priorSegments at priorLoss.
	lossMemory, priorSegments, priorLoss = 200, 4, 0.3
	// Probes are planned for a loss within these, so that all of them go unanswered only so often.
	leastLoss, mostLoss, unansweredRisk = 0.001, 0.5, 0.02
)

// A history is what the reports need to know of a flight.
type history struct {
	account   *account // nil if nobody is told
	number    uint32
	named     bool // a packet ends in it
	care      steer.Care
	writtenAt time.Duration

	size    int // on the wire
	copies  int
	volley  int  // the last so many, of which all but the first were sent with no news of a loss
	guessed bool // it has had such a copy
	missed  bool // and one because later segments had arrived
	// A transmission's place is the count of bytes that had been sent with it.
	firstPlace, secondPlace int64
	burstFrom               int64            // the place at which its burst began
	leftAt                  time.Duration    // its first copy
	copiedAt                [2]time.Duration // its last two others, the later first
}

// fates finds out what became of the first copy of each segment, and how long it took.
type fates struct {
	place     int64
	burstFrom int64
	newAt     time.Duration       // when the last new segment left
	unjudged  ring.Queue[*flight] // in the order of their first copies
	acked     []*flight           // by the acknowledgement in hand
	back      backQueue
	delay     time.Duration // the latest round trip, less the queue on the way back
	sampled   bool          // the first acknowledgement is reported even if it tells nothing, since a queue may stand by the next
	timed     timedFlight   // by the previous acknowledgement
	serial    uint32
	// loss is the share of the last so many first copies that were lost.
	loss, judged float64
}

type timedFlight struct {
	place, burstFrom int64
	arrival          time.Duration
}

// noteSent takes each segment that leaves with data.
func (s *sender) noteSent(now time.Duration, x run) {
	t, size := &s.fates, int(x.end-x.start)+headers
	t.place += int64(size)
	for i, f := range s.flightsIn(x) {
		if f.account == nil {
			continue
		}
		f.copies++
		f.volley++
		if f.copies == 1 {
			if now > t.newAt+burstGap {
				t.burstFrom = t.place
			}
			t.newAt = now
			f.size, f.firstPlace, f.burstFrom, f.leftAt = size, t.place, t.burstFrom, now
			t.unjudged.Push(f)
			continue
		}
		if i == 0 {
			f.account.report.Counts.Extra += uint32(size)
		}
		if f.copies == 2 {
			f.secondPlace = t.place
		}
		f.copiedAt = [...]time.Duration{now, f.copiedAt[0]}
		if f.resent && f.overtaken && f.sentAt == now {
			f.volley--
			f.countVolley(false)
			f.missed, f.volley = true, 1
		} else {
			f.guessed = true
		}
	}
}

// noteAck takes an acknowledgement, once its flights have been removed.
func (m *machine) noteAck(now time.Duration, in *segment, windowMoved bool) {
	t := &m.fates
	if len(m.accounts) == 0 {
		return
	}
	if a := m.lastAccount(); windowMoved && m.edgeOfPeer-a.takenTo > 2*int64(a.report.Room) {
		a.news = true // its exit may be waiting for room
	}
	var newest *flight
	bytes := 0
	for _, f := range t.acked {
		f.count()
		bytes += f.size
		if !f.missed && (newest == nil || f.firstPlace > newest.firstPlace) {
			newest = f
		}
	}
	if newest != nil {
		m.time(now, in, newest, bytes)
	}
	clear(t.acked)
	t.acked = t.acked[:0]
}

// count tells f's owner that it has arrived.
func (f *flight) count() {
	a := f.account
	r := &a.report
	a.news = true
	f.countVolley(true)
	if f.named && (r.Flags&steer.HasThrough == 0 || int32(f.number-r.Through) > 0) {
		r.Through = f.number
		r.Flags |= steer.HasThrough
	}
}

// countVolley counts f's last copies. Of several, it is not known how many arrived.
func (f *flight) countVolley(arrived bool) {
	if c := &f.account.report.Counts; f.volley > 1 {
		c.Copies += uint32(f.volley * f.size)
	} else if arrived {
		c.Delivered += uint32(f.size)
	}
}

// time measures f, the newest of the flights that an acknowledgement covers, which have so many bytes.
// The acknowledgement may have been delayed, or be for a later copy, so in general it only bounds the
// round trip. The estimate then moves no further than those bounds force it to.
func (m *machine) time(now time.Duration, in *segment, f *flight, bytes int) {
	t := &m.fates
	earliest, latest := m.causes(now, in, f)
	var back time.Duration
	if m.Timestamps {
		back = min(t.back.measure(now, in.timestamp), now-latest-m.info.MinRTT/2)
	}
	least, most := now-latest-back, now-earliest-back
	if latest == f.leftAt {
		t.judgeBefore(f)
	}
	if earliest == f.leftAt && !m.prompt(in, f) {
		least = 0
	}
	if least == most && latest == f.leftAt {
		t.timeTrain(f, now-back, bytes)
	}
	if t.sampled && least < most && least <= t.delay && t.delay <= most {
		return
	}
	t.delay = min(max(t.delay, least), most)
	if r := &f.account.report; f.named {
		r.Sample = steer.Sample{Number: f.number, Trip: steer.MicrosOf(t.delay + back), Arrival: steer.MicrosOf(f.writtenAt + t.delay)}
		r.Flags |= steer.HasSample
		t.sampled = true
	}
}

// causes returns between which times the segment left that drew an acknowledgement, whose newest flight is f.
func (m *machine) causes(now time.Duration, in *segment, f *flight) (earliest, latest time.Duration) {
	const tick = time.Millisecond
	// A timestamp is echoed only from a segment that arrived in order (RFC 7323, section 4.3).
	echoed := m.Timestamps && in.echo == m.echoed && f.end <= m.acked && len(in.sacks) == 0
	limit := now - m.info.MinRTT
	if echoed {
		limit = m.echoedAt + tick
	}
	latest = f.leftAt
	for _, g := range m.fates.acked {
		for _, at := range g.copiedAt {
			if at <= limit {
				latest = max(latest, at)
			}
		}
	}
	if echoed && latest >= m.echoedAt-tick && len(in.data) == 0 && len(m.fates.acked) > 1 {
		return latest, latest // it filled a hole, which is acknowledged at once
	}
	return f.leftAt, latest
}

// prompt reports whether an acknowledgement left as soon as its segment came, of which f is the newest (RFC 5681, section 4.2).
func (m *machine) prompt(in *segment, f *flight) bool {
	if len(in.data) > 0 {
		return false
	}
	if len(in.sacks) > 0 {
		// The first block has the segment that drew it, which may be a duplicate (RFC 2883).
		block := run{unwrap(uint32(in.sacks[0].Start), m.base, m.acked), unwrap(uint32(in.sacks[0].End), m.base, m.acked)}
		return block.end == f.end && block.end > m.acked
	}
	acked := m.fates.acked
	odd := len(acked) > 2 && f.end == m.next // an earlier one was lost, and this may have waited for a second segment
	return f.end-acked[0].start > int64(m.mss) && !odd
}

// judgeBefore settles the first copies that left before that of a witness, which has arrived.
// Those that were repeated in between tell nothing, whether or not they have arrived.
func (t *fates) judgeBefore(witness *flight) {
	for t.unjudged.Len() > 0 && (*t.unjudged.At(0)).firstPlace < witness.firstPlace {
		f := t.unjudged.Pop()
		copied := f.copies > 1 && f.secondPlace < witness.firstPlace
		known := !copied || !f.guessed
		if !known {
			continue
		}
		lost := copied || !f.arrived
		t.countFirst(lost)
		if r := &f.account.report; f.named && len(r.Firsts) < steer.MaxFirsts {
			r.Firsts = append(r.Firsts, steer.First{Number: f.number, Lost: lost})
		}
	}
}

func (t *fates) countFirst(lost bool) {
	t.judged = min(t.judged+1, lossMemory)
	t.loss -= t.loss / t.judged
	if lost {
		t.loss += 1 / t.judged
	}
}

// triesNeeded returns how many probes nearly always draw an answer, if acknowledgements are lost as often as segments.
func (t *fates) triesNeeded() int {
	loss := min(max(t.loss, leastLoss), mostLoss)
	return int(math.Ceil(math.Log(unansweredRisk) / math.Log(loss*(2-loss))))
}

// timeTrain counts the bytes since the last timed flight, if they left in its burst and all arrived.
func (t *fates) timeTrain(f *flight, arrival time.Duration, bytes int) {
	if last := t.timed; last.burstFrom == f.burstFrom && f.firstPlace-last.place == int64(bytes) {
		c := &f.account.report.Counts
		c.Train += uint32(bytes)
		c.TrainTook += steer.MicrosOf(max(arrival-last.arrival, 0))
	}
	t.timed = timedFlight{f.firstPlace, f.burstFrom, arrival}
}

// forgetUnjudged drops the flights that no witness will follow soon, so that few are kept.
func (t *fates) forgetUnjudged(now time.Duration) {
	for t.unjudged.Len() > 0 && (*t.unjudged.At(0)).arrived && now-(*t.unjudged.At(0)).leftAt > maxProbeGap {
		t.unjudged.Pop()
	}
}

// report calls tell for each owner whose report is due, and returns when the next will be. tell must not keep the report.
func (m *machine) report(now time.Duration, tell func(owner uint32, r *steer.Report)) (next time.Duration) {
	next = never
	for _, a := range m.accounts {
		if !a.news {
			continue
		}
		if now < a.reportAt {
			next = min(next, a.reportAt)
			continue
		}
		m.fates.serial++
		r := &a.report
		r.Serial, r.Clock, r.Least = m.fates.serial, steer.MicrosOf(now), steer.MicrosOf(m.info.MinRTT)
		r.Room = uint32(max(min(m.edgeOfPeer, m.acked+maxWindow)-a.takenTo, 0))
		if m.unsacked.found() {
			r.Flags |= steer.Blind
		}
		tell(a.owner, r)
		r.Flags, r.Firsts = r.Flags&steer.HasThrough, r.Firsts[:0]
		a.news, a.reportAt = false, now+min(max(m.info.MinRTT/reportsPerRound, minReportGap), maxReportGap)
		m.fates.forgetUnjudged(now)
	}
	return next
}
