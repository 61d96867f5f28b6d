package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/session"
)

// A network may slow the flows that are open, or all of UDP, and leave a new flow
// alone. From inside, that looks like a link that has become slow, and only a dial
// could prove otherwise. So when the rate collapses under a backlog, the client
// first loads one carrier with large pongs. A slow link gives that carrier nearly
// all of its rate, and a queue. If it does not, a new carrier is dialled and loaded
// too, and if that is much quicker the old ones are retired.

const (
	sampleEvery = time.Second
	// The rate has collapsed once it has been under a collapse-th of its peak for slowSamples.
	collapse, slowSamples = 6, 3
	peakMemory            = 10 * time.Minute
	// A load asks for loadFactor times the rate that is left, for loadFor.
	loadFactor, loadFor = 3, 1300 * time.Millisecond
	// A new carrier is adopted if it brings quickerBy times that rate.
	quickerBy = 1.5
	// leastLoad, in bytes a second, is enough packets to count.
	leastLoad = 20 << 10
	// linkQueue is the least delay that a full link adds.
	linkQueue = 25 * time.Millisecond
	// fullQueue is a delay at which the load of an old carrier pauses, since more would only push a user's bytes out.
	fullQueue = 400 * time.Millisecond
	// When a new quic carrier is slow too, tlsTrials are dialled together. At heavy
	// loss one may take many seconds or stall in its trial, and success needs them all.
	tlsTrials = 2
	// Where under plainLoss of pings are lost, TCP is late only behind a queue. Its load then runs at most
	// firstLoad ahead of half as much again as it has brought, since TCP would go on sending all of it.
	plainLoss, firstLoad = 0.1, 10e3
	// sharedQueue is a delay by which such a carrier shows that it waits in the same queue as the old ones.
	sharedQueue = 100 * time.Millisecond
	// On a link that stalls, it takes two loads within secondLook to spend a dial.
	secondLook = 10 * time.Second
	// compareWithin bounds the wait for a new carrier.
	compareWithin = 70 * time.Second
)

type speed struct {
	sampled    Time
	bytes      uint64  // that all carriers have brought
	rate       float64 // bytes a second, over the last few samples
	peak       float64
	peakAt     Time
	slow       int  // samples in a row
	plain      bool // few pings were lost before those samples, whose queue may drop more
	doubtUntil Time // a load that finds a throttle by then is the second to do so

	load      load
	comparing Time    // since when, or zero
	wanted    int     // dials
	another   bool    // one more is to follow, if those prove nothing
	trials    []*link // that have yet to be loaded
	winner    *link   // of those, while an old carrier is loaded again
}

// A load measures what one carrier can bring.
type load struct {
	on            *link
	rate          float64 // of which it asks for loadFactor times
	starved       bool    // it is of a carrier that has had no share, while the rate is good
	began, next   Time
	from          Time          // its first answers are back by then
	received, all uint64        // by then
	first         uint64        // what on had received when it began
	asked         float64       // bytes
	delay         time.Duration // the longest seen
}

func (s *speed) dialled(l *link) {
	if s.comparing != 0 && s.wanted > 0 {
		s.trials, s.wanted = append(s.trials, l), s.wanted-1
	}
}

func (p *Pilot) planSpeed(now Time) {
	s := &p.speed
	switch {
	case p.pool.Outage() && !p.pool.Congested:
		// A dead link says nothing of any carrier's speed, and nor do the first seconds after it.
		s.load, s.comparing, s.winner, s.slow = load{}, 0, nil, -slowSamples
		for _, l := range p.links {
			l.share.starved = 0
		}
	case s.load.on != nil:
		p.planLoad(now)
	case s.comparing == 0:
		if p.pool.InUse && now >= s.sampled+sampleEvery {
			p.sampleSpeed(now)
		}
	case now > s.comparing+compareWithin || !p.pool.InUse:
		s.comparing, s.slow = 0, 0
	default:
		p.planTrials(now)
	}
	p.needs.Compare = s.comparing != 0 && s.wanted > 0
}

