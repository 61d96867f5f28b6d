package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/health"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/receipt"
	"larchway.example/larchway/internal/session/wire"
)

// PathID names a path. The client chooses ids, and they only grow.
type PathID uint32

// PathState is a path's health.
type PathState = health.State

// The states of a path.
const (
	Trial     = health.Trial
	Proven    = health.Proven
	Benched   = health.Benched
	Abandoned = health.Abandoned
)

const (
	// maxPaths leaves room, beside four carriers, for paths that have just closed.
	maxPaths = 8
	// A closed path's last receipts are still worth having for this long:
	// without them, what it delivered just before it froze is sent again.
	closedLinger = 40 * time.Second
	// maxLateness bounds how long one late answer makes a path wait for the next.
	maxLateness = 1200 * time.Millisecond
	defaultRTT  = 100 * time.Millisecond
)

// path is the core's view of one join.
type path struct {
	Traits
	id       PathID
	sender   sender
	uplink   UplinkID
	placed   signal // tells the peer its uplink
	told     bool   // it has been raised
	adds     bool   // see uplinks_both.go
	closed   bool   // kept only for its receipts
	retired  bool   // its relay is draining
	paused   bool   // nothing may be sent on it for now
	blocked  bool   // see BlockPath
	reported PathState
	health   health.Monitor
	verdict  signal // tells the peer that it is abandoned, retired or closed

	// Sending. sent holds the numbers from next-sent.Len() up to next, and
	// those before index judged are no longer in flight.
	sent        ring.Queue[sentPacket]
	next        uint64
	judged      int
	skipAt      uint64 // the next number to leave out
	inflight    int    // bytes
	receipted   uint64 // one more than the largest number receipted
	receiptedAt Time   // when a packet last was
	reorder     time.Duration
	downAt      Time // when it was last seen benched; older packets measure nothing
	askedAt     Time // when it last carried a packet that needs an answer
	unanswered  int  // such packets, since it last owed none
	probeAt     Time // the earliest time for another probe
	probeWanted bool // Probe has been called since it was last asked
	delay       rate.Delay
	trip
	alignment alignment
	loss      rate.Mean
	streak    int // packets lost in a row
	blackHole blackHole
	share     share
	pipe      pipe  // only if it is SelfPaced
	feed      *feed // only while its relay reports on it

	// Receiving.
	arrived receipt.Log
	news    int  // how many more receipts should speak of it
	owedAt  Time // when the peer must have a packet on it
	probed  bool // and that packet must hold a receipt, which dates it
	heardAt Time
	usedAt  Time // when it last brought more than receipts and probes

	bytesSent, bytesReceived uint64
}

// PathStatus is a snapshot of a path.
type PathStatus struct {
	ID        PathID
	Traits    Traits
	State     PathState
	Proven    bool // ever
	Throttled bool // delivers far less than its siblings
	RTT       time.Duration
	Loss      float64
	Awaiting  bool // it owes an answer
	LastHeard Time
	Worked    Time // when it is last known to have worked both ways

	BytesSent, BytesReceived uint64
}

// AddPath starts using a join. The client calls it when the exit accepts the
// join, and the exit on the join's first packet. rtt is the handshake's
// estimate, or 0. proven says that the carrier was proven under an earlier join.
func (s *Session) AddPath(now Time, id PathID, traits Traits, rtt time.Duration, proven bool) {
	s.now = now
	if s.detached || s.path(id) != nil {
		return
	}
	if len(s.paths) == maxPaths {
		s.evictPath()
	}
	if rtt <= 0 {
		rtt = s.rtt()
	}
	p := &path{
		Traits:  traits,
		id:      id,
		sender:  traits.sender(),
		delay:   rate.NewDelay(rtt),
		share:   share{weight: 1, pass: s.route.pass},
		askedAt: now - keepAliveMax, // so the client probes it at once
		owedAt:  Never,
		trip:    trip{lateSince: Never},
		heardAt: now,
		skipAt:  s.nextSkip(0),
	}
	p.arrived.Stalls, p.health.Passive = traits.Resends, s.config.Role == Exit
	p.verdict = signal{kind: pathSignal, path: p}
	if proven {
		p.health.Prove()
		p.reported = Proven
		if s.config.Role == Client {
			s.raise(&p.verdict)
		}
	}
	if !traits.SelfPaced {
		s.control.Joined(s.now, rtt)
	}
	s.doubtQuietPaths()
	s.relieveSilentPaths(rtt)
	// Joins can reach the exit in any order, and both ends must agree on which path is the newest.
	s.paths = append(s.paths, p)
	slices.SortFunc(s.paths, func(a, b *path) int { return cmp.Compare(a.id, b.id) })
	s.reinjections.freshAt, s.reinjections.added = now, true
	s.reviewPaths()
}

