package session

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/session/health"
	"larchway.example/larchway/internal/session/rate"
)

const (
	// Below crawl, in bytes a second, filler would take many seconds to prove a
	// path that may be the way round a throttle. So it takes data on trial.
	crawl = 40e3
	// Filler follows half of the payload, and below slowLink an eighth.
	slowLink = 250e3
	sureFor  = 200 * time.Millisecond
	// avoidFor outlasts a long queue, which empties as soon as the path is left.
	avoidFor = 10 * time.Second
)

// router is what the choice of path remembers.
type router struct {
	delivering bool
	rtt        time.Duration // smoothed, of the quickest path
	inbound    inbound
	measured   health.Questions
	missed     rate.Mean // of the peer's packets

	usable [maxPaths]*path // room for that list, which would otherwise be made on the heap for each packet

	alone [1]*path // the same, for a list of one

	pass   float64 // virtual time of the stride scheduler
	train  train
	run    run
	leader *path // one that adds its uplink, if that is the quicker

	forgetAt  Time // the controller is not restarted again before
	trialDebt int  // bytes of filler owed to paths on trial
}

// assumedQuestions stand until a link's loss has been measured.
var assumedQuestions = health.QuestionsAt(0.3, 0.3)

func (r *router) questions() health.Questions {
	if r.measured.ToBench == 0 {
		return assumedQuestions
	}
	return r.measured
}

// share is a path's part of the traffic. It falls while the path does worse
// than its siblings, which no session-wide controller can see.
type share struct {
	weight float64 // from minWeight to 1
	// bias keeps a download from being split evenly, which would tie its flows
	// together for an observer. It is drawn anew at biasTo.
	bias      float64
	biasTo    Time
	pass      float64
	reviewAt  Time
	queue     time.Duration // the least of the last round
	seen      time.Duration // the least of this one
	poorAt    Time          // since when weight has been below poorWeight
	avoidedTo Time
	excused   bool // for one long queue
}

const (
	minWeight, poorWeight = 1.0 / 64, 1.0 / 6
	throttledAfter        = 10 * time.Second
	// A Skipped path keeps excusedWeight after its first long queue, if that stays within longestExcused.
	excusedWeight, longestExcused = 0.5, 1500 * time.Millisecond
	// One good sample makes up for at most this many rounds without any.
	maxRegainRounds = 10
)

func (h *share) throttled(now Time) bool {
	return h.weight < poorWeight && now-h.poorAt > throttledAfter
}

// reviewShare compares p with its siblings, once a round trip.
func (s *Session) reviewShare(p *path) {
	h := &p.share
	h.seen = min(h.seen, p.delay.Queue)
	if s.now < h.reviewAt {
		return
	}
	round := max(s.rtt(), 20*time.Millisecond)
	// A path with little weight has few samples, and would take minutes to win it back by those.
	rounds := min(1+(s.now-h.reviewAt)/round, maxRegainRounds)
	h.reviewAt = s.now + round
	h.queue, h.seen = h.seen, p.delay.Queue

	var excess time.Duration
	losing, heaviest := false, 0.0
	sibling := func(o *path) bool {
		return o != p && !o.closed && o.Traits == p.Traits && o.uplink == p.uplink && s.standing(o) == s.standing(p) && s.now-o.share.reviewAt <= 4*s.rtt()
	}
	for _, o := range s.paths {
		if !sibling(o) {
			continue
		}
		heaviest = max(heaviest, o.share.weight)
		excess = max(excess, min(h.queue, p.delay.Queue)-max(o.share.queue, o.delay.Queue)-2*p.delay.Noise)
		losing = losing || min(p.loss.Weight, o.loss.Weight) >= pathLossMemory/2 && 1-p.loss.Value < 0.65*(1-o.loss.Value)
	}
	if h.weight >= poorWeight {
		h.poorAt = s.now
	}
	switch {
	case heaviest == 0:
		h.weight = 1
	case losing:
		h.weight *= 0.8
	case excess > s.control.Tolerance()/3:
		// Enough to drain its queue in a few rounds, and no more: the others
		// must take what it gives up.
		s.route.run.noteNarrow(s.now, s.rtt())
		h.weight *= 1 - min(excess.Seconds()/(5*s.rtt().Seconds()), 0.25)
	default:
		h.weight *= 1 + 0.02*float64(rounds)
	}
	h.weight = max(h.weight, minWeight)
	// Only their ratios split the traffic, but a low weight also marks a poor path.
	if top := max(heaviest, h.weight); top < 1 {
		for _, o := range s.paths {
			if sibling(o) || o == p {
				o.share.weight /= top
			}
		}
	}
	h.weight = min(h.weight, 1)
}