// compare asks for so many new carriers of a kind.
func (p *Pilot) compare(now Time, kind carrier.Kind, dials int) {
	s := &p.speed
	s.comparing, s.wanted, s.trials, p.needs.Kind, p.dirty = now, dials, nil, kind, true
	s.another = false
}

// comparesForBulk reports whether a comparison is under way for a session that does more than trickle.
// A quiet session beside it takes the throttle's queue for a crowd's, and would put off the dial.
func (p *Pilot) comparesForBulk() bool {
	return p.speed.comparing != 0 && slices.ContainsFunc(p.sessions.All(), func(s *failover.Session) bool {
		return s.Core.Backlogged() && !s.Core.Congested()
	})
}

// planTrials loads each new carrier once it is ready, and goes on when none was quicker.
func (p *Pilot) planTrials(now Time) {
	s := &p.speed
	s.trials = slices.DeleteFunc(s.trials, func(l *link) bool { return l.State == pool.Closed || l.State == pool.Failed && !l.Kind.Ordered() })
	if i := slices.IndexFunc(s.trials, func(l *link) bool { return p.sharesQueue(l, l.AnsweredAt()-l.Dialled) && p.sharesQueue(l, l.RTT()) }); i >= 0 {
		p.dropTrials(now, s.trials[i])
		return
	}
	switch i := slices.IndexFunc(s.trials, func(l *link) bool { return l.State == pool.Active && l.Ponged() > 0 }); {
	case i >= 0:
		l := s.trials[i]
		s.trials = slices.Delete(s.trials, i, i+1)
		p.beginLoad(now, l)
	case len(s.trials) > 0 || s.wanted > 0:
	case !p.needs.Kind.Ordered() && s.rate < leastLoad && s.plain:
		p.compare(now, carrier.TLS, 1) // each handshake takes seconds of such a link
		s.another = true
	case s.another:
		p.compare(now, carrier.TLS, 1) // the first showed no shared queue, and its relay may be blocked or freeze
	case !p.needs.Kind.Ordered():
		p.compare(now, carrier.TLS, tlsTrials)
	default:
		s.comparing, s.peak = 0, s.rate
	}
}

func (p *Pilot) sampleSpeed(now Time) {
	s := &p.speed
	var total uint64
	for _, l := range p.links {
		l.share.sample(l.bytesReceived)
		total += l.share.latest
	}
	rate := float64(total) / (now - s.sampled).Seconds()
	s.sampled, s.rate = now, (s.rate+rate)/2
	if s.rate > s.peak || now > s.peakAt+peakMemory {
		s.peak, s.peakAt = s.rate, now
	}
	p.retireStarved(now, total)
	s.slow++
	if rate*collapse > s.peak || !p.sessions.Backlogged() || p.sessions.ExitOverloaded() || p.pool.AllFreeze {
		s.slow, s.plain = min(s.slow, 0), p.pool.Loss() < plainLoss
	}
	if s.slow == 1 {
		s.rate = rate
	}
	if s.slow < slowSamples || s.load.on != nil {
		return
	}
	switch usable := slices.DeleteFunc(slices.Clone(p.links), func(l *link) bool { return !l.Alive() || l.retired() }); {
	case len(usable) == 1 && usable[0].Delay() > linkQueue:
		// A lone carrier has the whole rate anyway, and a load would only starve its streams.
		s.slow = 0
		p.compare(now, usable[0].Kind, 1)
	case len(usable) > 0:
		p.beginLoad(now, slices.MinFunc(usable, func(a, b *link) int { return int(a.share.recent) - int(b.share.recent) }))
	}
}

func (p *Pilot) beginLoad(now Time, l *link) {
	p.speed.load = load{on: l, began: now, next: now, first: l.Received, rate: max(p.speed.rate, leastLoad)}
	p.planLoad(now)
}

