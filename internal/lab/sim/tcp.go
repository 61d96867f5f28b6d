package sim

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
)

const (
	maxSegment    = 1220
	initialWindow = 10 // segments
	leastWindow   = 4

	// These are what the tls carrier asks of Linux.
	minRTO, maxRTO = 200 * time.Millisecond, time.Second
	userTimeout    = carrier.IdleTimeout
	// unsentLife is how long the carrier keeps a message that the kernel has no room for.
	unsentLife = 1500 * time.Millisecond

	// On a lossy link the carrier follows a flight with small messages until it is
	// acknowledged, so that the kernel notices a loss without a timeout.
	chaseSize, chasesPerRound, maxChases = 30, 6, 60
	busyPayload, chaseFor                = 192, 8 * time.Second

	// minRTTLife is how long the shortest round trip is remembered.
	minRTTLife = 10 * time.Second
)

// A tcp is one direction of a TCP connection. It delivers in order, so a lost
// segment holds up all behind it. Acknowledgements are selective and can be lost
// too. A loss shows when a later segment is acknowledged (RFC 8985), or else by a
// timeout (RFC 6298). Its window follows delay and ignores loss, as a tls carrier's does.
type tcp struct {
	w *world
	// data offers a segment to the network, and ack an acknowledgement on the way back.
	data     func(size int, arrive func())
	ack      func(arrive func())
	timedOut func()

	stopped bool
	unsent  []*tcpSegment
	sent    []*tcpSegment // from the first that is not acknowledged
	waiting []*tcpSegment // from the first that is not delivered

	window, delivered float64       // segments; those delivered in this round
	limited           bool          // the window held something back in this round
	roundEnd          time.Duration // zero before the first round trip
	roundRTT          time.Duration // the shortest in this round
	minRTT, minRTTAt  time.Duration
	srtt, rttvar      time.Duration

	timeouts   int           // in a row
	progressAt time.Duration // the last acknowledgement, or the start of a flight
	rtoAt      time.Duration
	timerSet   bool

	lossy, chasing bool
	chases         int
	flightEnd      *tcpSegment // the last that held a message
	busyUntil      time.Duration
}

type tcpSegment struct {
	size      int
	deliver   func() // nil for a chase
	queued    time.Duration
	sentAt    time.Duration // most recently
	arrivedAt time.Duration // zero until it has
	// arrivalSentAt is when the copy was sent that arrived first.
	arrivalSentAt time.Duration
	lost, acked   bool
}

// write sends a message, and calls deliver when it and all before it have arrived.
func (t *tcp) write(size int, deliver func()) {
	if t.stopped {
		return
	}
	if size >= busyPayload {
		t.busyUntil = t.w.Now + chaseFor
	}
	t.unsent = append(t.unsent, &tcpSegment{size: size, deliver: deliver, queued: t.w.Now})
	t.flush()
}

func (t *tcp) flush() {
	room := max(int(t.window), leastWindow)
	if t.roundEnd == 0 {
		room = initialWindow
	}
	if t.timeouts > 0 {
		room = 1
	}
	for _, s := range t.sent {
		if !s.acked && !s.lost {
			room--
		}
	}
	for _, s := range t.sent {
		if s.lost && !s.acked && room > 0 {
			room--
			t.transmit(s)
		}
	}
	for len(t.unsent) > 0 && (room > 0 || t.stale(t.unsent[0])) {
		s := t.unsent[0]
		t.unsent = t.unsent[1:]
		if t.stale(s) {
			continue
		}
		if len(t.sent) == 0 {
			t.progressAt = t.w.Now
			t.restartTimer()
		}
		if s.deliver != nil {
			t.flightEnd, t.chases = s, 0
		}
		t.sent, t.waiting, room = append(t.sent, s), append(t.waiting, s), room-1
		t.transmit(s)
	}
	t.limited = t.limited || room <= 0
	t.planChase()
}

// stale spares a handshake, which is all that is written before the first round trip.
func (t *tcp) stale(s *tcpSegment) bool { return t.roundEnd > 0 && t.w.Now-s.queued > unsentLife }