// A path's standing. Only the best that any path has is given data.
const (
	standingProven = iota
	standingProvenSkipped
	standingProvenOrdered
	standingTrial
	standingTrialSkipped
	standingTrialOrdered
	standingRetired
	standingAvoided
	standingOverdue // added to the above
	standingNone    = 2 * standingOverdue
)

func (s *Session) standing(p *path) int {
	standing := standingProven
	if p.SelfPaced {
		standing = standingProvenOrdered
	} else if p.Loses {
		standing = standingProvenSkipped
	}
	switch {
	case p.closed || p.paused || !p.health.Delivering():
		return standingNone
	case s.avoided(p), s.discredited(p):
		standing = standingAvoided
	case s.secondChoice(p):
		standing = standingRetired
	case !p.health.Proven() && (p.SelfPaced || s.control.Rate() > crawl):
		standing += standingTrial
	}
	return standing
}

// overdue reports that p is late with an answer, though not yet benched.
func (s *Session) overdue(p *path) bool {
	return s.now >= p.health.Overdue(health.Timing{Timeout: p.timeout() + p.answerWait()})
}

// suspect reports that p is overdue, and has missed more questions than loss often takes. At 30% loss
// every other heartbeat goes unanswered, which is no reason to hold a stream back or to prefer a path on trial.
// A path on trial that lags has most likely frozen.
func (s *Session) suspect(p *path) bool {
	if p.lagging() && !p.health.Proven() {
		return true
	}
	return (p.Resends || !p.health.Proven() || p.unanswered >= (s.route.questions().ToBench-1)/2) && s.overdue(p)
}

// reviewQueue avoids p if it answers from behind a queue so much longer than a
// sibling's that even a path on trial is the better bet.
func (s *Session) reviewQueue(p *path) {
	long := !p.SelfPaced && p.delay.Queue >= rate.LongQueue
	if !long && !s.avoided(p) {
		return
	}
	short := func(o *path) bool { return s.standing(o) < standingAvoided && o.delay.Queue < rate.LongQueue }
	quicker := func(o *path) bool {
		return !o.SelfPaced && o.uplink == p.uplink && o.receipted > 0 && short(o) && !s.overdue(o) &&
			3*(o.delay.Least()+o.delay.Queue) < p.delay.Least()+p.delay.Queue
	}
	switch {
	case s.avoided(p) && !slices.ContainsFunc(s.paths, short):
		p.share.avoidedTo, p.share.weight = 0, 1 // the others are no better
	case !long || !slices.ContainsFunc(s.paths, quicker):
	case !s.avoided(p) && p.alignment.overtakenAt < p.alignment.latest.sent:
		// The whole link stalled, and the others have only been measured since.
	case s.avoided(p):
		p.share.avoidedTo = s.now + avoidFor
		if p.delay.Queue > longestExcused {
			p.share.weight = minWeight
		}
	default:
		s.presumeAllLost(p) // its own timeout has grown with its queue
		p.share.avoidedTo, p.share.weight = s.now+avoidFor, minWeight
		if p.Loses && !p.share.excused && p.delay.Queue <= longestExcused {
			// The queue may have been in its own kernel, whose window is small at first. A throttle's will come back.
			p.share.excused, p.share.weight = true, excusedWeight
		}
		// What the controller learned there is not true of the link. But if that
		// seems so again and again, every path is throttled.
		if s.now >= s.route.forgetAt {
			s.control.Forget(s.now, s.congestion.bare.Value())
		}
		s.route.forgetAt = s.now + avoidFor
	}
}