func (p *Pilot) planLoad(now Time) {
	s := &p.speed
	d, l, rate := &s.load, s.load.on, s.load.rate
	warmUp := 2 * l.RTT()
	if l.Kind.Ordered() {
		warmUp += loadFor // TCP starts slowly
	}
	if d.from == 0 && p.due(now, d.began+warmUp) {
		d.from, d.received, d.all = now, l.Received, s.bytes
	}
	d.delay = max(d.delay, l.Delay())
	// A new carrier's trial ends as soon as its outcome is plain.
	brought, trial := float64(l.Received-d.first), s.comparing != 0 && !d.starved
	quicker := trial && brought > quickerBy*rate*max(now-d.began, loadFor).Seconds()
	noQuicker := trial && !l.Kind.Ordered() && l.Delay() > fullQueue && brought < rate*(now-d.began-l.RTT()).Seconds()
	if l.Up() && !quicker && !noQuicker && (d.from == 0 || !p.due(now, d.from+loadFor)) {
		for p.due(now, d.next) {
			ahead := (p.plainTCP(l) || l.Kind.Ordered() && s.comparing == 0 && s.rate < leastLoad) && d.asked > firstLoad+1.5*brought
			if ahead || s.comparing == 0 && now > max(l.Ponged(), d.began)+2*l.RTT()+fullQueue {
				d.next = now + fullQueue/8
				continue
			}
			size := float64(p.pool.Fill(now, l.Carrier))
			d.asked += size
			if !l.Kind.Ordered() {
				size *= 1 - p.pool.Loss()
			}
			d.next += time.Duration(size / (loadFactor * rate) * float64(time.Second))
		}
		return
	}
	// What l and all carriers brought, as multiples of the rate before.
	share, all := float64(l.Received-d.received)/loadFor.Seconds()/rate, float64(s.bytes-d.all)/loadFor.Seconds()/rate
	queued, lone := d.delay > linkQueue, !p.pool.Any(func(c *pool.Carrier) bool { return c != l.Carrier && c.Alive() })
	starved := d.starved
	s.load, s.slow, p.dirty = load{}, 0, true
	switch shared := share > 0.7 && share > 0.7*all && !lone; {
	case starved && share < 1:
		p.retire(now, l, unfitThrottled)
	case starved:
		l.share.starved, l.share.soundTo = 0, now+soundFor
	case s.comparing == 0 && share > loadFactor*2/3:
		s.slow = -4 * slowSamples // the carriers can bring more, so the sender is holding back
	case s.comparing == 0 && all*rate < 0.6*s.rate && share > 0.7*all:
		s.slow = slowSamples - 1 // the session was at a standstill, so this says nothing
	case s.comparing == 0 && shared && queued:
		s.peak = s.rate // the link has become slow
	case s.comparing == 0 && p.pool.SharesDelays(now, l.Carrier) && now > s.doubtUntil:
		s.doubtUntil, s.slow = now+secondLook, slowSamples-1 // a fade looks the same, but is soon over
	case s.comparing == 0 && shared:
		p.compare(now, carrier.TLS, 1) // a limit with no queue: a policer, perhaps of UDP
	case s.comparing == 0:
		p.compare(now, l.Kind, 1)
	default:
		p.endTrial(now, l, quicker || !noQuicker && share > quickerBy)
	}
}

// endTrial takes the outcome of l's load in a comparison. The link may have recovered just as the
// new carrier came, so that wins only if an old one, which is loaded again after it, is still slow.
func (p *Pilot) endTrial(now Time, l *link, quick bool) {
	s := &p.speed
	old := slices.IndexFunc(p.links, func(o *link) bool { return o.State == pool.Active && o.Dialled < s.comparing })
	winner := s.winner
	switch s.winner = nil; {
	case winner != nil && (quick || !winner.Up()):
		s.comparing = 0
	case winner != nil:
		p.adopt(now, winner)
	case quick && old < 0:
		p.adopt(now, l)
	case quick:
		s.winner = l
		p.beginLoad(now, p.links[old])
	case p.sharesQueue(l, l.RTT()):
		p.dropTrials(now, l)
	}
}

