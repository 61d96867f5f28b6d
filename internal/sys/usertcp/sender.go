package usertcp

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/pacing"
	"larchway.example/larchway/internal/base/ring"
)

const (
	// So many segments may run ahead of the rate.
	burst = 16
	// With fewer segments in flight, a connection is carrying no bulk.
	thin = 48
	// Each byte that arrives pays for resending so many. Without that, a link that is
	// slower than the rate would fill with resends.
	resendShare = 2.5
	// Above floodLoss it pays for only floodShare, repeats included.
	floodLoss, floodShare = 0.45, 1.25
	// headers is about what IP and TCP add to a segment.
	headers = 52
	// maxProbeGap is the longest that a silent peer goes unasked.
	maxProbeGap = 2 * time.Second
)

// A flight is a segment that is not known to have arrived.
type flight struct {
	run
	sentAt      time.Duration
	serial      uint64 // of its latest transmission
	firstAt     time.Duration
	firstSerial uint64
	stamp       time.Duration // when its bytes first left
	resent      bool
	overtaken   bool // it was resent because a later one arrived
	covered     bool // it was repeated with no sign of its loss
	inherited   bool // the kernel sent it, and may have been told of its arrival
	trial       bool // it is larger than the path is thought to take, and has been sent once
	arrived     bool
	train       *train
	place       int           // in that
	repeats     int           // that are still planned
	repeatAt    time.Duration // of the next
	history
}

type transmission struct {
	*flight
	number uint64 // the flight's serial at the time
}

// A sender finds losses by time, as RACK does (RFC 8985). It has no congestion
// window: its owner sets the rate, and when the peer falls silent it only probes.
type sender struct {
	base  uint32
	scale uint8
	mss   int

	// buffer holds the bytes from acked on. acked <= next <= written, but for the FIN.
	buffer      []byte
	acked, next int64
	edgeOfPeer  int64
	closing     bool

	flights   []*flight                // by offset
	byTime    ring.Queue[transmission] // in the order of sending; some have arrived, or been sent again
	serial    uint64
	newest    uint64 // the latest transmission that arrived
	newestRTT time.Duration

	// A lost or delayed acknowledgement makes a sample long, and nothing makes
	// one short. So smoothed follows the short ones.
	smoothed time.Duration
	margin   time.Duration // before a probe; it grows while most probes prove needless
	reorder  time.Duration
	// samples are the latest round trips, resends' included. All are long only behind a queue.
	samples [3]time.Duration
	// For a while after a long queue, probes wait for the peak of late: each needless one would add to it.
	peak, queuedTo time.Duration
	// echoedAt is when the latest segment left whose timestamp has come back, or never if there are none.
	echoedAt time.Duration
	info     Info
	sampled  bool // info.RTT is newer than the last snapshot

	// So many probes have left, from the one with that serial on, and nothing that left after them has arrived.
	probes     int
	firstProbe uint64

	repeater
	labels
	fates    fates
	unsacked unsacked
	bucket   bucket
	path     pathSize
	rest     run // of a transmission that did not fit in one segment

	credit int // bytes that may be resent
	// most has arrived in one round trip, and reserve is what is left of that. It restarts
	// resending after a fade has taken all that the credit paid for.
	most, reserve, round int
	lately               int // the same as most, but it fades
	roundAt              time.Duration
	anyOrder             bool // the peer reads out of order, so a hole holds nothing else up
	rate                 float64
	pacer                pacing.Pacer
	movedAt              time.Duration // when a segment was last known to have arrived
	probedAt             time.Duration
	resentAt             time.Duration
	busySince            time.Duration
	sendAt               time.Duration // when nextSegment, having said no, may say yes
}

