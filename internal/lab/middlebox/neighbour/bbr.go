package neighbour

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	startGain    = 2.885
	minWindow    = 4
	minRTTLife   = 10 * time.Second
	probeRTTFor  = 200 * time.Millisecond
	rateRounds   = 10
	spareWindow  = 8 // segments, for the bursts of offloads and delayed ACKs
	pacingMargin = 0.99

	// Two stretches of rounds that each lose this share, at about the same rate, are taken for a policer.
	policerLoss                = 0.195
	policerRounds, policedStay = 4, 48
)

var probeGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type bbrState int

const (
	startUp bbrState = iota
	drain
	probeRate
	probeRTT
)

// bbr is BBR version 1, after draft-cardwell-iccrg-bbr-congestion-control-00.
type bbr struct {
	rng   *rand.Rand
	state bbrState

	round, roundEnds int                 // the latter in segments delivered
	rates            [rateRounds]float64 // the highest of each recent round
	rated            int                 // the last round that has a place in rates
	minRTT, minRTTAt time.Duration

	bestRate   float64 // in start-up
	flatRounds int
	full       bool

	phase     int
	phaseAt   time.Duration
	probeEnds time.Duration // 0 until the flight has shrunk

	saved         float64 // the window before a recovery or a probe
	conserveUntil int     // a round
	wasRecovering bool
	policer       policerGuess
	policedAt     float64 // segments a second; 0 if it is not
	policedUntil  int
}

// A policerGuess is a stretch of rounds that began with a loss.
type policerGuess struct {
	began                  time.Duration
	round, delivered, lost int
	lastRate               float64 // of the stretch before
}

func newBBR(d *Download, rng *rand.Rand) *bbr {
	d.gap = time.Duration(float64(d.srtt) / (startGain * initialWindow))
	return &bbr{rng: rng, minRTT: max(d.srtt, time.Millisecond), minRTTAt: d.now}
}

func (b *bbr) rate() float64 {
	if b.policedAt > 0 {
		return b.policedAt
	}
	return slices.Max(b.rates[:])
}

// flight returns the segments in that many round trips at the estimated rate.
func (b *bbr) flight(gain float64) float64 {
	return math.Ceil(gain*b.rate()*b.minRTT.Seconds()) + spareWindow
}

func (b *bbr) congested(d *Download, _ bool) {
	if !d.recovering && b.state != probeRTT {
		b.saved = d.window
	}
}

func (b *bbr) acked(d *Download, a ack) {
	newRound := a.delivered >= b.roundEnds
	if newRound {
		b.round, b.roundEnds = b.round+1, d.delivered
	}
	b.takeRate(a)
	if a.unhurried {
		b.policer = policerGuess{}
	}
	b.watchForPolicer(d, a)
	b.changeState(d, a, newRound && !a.unhurried)
	b.watchRTT(d, a)

	paceGain, windowGain := startGain, startGain
	switch {
	case b.state == drain:
		paceGain = 1 / startGain
	case b.state == probeRTT || b.state == probeRate && b.policedAt > 0:
		paceGain, windowGain = 1, 2
	case b.state == probeRate:
		paceGain, windowGain = probeGains[b.phase], 2
	}
	if gap := time.Duration(float64(time.Second) / (pacingMargin * paceGain * b.rate())); b.full || gap < d.gap {
		d.gap = gap
	}
	b.setWindow(d, a, b.flight(windowGain))
}

// takeRate ignores a low rate that the application caused, and ages no older one for it.
func (b *bbr) takeRate(a ack) {
	if a.unhurried && a.rate < slices.Max(b.rates[:]) {
		return
	}
	for ; b.rated < b.round; b.rated++ {
		b.rates[(b.rated+1)%rateRounds] = 0
	}
	b.rates[b.round%rateRounds] = max(b.rates[b.round%rateRounds], a.rate)
}