func (p *Pilot) plainTCP(l *link) bool { return l.Kind.Ordered() && p.speed.plain }

// sharesQueue reports whether such a round trip of a tls trial shows that it is no way round what slows the quic carriers.
func (p *Pilot) sharesQueue(l *link, trip time.Duration) bool {
	return p.plainTCP(l) && p.pool.Any(func(o *pool.Carrier) bool {
		return o.Alive() && !o.Kind.Ordered() && o.Delay() > sharedQueue && trip > o.RTT()+max(sharedQueue, o.Delay()/3)
	})
}

// dropTrials ends a comparison which has shown that the link is slow. TCP's resends would take much of it for a minute.
func (p *Pilot) dropTrials(now Time, shown *link) {
	s := &p.speed
	s.comparing, s.peak, p.dirty = 0, s.rate, true
	for _, l := range append(s.trials, shown) {
		if l.State != pool.Closed {
			p.pool.Close(now, l.Carrier, "replaced")
		}
	}
}

// adopt retires the carriers that were open before a quicker one.
func (p *Pilot) adopt(now Time, fresh *link) {
	slowUDP := false
	for _, l := range p.links {
		if l != fresh && l.Up() && (l.Kind != fresh.Kind || l.Dialled < p.speed.comparing) {
			p.retire(now, l, unfitThrottled)
			slowUDP = slowUDP || !l.Kind.Ordered() && fresh.Kind.Ordered()
		}
	}
	if slowUDP {
		p.history.Record.Shun(now, carrier.UDP)
	}
	p.speed = speed{sampled: now, bytes: p.speed.bytes}
}

const (
	// A carrier is starved if it brought less than one starvedShare-th of at least starvedSample bytes.
	starvedShare, starvedSample = 5 * MaxCarriers, 96 << 10
	// starvedSamples of them, with few others between, mean that it alone is throttled.
	starvedSamples = 9
	// Or that the exit prefers the others. So a quic carrier is loaded first, and if it bears that, not again for soundFor.
	soundFor = 5 * time.Minute
)

// A share is one carrier's part of what arrives.
type share struct {
	mark, latest uint64
	recent       uint64 // over the last few samples, since bulk moves in runs
	starved      int
	soundTo      Time
}

func (h *share) sample(received uint64) {
	h.latest, h.mark = received-h.mark, received
	h.recent = (2*h.recent + h.latest) / 3
}

// retireStarved replaces a carrier that is far slower than the others. The exit
// moves a download off it by itself, which shows here as a small share.
func (p *Pilot) retireStarved(now Time, total uint64) {
	for _, l := range p.links {
		peers := !p.pool.Any(func(c *pool.Carrier) bool { return c.Kind != l.Kind && c.State == pool.Active })
		starved := l.path.State == session.Proven && peers && total > starvedSample && l.share.recent < total/starvedShare
		throttled := l.path.Throttled && !p.pool.SharesDelays(now, l.Carrier)
		// A tls carrier may be kept free of bulk on purpose, and is then late only by its resends.
		if starved && (!l.Kind.Ordered() || l.Delay() > time.Second+8*l.RTT()) || throttled {
			l.share.starved++
		} else if total > starvedSample {
			l.share.starved = max(l.share.starved-1, 0)
		}
		switch {
		case l.share.starved < starvedSamples || l.Unfit != "":
		case l.Kind.Ordered() || throttled:
			p.retire(now, l, unfitThrottled)
		case now >= l.share.soundTo && p.speed.load.on == nil:
			p.speed.load = load{on: l, began: now, next: now, rate: max(p.speed.rate/starvedShare, leastLoad), starved: true}
			p.planLoad(now)
		}
	}
}
