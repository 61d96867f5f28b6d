package session

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// Bulk leaves in runs: full packets at one instant on one path, and then a pause.
// The kernel handles a run as one packet, and each wakes a thread at the exit, the
// relay and the client only once. Whatever is urgent goes between runs, and does
// not wait for the pause to end.

const (
	// A run takes the pacer as far ahead as the link allows, but only sharedRun
	// while anything urgent may have to queue behind it.
	sharedRun = 3 * time.Millisecond
	// urgentMemory is how long after one urgent flight another is expected.
	urgentMemory = time.Second
	// runPackets are as many as the kernel segments in one call.
	runPackets = 50
	// A fast session's run also makes up for a late timer, within these.
	lateRun, maxRun = 3 * time.Millisecond, 232 * MaxPacket
	// A path takes from minBias to all of its share of bulk, for up to biasLife.
	minBias, biasLife = 0.3, 2 * time.Minute
	narrowFor         = 30 * time.Second
	// runPadding is the most that a packet is padded by, to be as long as the rest.
	runPadding = 48
)

// run is the latest one.
type run struct {
	path  *path
	at    Time
	ahead time.Duration // of the pacer
	next  Time          // when the one after it is due, if bulk is waiting
	left  int           // bytes

	// narrowAt is when a path last showed a queue of its own. If that recurs,
	// the relays are the bottleneck, and bulk is striped finely and evenly until narrowTo.
	narrowAt, narrowTo Time

	urgentAt Time
	queue    time.Duration // mean, beyond what runs explain
}

func (r *run) noteNarrow(now Time, rtt time.Duration) {
	if r.narrowAt > 0 && now-r.narrowAt < 5*rtt {
		r.narrowTo = now + narrowFor
	}
	r.narrowAt = now
}

// running reports whether bulk can join a run now.
func (s *Session) running() bool {
	r := &s.route.run
	return r.left > 0 && r.at == s.now && s.control.Within(s.now, r.ahead)
}

// pickBulk returns the path for a packet of bulk, or nil if it must wait.
func (s *Session) pickBulk(usable []*path, h rate.Haste) *path {
	r := &s.route.run
	if s.running() && slices.Contains(usable, r.path) && r.path.suits(h, usable) {
		return s.continued(h)
	}
	p := s.pick(usable, h)
	if p == nil {
		return nil
	}
	if !s.paced(p) {
		r.next = min(s.wakeAt, r.at+r.ahead+lateRun)
		return nil
	}
	if h := &p.share; s.now >= h.biasTo {
		h.bias, h.biasTo = minBias+(1-minBias)*s.random.Float64(), s.now+s.jitter(biasLife)
	}
	longest := min(s.control.Burst(), s.rtt()/8, s.control.Time(runPackets*MaxPacket))
	if s.now < r.urgentAt+urgentMemory {
		longest = min(longest, sharedRun)
	}
	// A queue may be one relay's, which is slower than the link and holds a run for longer.
	longest -= time.Duration(float64(longest) * min(r.queue.Seconds()/s.control.Tolerance().Seconds(), 1))
	if s.now < r.narrowTo {
		longest, p.share.bias = 0, 1
	}
	r.path, r.at, r.ahead = p, s.now, longest/3+s.jitter(longest*2/3+1)
	r.left = min(s.control.Bytes(r.ahead+lateRun), maxRun)
	return p
}

// continued returns the run's path, if the window and the account's limit allow.
func (s *Session) continued(h rate.Haste) *path {
	if p := s.route.run.path; s.admits(h) && s.allowed(p) && (!p.SelfPaced || s.continuesSteered(p)) {
		return p
	}
	return nil
}

// continueRun adds unprotected bulk to the run, if that is next. A fast session
// thus weighs its choices once a run, not once a packet.
func (s *Session) continueRun(d *draft) *path {
	if !s.running() || s.inTrain() || s.standing(s.route.run.path) == standingNone || s.datagrams.len()+s.signals.urgent.Len() > 0 {
		return nil
	}
	next := s.turns.peek()
	if next == nil || next.lane() != noLane || next.class() <= 1 {
		return nil
	}
	p := s.continued(rate.Unhurried)
	if p != nil {
		s.turns.served(next, next.addData(d))
		s.addFrames(d, workStream, noLane)
		s.chargeRun(d)
	}
	return p
}

// fillUp makes a nearly full packet as long as the session's full ones.
func (s *Session) fillUp(d *draft) {
	if spare := MaxPacket - s.trim() - len(d.bytes); 0 < spare && spare <= runPadding {
		d.pad(spare)
	}
}

func (s *Session) chargeRun(d *draft) {
	s.fillUp(d)
	r := &s.route.run
	r.left, d.bulk = r.left-len(d.bytes), true
	s.chargeBiased(r.path, len(d.bytes), r.path.share.bias)
}

// urgentAhead returns how far ahead of the pacer an urgent packet may go: as far as the last run did.
// Any further, and a shallow buffer would drop a short flight's repair.
func (s *Session) urgentAhead() time.Duration {
	r := &s.route.run
	return max(r.at+r.ahead-s.now, 0)
}