func newSender(s state) sender {
	return sender{
		echoedAt: never, fates: fates{delay: s.MinRTT, loss: priorLoss, judged: priorSegments},
		base: s.SendNext, scale: s.SendScale, mss: s.MSS, edgeOfPeer: int64(s.SendWindow),
		credit: 2 * s.MSS, smoothed: s.RTT, margin: s.RTT / 8, info: Info{RTT: s.MinRTT, MinRTT: s.MinRTT},
		rate: burst * float64(s.MSS) / max(s.RTT, time.Millisecond).Seconds(), sendAt: never,
	}
}

// inherit takes over the bytes that the kernel held, of which it had sent all but the last few.
func (s *sender) inherit(backlog []byte, unsent int) {
	s.buffer, s.next = backlog, int64(len(backlog)-unsent)
	s.info.Bytes = int(s.next)
	s.credit += min(s.info.Bytes, burst*s.mss)
	for from := int64(0); from < s.next; from += int64(s.mss) {
		// When they left is not known, so like resends they measure nothing.
		s.serial++
		f := &flight{run: run{from, min(from+int64(s.mss), s.next)}, serial: s.serial, resent: true, covered: true, inherited: true}
		s.flights = append(s.flights, f)
		s.byTime.Push(transmission{f, f.serial})
	}
}

func (s *sender) written() int64 { return s.acked + int64(len(s.buffer)) }
func (s *sender) unsent() int    { return int(max(s.written()-s.next, 0)) }

// finished reports that the peer has acknowledged the FIN.
func (s *sender) finished() bool { return s.closing && s.next > s.written() && len(s.flights) == 0 }

func (s *sender) snapshot() Info {
	if !s.sampled {
		s.info.RTT = s.least()
	}
	s.info.MSS, s.info.Segments, s.info.Unsent, s.sampled = s.mss, len(s.flights), s.unsent(), false
	return s.info
}

func (s *sender) acknowledged(now time.Duration, ack int64, in *segment) {
	if ack < s.acked {
		return
	}
	s.edgeOfPeer = ack + int64(in.window)<<s.scale
	s.watchHoles(now, ack, in)
	newest := s.remove(now, run{s.acked, ack}, nil)
	for _, block := range in.sacks {
		newest = s.remove(now, run{unwrap(uint32(block.Start), s.base, ack), unwrap(uint32(block.End), s.base, ack)}, newest)
	}
	data := min(ack, s.written())
	s.buffer, s.acked = s.buffer[data-s.acked:], data
	if len(s.buffer) == 0 {
		s.buffer = nil
	}
	if len(s.flights) > 0 && s.flights[0].start < ack {
		s.info.Bytes -= int(ack - s.flights[0].start)
		s.flights[0].start = ack
	}
	if ack < s.next && (len(s.flights) == 0 || s.flights[0].start > ack) {
		s.renege(now, ack)
	}
	if newest != nil && newest.serial > s.newest {
		s.newest, s.newestRTT = newest.serial, now-newest.sentAt
		if !newest.resent && !s.mayHaveWaited(newest) {
			s.measure(now, s.newestRTT)
		}
	}
	if s.newest >= s.firstProbe || len(s.flights) == 0 {
		s.probes = 0
	}
}

// remove takes out the flights within x, and returns whichever of them and newest was sent last.
func (s *sender) remove(now time.Duration, x run, newest *flight) *flight {
	first, _ := slices.BinarySearchFunc(s.flights, x.start, func(f *flight, offset int64) int { return cmp.Compare(f.start, offset) })
	last := first
	for ; last < len(s.flights) && s.flights[last].end <= x.end; last++ {
		f := s.flights[last]
		f.arrived, s.movedAt = true, now
		if f.account != nil && f.copies > 0 {
			s.fates.acked = append(s.fates.acked, f)
		}
		s.provePath(now, f)
		s.bucket.arrived(now, f, f.resent || f.firstSerial < s.newest)
		s.earn(now, int(f.end-f.start))
		s.info.Delivered, s.info.Bytes = s.info.Delivered+1, s.info.Bytes-int(f.end-f.start)
		if f.resent && now-f.sentAt < s.least()*3/4 {
			// It is the first copy that arrived.
			if f.covered {
				continue
			}
			s.info.Lost--
			if f.overtaken {
				s.reorder = min(s.reorder+s.info.MinRTT/32, s.smoothed/2)
			} else {
				s.margin = max(s.margin, min(s.margin+s.smoothed/64, s.usualMargin()))
			}
			continue
		}
		if f.resent && !f.overtaken && f.firstSerial > s.newest && s.probedInVain(f, x) {
			// All that went between its two copies is unanswered, so a long queue is
			// likelier than their loss. New segments will tell, as in F-RTO (RFC 5682).
			f.serial, f.sentAt, f.resent = f.firstSerial, f.firstAt, false
			s.margin = min(max(s.margin, now-f.sentAt-s.smoothed), maxProbeGap)
		} else if f.resent && !f.overtaken {
			s.margin = max(s.margin-s.smoothed/48, s.smoothed/16, time.Millisecond)
		}
		if newest == nil || f.serial > newest.serial {
			newest = f
		}
	}
	s.flights = slices.Delete(s.flights, first, last)
	return newest
}