func (b *bbr) changeState(d *Download, a ack, newRound bool) {
	if newRound && !b.full {
		b.flatRounds++
		if b.rate() >= 1.25*b.bestRate {
			b.bestRate, b.flatRounds = b.rate(), 0
		}
		b.full = b.flatRounds >= 3
	}
	if b.state == startUp && b.full {
		b.state = drain
	}
	if b.state == drain && float64(d.inFlight.len()) <= b.flight(1) {
		b.beginProbing(d)
	}
	gain, over := probeGains[b.phase], d.now-b.phaseAt > b.minRTT
	if gain > 1 {
		over = over && (a.lost > 0 || float64(a.inFlight) >= b.flight(gain))
	} else if gain < 1 {
		over = over || float64(a.inFlight) <= b.flight(1)
	}
	if b.state == probeRate && over {
		b.phase, b.phaseAt = (b.phase+1)%len(probeGains), d.now
	}
}

// beginProbing starts at any phase but the one that drains.
func (b *bbr) beginProbing(d *Download) {
	b.state, b.phase, b.phaseAt = probeRate, (2+b.rng.IntN(len(probeGains)-1))%len(probeGains), d.now
}

func (b *bbr) watchRTT(d *Download, a ack) {
	stale := d.now > b.minRTTAt+minRTTLife
	if a.rtt < b.minRTT || stale {
		b.minRTT, b.minRTTAt = max(a.rtt, time.Millisecond), d.now
	}
	switch {
	case b.state != probeRTT && stale:
		b.congested(d, false)
		b.state, b.probeEnds = probeRTT, 0
	case b.state != probeRTT:
	case b.probeEnds == 0 && d.inFlight.len() <= minWindow:
		b.probeEnds = d.now + max(probeRTTFor, b.minRTT)
	case b.probeEnds > 0 && d.now > b.probeEnds:
		b.state, b.minRTTAt, d.window = startUp, d.now, max(d.window, b.saved)
		if b.full {
			b.beginProbing(d)
		}
	}
}

func (b *bbr) watchForPolicer(d *Download, a ack) {
	g := &b.policer
	g.lost += a.lost
	switch rounds := b.round - g.round; {
	case b.policedAt > 0:
		if b.round >= b.policedUntil {
			b.policedAt, *g = 0, policerGuess{}
		}
	case g.began > 0 && rounds > 4*policerRounds:
		*g = policerGuess{}
	case a.lost == 0:
	case g.began == 0:
		*g = policerGuess{began: d.now, round: b.round, delivered: d.delivered}
	case rounds >= policerRounds && float64(g.lost) >= policerLoss*float64(d.delivered-g.delivered):
		rate := float64(d.delivered-g.delivered) / max(d.now-g.began, time.Millisecond).Seconds()
		if math.Abs(rate-g.lastRate) <= g.lastRate/8 {
			b.policedAt, b.policedUntil = (rate+g.lastRate)/2, b.round+policedStay
		}
		*g = policerGuess{began: d.now, round: b.round, delivered: d.delivered, lastRate: rate}
	}
}

// setWindow sends one segment for each that is delivered in a recovery's first round, and otherwise grows to the target.
func (b *bbr) setWindow(d *Download, a ack, target float64) {
	delivering := float64(d.inFlight.len() + a.acked)
	d.window = max(d.window-float64(a.lost), 1)
	if d.recovering && !b.wasRecovering {
		d.window, b.roundEnds, b.conserveUntil = delivering, d.delivered, b.round+1
	} else if !d.recovering && b.wasRecovering {
		d.window, b.conserveUntil = max(d.window, b.saved), 0
	}
	switch b.wasRecovering = d.recovering; {
	case b.round < b.conserveUntil:
		d.window = max(d.window, delivering)
	case b.full:
		d.window = max(min(d.window+float64(a.acked), target), minWindow)
	case d.window < target:
		d.window += float64(a.acked)
	}
	if b.state == probeRTT {
		d.window = min(d.window, minWindow)
	}
}
