package session

import (
	"time"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/session/rate"
)

// A relay that runs TCP itself reports what becomes of each segment. Those reports are to the
// uplink's controller what receipts are on a quic carrier. A receipt cannot stand in for them,
// since it waits behind every hole. See journal/one-controller-for-tcp.md.

const (
	// A relay has stopped reporting if a packet has been receipted that left so long after its last report.
	reportSilence = 2 * time.Second
	// maxFed bounds the packets that are remembered for reports.
	maxFed = 1 << 15
	// A relay may charge the controller so many bytes of its own for each that it is given, and so many at first.
	extraShare, firstExtra = 5, 64 << 10
	// Beyond the repeats that it was told to send, that share is only cleanExtra, and extraPerLoss times what it says is lost.
	cleanExtra, extraPerLoss = 0.1, 6
	// framing is the most that a join and a carrier add to a packet inside TCP.
	framing = 50
	// segmentHeaders is what IP and TCP add to that.
	segmentHeaders = 52
)

// A feed is what an exit knows of a path from its relay's reports.
type feed struct {
	reachTest
	testimony testimony
	blind     bool // see steer.Blind
	heardAt   Time
	serial    uint32
	counts    steer.Counts
	clock     uint32        // the exit's, less the relay's, in microseconds
	trunk     time.Duration // round trip
	least     time.Duration // round trip of the relay's TCP

	// sent holds the packets up to the path's next. Those below through have arrived, or will be resent.
	sent    ring.Queue[fedPacket]
	through uint64
	// The peer's window takes bytes until the path has sent edge in all.
	total, edge uint64

	delay  rate.Delay // of the link, with no wait for holes
	extra  int        // bytes that its relay may yet charge
	away   int        // bytes that it may yet say have arrived
	streak int        // first copies lost in a row
	slowTo Time       // it has lately fallen behind the other paths
}

type fedPacket struct {
	rate.Stamp
	charged bool   // to the controller; if not, the stamp only places it among those that are
	judged  bool   // the fate of its first copy has been told
	total   uint64 // of the path, with this packet
}

// steered reports that the uplink's controller paces p.
func (p *path) steered() bool { return p.feed != nil && p.feed.reach >= reachAssumed && !p.feed.blind }

// bare returns the least round trip that the relay has ever seen, with the trunk's.
func (f *feed) bare() time.Duration { return f.trunk + f.least }

// fed returns what is remembered of a packet, or nil.
func (p *path) fed(number uint64) *fedPacket {
	f := p.feed
	if back := p.next - number; number < p.next && back <= uint64(f.sent.Len()) {
		return f.sent.At(f.sent.Len() - int(back))
	}
	return nil
}

// unreported says that p's relay has long owed a report. It may have gone back to a release that drops packets with a care.
func (s *Session) unreported(p *path) bool {
	oldest := p.fed(p.feed.through)
	return oldest != nil && s.now > max(oldest.At, p.feed.heardAt)+reportSilence
}

// unwrap returns the latest number of p that ends in those bits.
func (p *path) unwrap(low uint32) uint64 { return p.next - 1 - uint64(uint32(p.next-1)-low) }

// remember adds the path's next packet, which has so many bytes.
func (f *feed) remember(e fedPacket, size int) {
	f.total += uint64(size)
	f.away += size + segmentHeaders
	e.total = f.total
	f.allow(int(min(cleanExtra+extraPerLoss*f.testimony.loss.Value, extraShare) * float64(size)))
	if f.sent.Len() == maxFed {
		f.sent.Pop()
	}
	f.sent.Push(e)
}

// allow lets the relay charge so many more bytes.
func (f *feed) allow(n int) { f.extra = min(f.extra+n, maxSteered) }

// HandleReport takes a report of a path's relay. It may be a lie; see feed_audit.go.
func (s *Session) HandleReport(now Time, id PathID, r *steer.Report) {
	s.now = now
	p := s.path(id)
	if p == nil || p.closed || !p.SelfPaced || p.next == 0 {
		return
	}
	if p.feed == nil {
		p.feed = &feed{serial: r.Serial - 1, counts: r.Counts, extra: firstExtra, delay: rate.NewDelay(p.delay.Least())}
		p.feed.testimony = testimony{from: now, fullAt: now}
	}
	f := p.feed
	if int32(r.Serial-f.serial) <= 0 {
		return
	}
	f.serial, f.heardAt, f.blind, f.least = r.Serial, now, r.Flags&steer.Blind != 0, r.Least.Duration()
	s.timeFullWindow(p)
	s.takeRoom(p, r)
	f.countLosses(now, r.Firsts)
	if r.Flags&steer.HasThrough != 0 {
		f.through = max(f.through, min(p.unwrap(r.Through)+1, p.next))
	}
	sampled := p.fed(p.unwrap(r.Sample.Number))
	if r.Flags&steer.HasSample == 0 || f.trunk == 0 {
		sampled = nil
	}
	if sampled != nil {
		f.delay.Add(now, f.trunk+r.Sample.Trip.Duration(), sampled.Stamp, uint32(r.Sample.Arrival)+f.clock)
	}
	if p.steered() && s.turns.ordered {
		s.checkCount(p, grown(r.Counts.Delivered, f.counts.Delivered)+grown(r.Counts.Copies, f.counts.Copies))
		s.audit(p.uplink)
		if !s.discredited(p) {
			s.steerBy(p, r, sampled)
		}
	} else {
		f.testimony.claimed = f.total // its counts are not used, and so not checked
	}
	f.counts = r.Counts
	s.forgetFed(p)
}