// probedInVain reports that x, which covers a probe, most likely answers its first copy.
func (s *sender) probedInVain(f *flight, x run) bool {
	stamped := s.echoedAt != never && !s.unsacked.suspected() && f.sentAt > f.firstAt+4*stampTick
	if stamped && x.start == s.acked && s.echoedAt < f.firstAt+2*stampTick {
		return true
	}
	return f.serial > s.newest+burst/2 && s.mayBeFirst(f, x)
}

// mayBeFirst reports whether x can answer the first copy of f. A timestamp tells, as in
// RFC 3522, but only in a cumulative acknowledgement. After a fade a wrong yes costs seconds,
// and on a link that has never been fast, a wrong no.
func (s *sender) mayBeFirst(f *flight, x run) bool {
	if s.unsacked.suspected() || s.unsacked.filledBy == f.serial && !s.unsacked.refuted && s.echoedAt != never {
		return false
	}
	return s.echoedAt == never || s.most < burst/2*s.mss || x.start == s.acked && s.echoedAt < f.firstAt+2*stampTick
}

// renege sends again what the peer reported, and has since thrown away.
func (s *sender) renege(now time.Duration, from int64) {
	to := s.next
	if len(s.flights) > 0 {
		to = s.flights[0].start
	}
	s.info.Bytes += int(to - from)
	var again []*flight
	for ; from < to; from += int64(s.mss) {
		f := &flight{run: run{from, min(from+int64(s.mss), to)}, sentAt: now - s.timeout(), resent: true}
		again = append(again, f)
		s.byTime.Push(transmission{f, 0})
	}
	s.flights = append(again, s.flights...)
}

// pace returns the bytes a second that may be sent. While an exit steers, it holds
// only for resends, and keeps those that follow a fade from leaving all at once.
func (s *sender) pace() float64 {
	if !s.steered {
		return s.rate
	}
	return s.perRound(max(3*max(s.lately, s.round)/2, burst*s.mss))
}

// perRound returns the rate at which so many bytes take a round trip.
func (s *sender) perRound(bytes int) float64 {
	return float64(bytes) / max(s.smoothed, time.Millisecond).Seconds()
}

// due reports whether t has come, and otherwise sees to a wake-up.
func (s *sender) due(now, t time.Duration) bool {
	if t > now {
		s.sendAt = min(s.sendAt, t)
	}
	return t <= now
}