// doubtQuietPaths follows a join. An end that has sent nothing on an Ordered path cannot have
// noticed it freeze, so one that is quiet and on trial gets no data until it has answered a probe.
func (s *Session) doubtQuietPaths() {
	for _, p := range s.paths {
		if p.SelfPaced && !p.health.Proven() && !s.sure(p) && p.inflight == 0 {
			p.pipe.laggingTo = p.next + 1
		}
	}
}

// relieveSilentPaths follows a join with that round trip. If it was prompt while
// every other path is overdue, those have most likely frozen, and what they hold
// need not wait for their timeouts.
func (s *Session) relieveSilentPaths(rtt time.Duration) {
	answers := func(p *path) bool { return s.standing(p) != standingNone && !s.overdue(p) }
	if s.Congested() || slices.ContainsFunc(s.paths, answers) {
		return
	}
	for _, p := range s.paths {
		if rtt >= p.timeout() {
			continue
		}
		if p.SelfPaced && p.inflight > 0 {
			p.pipe.laggingTo = p.next
		}
		s.presumeAllLost(p)
	}
}

func (s *Session) evictPath() {
	stalest := s.paths[0]
	for _, p := range s.paths {
		if p.closed && !stalest.closed || p.closed == stalest.closed && p.heardAt < stalest.heardAt {
			stalest = p
		}
	}
	if !stalest.closed {
		s.closePath(stalest)
		s.events.Push(Event{Kind: PathClosed, Path: stalest.id})
	}
	s.paths = slices.DeleteFunc(s.paths, func(p *path) bool { return p == stalest })
}

// RemovePath stops using a path. What it carried is resent on others, and the
// peer is told.
func (s *Session) RemovePath(now Time, id PathID) {
	s.now = now
	if p := s.path(id); p != nil && !p.closed {
		s.closePath(p)
		s.raiseLazily(&p.verdict)
	}
}

// RetirePath makes both ends use a path only while no other delivers.
func (s *Session) RetirePath(now Time, id PathID) {
	s.now = now
	if p := s.path(id); p != nil && !p.closed && !p.retired {
		p.retired = true
		s.raise(&p.verdict)
	}
}

func (s *Session) closePath(p *path) {
	p.closed, p.owedAt = true, Never
	s.presumeAllLost(p)
	s.reviewPaths()
}

func (s *Session) forgetClosedPaths() {
	s.paths = slices.DeleteFunc(s.paths, func(p *path) bool { return p.closed && s.now-p.heardAt > closedLinger })
}

func (p *path) verdictFrame() wire.Path {
	f := wire.Path{Path: uint64(p.id), Verdict: wire.PathAbandoned, Number: p.next}
	switch {
	case p.closed:
		f.Verdict = wire.PathClosed
	case p.retired:
		f.Verdict = wire.PathRetired
	case p.health.Proven() && p.health.State() != Abandoned:
		f.Verdict = wire.PathValidated
	}
	return f
}

func (s *Session) handlePathVerdict(f wire.Path) {
	p := s.path(PathID(f.Path))
	if p == nil || p.closed {
		return
	}
	switch f.Verdict {
	case wire.PathAbandoned:
		if p.arrived.Next() <= f.Number && s.now-p.heardAt > s.timing(p).Timeout {
			p.health.Abandon(s.now)
		}
	case wire.PathRetired:
		p.retired = true
	case wire.PathPlaced, wire.PathAdds:
		p.takeUplink(f)
	case wire.PathValidated:
		p.health.Prove()
	case wire.PathClosed:
		s.closePath(p)
		s.events.Push(Event{Kind: PathClosed, Path: p.id})
	}
}