// takeRoom notes how far the peer's window reaches, and times the trunk.
func (s *Session) takeRoom(p *path, r *steer.Report) {
	f, taken := p.feed, p.fed(p.unwrap(r.Taken))
	if taken == nil {
		return
	}
	f.edge = taken.total + uint64(r.Room)
	trunk := max(s.now-taken.At-(r.Clock-r.TakenAt).Duration(), time.Microsecond)
	if f.trunk == 0 {
		f.clock = uint32((s.now - trunk/2).Microseconds()) - uint32(r.Clock)
		f.trunk = trunk
		if p.pipe.least > 0 && p.pipe.least < trunk+f.least+sameEnd {
			f.reach = reachClient
		}
	}
	f.trunk += (trunk - f.trunk) / 8
	f.trunk = min(f.trunk, trunk)
}

// forgetFed drops the packets that no report is likely to name.
func (s *Session) forgetFed(p *path) {
	f, through := p.feed, p.fed(p.feed.through-1)
	if through == nil {
		return
	}
	for keepFrom := through.At - f.least; f.sent.At(0).At < keepFrom; {
		f.sent.Pop()
	}
}

// grown returns by how much one of a relay's counts has grown.
func grown(count, last uint32) int { return min(max(int(int32(count-last)), 0), maxSteered) }

// steerBy passes a report on to the controller. sampled is the packet whose delay it has, or nil.
func (s *Session) steerBy(p *path, r *steer.Report, sampled *fedPacket) {
	f, u := p.feed, s.uplink(p.uplink)
	t := &f.testimony
	f.extra = min(f.extra, firstExtra+extraShare*p.inflight) // what has been receipted is not sent again
	if extra := min(grown(r.Counts.Extra, f.counts.Extra), f.extra); extra > 0 {
		f.extra, f.away = f.extra-extra, f.away+extra
		t.charged += float64(extra)
		if s.demoted(p) {
			extra /= demotedDiscount
		}
		u.control.Resent(s.now, extra)
	}
	copies := float64(grown(r.Counts.Copies, f.counts.Copies)) * (1 - u.control.Loss().Measured())
	var through rate.Stamp
	if e := p.fed(f.through - 1); e != nil {
		through = e.Stamp
		u.throughAt = max(u.throughAt, e.At)
	}
	arrived := min(grown(r.Counts.Delivered, f.counts.Delivered)+int(copies), f.away)
	f.away = min(f.away-arrived, firstExtra+extraShare*p.inflight)
	u.control.Arrived(s.now, through, arrived)

	slow := s.now < f.slowTo // a path's own trouble says nothing about the link that all share
	for _, first := range r.Firsts {
		f.streak++
		if !first.Lost {
			f.streak = 0
		}
		e := p.fed(p.unwrap(first.Number))
		if e == nil || !e.charged || e.judged {
			continue
		}
		e.judged = true
		t.loss.Count(first.Lost, pathLossMemory)
		if !slow {
			u.control.Resolved(s.now, e.Stamp, f.streak)
		}
	}
	if bytes := grown(r.Counts.Train, f.counts.Train); bytes > 0 && !slow {
		train := rate.Train{Bytes: float64(bytes), Took: min((r.Counts.TrainTook - f.counts.TrainTook).Duration(), time.Minute)}
		t.trains = rate.Train{Bytes: t.trains.Bytes + train.Bytes, Took: t.trains.Took + train.Took}
		if !s.demoted(p) {
			u.control.Timed(s.now, train)
		}
	}
	if sampled != nil && sampled.charged && !slow {
		s.steerByDelay(p, sampled.Stamp, r.Sample)
	}
}

func (s *Session) steerByDelay(p *path, e rate.Stamp, sample steer.Sample) {
	u, arrival := s.uplink(p.uplink), uint32(sample.Arrival)+p.feed.clock
	least, bare := p.feed.delay.Least(), p.feed.bare()
	siblings := func(o *path) bool { return o.steered() && o.uplink == p.uplink && o.feed.delay.Measured() }
	for _, o := range s.paths {
		if siblings(o) && s.standing(o) <= s.standing(p) {
			least, bare = min(least, o.feed.delay.Least()), min(bare, o.feed.bare())
		}
	}
	least = max(least, s.leastTrip()) // whatever a relay says
	if !u.measured {
		u.measured = true
		u.control.Start(least)
	}
	if u.control.Delayed(s.now, e, &p.feed.delay, least) {
		for _, o := range s.paths {
			if siblings(o) {
				o.feed.delay.Rebase()
			}
		}
	}
	s.route.run.queue += (max(p.feed.delay.Queue-p.feed.delay.Noise, 0) - s.route.run.queue) / 16
	if s.align(p, dated{e.At, arrival}) {
		// Whatever the relay says, the packet has not waited for longer than it has been gone.
		gone := max(s.now-e.At-s.leastTrip(), 0)
		// Nor for longer than its round trip shows. A path that was aligned in a fade can have too low a base.
		gone = min(gone, max(p.feed.trunk+sample.Trip.Duration()-bare, 0))
		if e.Total > u.audit.read {
			u.audit.read = e.Total
			p.feed.testimony.readings++
		}
		u.control.Queued(s.now, e, min(p.feed.delay.QueueOf(e.At, arrival), gone))
	}
}

// leastTrip returns a round trip that receipts show the link to have at least. Even the quickest of them may have waited.
func (s *Session) leastTrip() time.Duration { return s.pipes.least * 3 / 4 }

// linkDelay returns the meter of the queue on p's link.
func (p *path) linkDelay() *rate.Delay {
	if p.feed != nil {
		return &p.feed.delay
	}
	return &p.delay
}