// nextSegment returns what to send now: resends first.
func (s *sender) nextSegment(now, heardAt time.Duration) (offset int64, data []byte, fin, ok bool) {
	s.sendAt = never
	rest := run{max(s.rest.start, s.acked), s.rest.end}
	s.rest = run{}
	if rest.start < rest.end && now-heardAt <= s.timeout() { // one piece is enough to ask a silent peer
		return s.segmentOf(s.firstPiece(rest))
	}
	for s.byTime.Len() > 0 && (s.byTime.At(0).arrived || s.byTime.At(0).number != s.byTime.At(0).serial) {
		s.byTime.Pop()
	}
	if s.unsacked.repeats > 0 {
		// These copies are part of sending a segment at all, so they do not wait for the rate.
		if x, ok := s.nextRepeat(now); ok {
			return s.segmentOf(s.firstPiece(x))
		}
	}
	gap := time.Duration(float64(s.mss) / s.pace() * float64(time.Second))
	lead := min(burst*gap, s.smoothed)
	if s.bucket.found(now) {
		lead = min(smallBurst*gap, lead)
	}
	if s.byTime.Len() == 0 && s.unsent() == 0 && !s.closing {
		s.byTime.Shrink()
		s.marks.Shrink()
		s.fates.unjudged.Shrink()
		s.planned = ring.Queue[repeat]{}
		return 0, nil, false, false
	}
	var f *flight
	if s.pacer.Ready(now + lead) {
		f = s.nextLost(now, heardAt)
	} else {
		s.sendAt = min(s.sendAt, s.pacer.Wake(now+lead)-lead)
		if !s.steered {
			return 0, nil, false, false
		}
	}
	if f == nil {
		f = s.nextNew(now, heardAt)
	}
	if f == nil {
		if x, ok := s.nextRepeat(now); ok {
			return s.segmentOf(s.firstPiece(x))
		}
		if len(s.flights) == 0 && s.unsent() > 0 && s.due(now, max(s.probeAt(heardAt), s.probedAt+s.timeout())) {
			s.probedAt = now
			return s.acked - 1, nil, false, true // asks for the window
		}
		return 0, nil, false, false
	}
	s.serial++
	f.sentAt, f.serial = now, s.serial
	if f.resent {
		s.planRepeats(now, f, s.repeatsOf(f))
	} else {
		f.firstAt, f.firstSerial = now, s.serial
		s.describe(f)
		s.bucket.sent(now, f, gap)
		if !f.trial {
			s.planRepeats(now, f, s.repeatsOf(f))
		}
	}
	s.byTime.Push(transmission{f, f.serial})
	return s.transmit(now, f)
}

func (s *sender) transmit(now time.Duration, f *flight) (offset int64, data []byte, fin, ok bool) {
	x := f.run
	if f.resent && len(s.flights) < thin && !s.anyOrder {
		x = s.collapse(f)
	}
	if f.resent {
		f.trial = false
		s.suspectPath(now, f, int(x.end-x.start))
		s.credit, s.resentAt = max(s.credit-int(x.end-x.start), 0), now
	}
	if f.resent || !s.steered {
		s.pacer.Spend(now, int(x.end-x.start)+headers, s.pace())
	}
	if !f.trial {
		x = s.firstPiece(x)
	}
	return s.segmentOf(x)
}

func (s *sender) segmentOf(x run) (offset int64, data []byte, fin, ok bool) {
	return x.start, s.buffer[x.start-s.acked : min(x.end, s.written())-s.acked], x.end > s.written(), true
}

func (s *sender) nextNew(now, heardAt time.Duration) *flight {
	room := min(int64(s.unsent()), s.edgeOfPeer-s.next)
	size := min(room, int64(s.fit()))
	if s.closing && s.next == s.written() {
		size = 1
	}
	// New bytes would tell nothing that the probes do not.
	silent := len(s.flights) >= burst && now-max(heardAt, s.busySince) > 2*s.timeout()
	// Nor may they take the place of a resend that waits for credit.
	owing := s.credit < s.mss && s.byTime.Len() > 0 && s.byTime.At(0).serial < s.newest
	if size <= 0 || silent || owing {
		return nil
	}
	if len(s.flights) == 0 {
		s.busySince = now
	}
	trial := s.startTrial(now, int(room))
	if trial {
		size = int64(s.wider())
	}
	f := &flight{run: run{s.next, s.next + size}, stamp: now, trial: trial}
	s.info.Bytes += int(size)
	s.next, s.flights = f.end, append(s.flights, f)
	return f
}