// reviewPaths acts on changes of health.
func (s *Session) reviewPaths() {
	s.countPaths()
	was := s.route.delivering
	s.route.delivering = false
	for _, p := range s.paths {
		if p.closed {
			continue
		}
		state := p.health.State()
		s.route.delivering = s.route.delivering || p.health.Delivering()
		if state >= Benched || p.reported >= Benched {
			p.downAt = s.now
		}
		s.reviewQueue(p)
		if state == p.reported {
			continue
		}
		if state >= Benched && !p.Resends && !s.late() {
			s.presumeAllLost(p) // one that resends still holds them, and so does a late link
		}
		if state == Abandoned && s.config.Role == Client {
			s.raiseLazily(&p.verdict)
		}
		if p.reported == Abandoned {
			s.reinjections.freshAt = s.now
		}
		p.reported = state
		s.events.Push(Event{Kind: PathChanged, Path: p.id, State: state})
	}
	if s.route.delivering && !was {
		s.wakeWriters()
	}
}

// Delivering reports whether some path is on trial or proven.
func (s *Session) Delivering() bool { return s.route.delivering }

// Paths returns a snapshot of the open paths.
func (s *Session) Paths() []PathStatus {
	list := make([]PathStatus, 0, len(s.paths))
	for _, p := range s.paths {
		if !p.closed {
			list = append(list, s.statusOf(p))
		}
	}
	return list
}

// Path returns a snapshot of one path, if it is open.
func (s *Session) Path(id PathID) (PathStatus, bool) {
	if p := s.path(id); p != nil && !p.closed {
		return s.statusOf(p), true
	}
	return PathStatus{}, false
}

func (s *Session) statusOf(p *path) PathStatus {
	return PathStatus{
		ID: p.id, Traits: p.Traits, State: p.reported, Proven: p.health.Proven(), Throttled: p.share.throttled(s.now),
		RTT: p.delay.Smoothed, Loss: p.loss.Value, Awaiting: p.health.Awaiting() || p.receipted == 0, LastHeard: p.heardAt, Worked: p.health.Worked(),
		BytesSent: p.bytesSent, BytesReceived: p.bytesReceived,
	}
}

func (s *Session) path(id PathID) *path {
	for _, p := range s.paths {
		if p.id == id {
			return p
		}
	}
	return nil
}

// rtt returns the round trip of the quickest path that was last measured.
func (s *Session) rtt() time.Duration {
	if s.route.rtt == 0 {
		return defaultRTT
	}
	return s.route.rtt
}

// timeout returns how long after sending a packet its receipt is overdue.
// It is asked too often for each packet to be a call to the sender.
func (p *path) timeout() time.Duration {
	d := &p.delay
	t := d.Smoothed + max(4*d.Variance, d.Smoothed/16, p.reorder) + maxReceiptDelay + 5*time.Millisecond
	if p.SelfPaced {
		return p.pipeTimeout(t)
	}
	if p.lastTrip > 0 {
		// A slow path has few samples, and the mean remembers a queue long after it has gone.
		t = min(t, max(2*p.lastTrip, maxLateness/2))
	}
	return t
}

func (s *Session) timing(p *path) health.Timing {
	t := health.Timing{RTT: p.delay.Least(), Bare: s.congestion.bare.Value(), Timeout: p.timeout() + p.answerWait(), Questions: s.route.questions()}
	t.Slack = 2 * max(p.lastTrip-health.MinGap/2, 0)
	if !p.Resends && p.lastTrip > t.Timeout {
		// Otherwise a path that has slowed is benched before each answer, and never measured.
		t.Timeout = max(t.Timeout, min(p.lastTrip*5/4, maxLateness))
	}
	return t
}