func (t *tcp) transmit(s *tcpSegment) {
	sentAt := t.w.Now
	s.sentAt, s.lost = sentAt, false
	t.data(s.size, func() {
		arrivedAt := t.w.Now
		if s.arrivedAt == 0 {
			s.arrivedAt, s.arrivalSentAt = arrivedAt, sentAt
		}
		t.ack(func() {
			t.measure(t.w.Now - sentAt)
			t.acknowledged(arrivedAt)
		})
		for len(t.waiting) > 0 && t.waiting[0].arrivedAt > 0 {
			first := t.waiting[0]
			t.waiting = t.waiting[1:]
			if first.deliver != nil {
				first.deliver()
			}
		}
	})
}

// acknowledged takes word of all that had arrived by asOf. A segment the other way brings that too.
func (t *tcp) acknowledged(asOf time.Duration) {
	if t.stopped {
		return
	}
	var newest time.Duration
	for _, s := range t.sent {
		if !s.acked && s.arrivedAt > 0 && s.arrivedAt <= asOf {
			s.acked, newest = true, max(newest, s.arrivalSentAt)
			t.delivered++
		}
	}
	for _, s := range t.sent {
		if !s.acked && s.sentAt < newest {
			s.lost, t.lossy = true, true
		}
	}
	if len(t.sent) > 0 && t.sent[0].acked {
		t.timeouts, t.progressAt = 0, t.w.Now
		t.restartTimer()
	}
	for len(t.sent) > 0 && t.sent[0].acked {
		t.sent = t.sent[1:]
	}
	t.flush()
}

// measure takes a round trip, and once in each round sets the window.
func (t *tcp) measure(rtt time.Duration) {
	now := t.w.Now
	if t.roundEnd == 0 {
		t.srtt, t.rttvar, t.roundRTT, t.window, t.roundEnd = rtt, rtt/2, rtt, initialWindow, now+rtt
	}
	t.rttvar += ((t.srtt - rtt).Abs() - t.rttvar) / 4
	t.srtt += (rtt - t.srtt) / 8
	t.roundRTT = min(t.roundRTT, rtt)
	if t.minRTT == 0 || rtt < t.minRTT || now > t.minRTTAt+minRTTLife {
		t.minRTT, t.minRTTAt = t.roundRTT, now
	}
	if now < t.roundEnd {
		return
	}
	if queue := t.roundRTT - t.minRTT; queue > max(20*time.Millisecond, t.minRTT/4) {
		t.window = max(0.8*t.window, leastWindow)
	} else if t.limited {
		t.window = max(min(1.5*t.window, 2.5*t.delivered), initialWindow)
	}
	t.roundEnd, t.roundRTT, t.delivered, t.limited = now+t.srtt, rtt, 0, false
}

func (t *tcp) restartTimer() {
	rto := maxRTO
	if t.roundEnd > 0 {
		rto = min((t.srtt+max(minRTO, 4*t.rttvar))<<min(t.timeouts, 1), max(maxRTO, t.srtt+minRTO))
	}
	t.rtoAt = t.w.Now + rto
	if !t.timerSet {
		t.timerSet = true
		t.w.After(min(rto, minRTO), t.onTimer)
	}
}

func (t *tcp) onTimer() {
	now := t.w.Now
	switch t.timerSet = false; {
	case t.stopped || len(t.sent) == 0:
	case now < t.rtoAt:
		t.timerSet = true
		t.w.After(min(t.rtoAt-now, minRTO), t.onTimer) // since rtoAt can move closer
	case now-t.progressAt > userTimeout:
		t.timedOut()
	default:
		t.timeouts++
		t.lossy, t.window = true, min(t.window, initialWindow)
		for _, s := range t.sent {
			s.lost = true
		}
		t.restartTimer()
		t.flush()
	}
}

func (t *tcp) wantsChase() bool {
	return t.lossy && !t.stopped && t.roundEnd > 0 && t.chases < maxChases && t.w.Now < t.busyUntil && slices.Contains(t.sent, t.flightEnd)
}

func (t *tcp) planChase() {
	if t.chasing || len(t.unsent) > 0 || !t.wantsChase() {
		return
	}
	t.chasing = true
	t.w.After(t.srtt/chasesPerRound, func() {
		t.chasing = false
		if len(t.unsent) == 0 && t.wantsChase() {
			t.chases++
			t.write(chaseSize, nil)
		}
	})
}