func (s *Session) avoided(p *path) bool { return s.now < p.share.avoidedTo }

// usable fills list with the paths of the best standing.
func (s *Session) usable(list []*path) []*path {
	best := standingNone
	for _, p := range s.paths {
		standing := s.standing(p)
		switch down := s.uplinkOverdue(p); {
		case standing == standingNone:
		case down && !p.SelfPaced:
			standing = standingAvoided + standingOverdue // a backup may be overdue only because its receipts were sent here
		case down || s.suspect(p):
			standing += standingOverdue
		}
		if standing < best {
			best, list = standing, list[:0]
		}
		if standing == best && best < standingNone {
			list = append(list, p)
		}
	}
	return list
}

// preferred fills list with the paths that are good. If none is, it returns them all.
func preferred(paths, list []*path, good func(*path) bool) []*path {
	for _, p := range paths {
		if good(p) {
			list = append(list, p)
		}
	}
	if len(list) == 0 {
		return paths
	}
	return list
}

// unsure reports that there is a choice of paths, and none is sure.
func (s *Session) unsure(usable []*path) bool {
	return len(usable) > 1 && !slices.ContainsFunc(usable, s.sure)
}

// sure reports whether p has worked too recently to have died unnoticed.
func (s *Session) sure(p *path) bool {
	return s.now < max(p.heardAt, p.receiptedAt)+min(sureFor+2*s.rtt(), unsureAfter) && !s.overdue(p)
}

// expected is the round trip that a packet should count on.
func (p *path) expected(h rate.Haste) time.Duration {
	rtt := p.delay.Smoothed
	if h == rate.Awaited {
		rtt = p.delay.Least()
	}
	if p.share.weight < 0.25 {
		return 2*rtt + 20*time.Millisecond
	}
	return rtt
}

// admits reports whether the window that all Unordered paths share has room for such a packet.
func (s *Session) admits(h rate.Haste) bool {
	ok, wake := s.control.Admits(s.now, h)
	return ok || s.due(wake)
}

// charge counts a packet of payload against p's turn and the account's limit.
func (s *Session) charge(p *path, size int) { s.chargeBiased(p, size, 1) }

// chargeBiased is charge for traffic of which p should get bias times its share.
func (s *Session) chargeBiased(p *path, size int, bias float64) {
	r := &s.route
	// A path that sat out does not get to catch up.
	r.pass = max(p.share.pass, r.pass-float64(4*max(s.control.Bytes(r.run.ahead), r.run.left, MaxPacket)))
	p.share.pass = r.pass + float64(size)/(p.share.weight*bias)
	s.chargeAccount(size)
	if p.health.Proven() && !s.allFreeze {
		if !s.turns.ordered && s.control.Rate() < slowLink {
			size /= 4
		}
		r.trialDebt = min(r.trialDebt+size/2, 2*MaxPacket)
	}
}

func (s *Session) chargeAccount(size int) {
	if s.config.RateLimit > 0 {
		s.output.Spend(s.now, size, float64(s.config.RateLimit))
	}
}

// onTrial returns a path that needs filler to prove itself. While a proven
// path delivers, it carries nothing else, so its freezing stalls nothing.
func (s *Session) onTrial() *path {
	if s.route.trialDebt < MaxPacket || !s.turns.ordered && s.control.Backlogged() {
		return nil
	}
	for _, p := range s.paths {
		if standing := s.standing(p); standing >= standingTrial && standing < standingRetired && s.takesFiller(p) {
			return p
		}
	}
	return nil
}

func (s *Session) takesFiller(p *path) bool { return !s.overdue(p) && p.inflight < 24*MaxPacket }
