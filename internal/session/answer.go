package session

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/receipt"
	"larchway.example/larchway/internal/session/repair"
)

const (
	maxReceiptDelay = 20 * time.Millisecond
	// receiptEvery packets, a receipt leaves without delay.
	receiptEvery = 128
	// receiptCost is eight times a receipt's size, so receipts take an eighth of the rate at most.
	receiptCost = 8 * 150
	// At a crawl that spaces them by more than maxReceiptDelay, up to this.
	crawlReceiptGap = 80 * time.Millisecond
	repeatGap       = 12 * time.Millisecond
	// roomForReceipts is the least that is worth filling with them.
	roomForReceipts = 64
	// A flight is young until it has had so many packets.
	youngFlight = 100
)

// answers is when receipts are due. One packet carries those of all paths.
type answers struct {
	due     Time
	waiting int  // packets that asked since the last receipt
	matters bool // one of them had content, so a lost receipt costs a resend
	// flight counts the packets that asked since the last pause, up to askedAt.
	flight   int
	askedAt  Time
	repeats  int
	sentAt   Time
	repeatAt Time
	spacing  time.Duration // that lazy signals keep too
	// How often each end repeats a flight's last receipt, for the loss on its way.
	ownRepeats, peerRepeats int
	// repairedTo is how long receipts are preceded by the decoder's report.
	repairedTo Time
	trains     rate.Train // that the peer has yet to hear of
}

func repeatsAt(loss float64) int { return min(repair.Count(1, loss, 1, 0.04), receipt.Repeats/2-1) }

// perRound returns how many receipts a round trip should have. A sender needs
// more while it may be looking for the link's rate.
func (a *answers) perRound() time.Duration {
	if a.flight < youngFlight {
		return 12
	}
	return 5
}

// answeredHere reports whether a packet from that end needs an answer on its own
// path, beside a receipt on any. Only the client must know that a path works both ways.
func answeredHere(from Role, p *path, ping bool) bool {
	return ping || from == Client || p.Resends
}

// asked notes that a packet on p needs an answer.
func (s *Session) asked(p *path, hadContent, ping bool) {
	a := &s.answer
	a.waiting++
	if s.now > a.askedAt+s.rtt() {
		a.flight = 0
	}
	a.askedAt, a.flight = s.now, a.flight+1
	if hadContent {
		a.matters, p.usedAt = true, s.now
	}
	p.news = receipt.Repeats / 2
	if !p.SelfPaced && s.control.Loss().Bound() < leastLongLoss {
		p.news = 2 // on a link that loses next to nothing, more would only lengthen packets
	}
	spacing := s.receiptSpacing()
	a.spacing = 0
	if !p.SelfPaced {
		a.spacing = spacing
	}
	owed := maxReceiptDelay + 5*time.Millisecond
	if hadContent {
		owed = max(owed, 4*spacing)
	}
	if p.Resends {
		owed = pipeQuiet
	}
	if answeredHere(Client+Exit-s.config.Role, p, ping) {
		p.owedAt = min(p.owedAt, s.now+max(owed, s.gathering()))
	}

	delay := maxReceiptDelay
	switch {
	case a.waiting >= receiptEvery:
		delay = 0
	case a.waiting >= 4 || s.rtt() < maxReceiptDelay:
		delay = min(max(s.rtt()/a.perRound(), spacing), maxReceiptDelay)
	}
	if hadContent && spacing > maxReceiptDelay {
		delay = max(delay, a.sentAt+spacing-s.now)
	}
	if a.waiting < receiptEvery {
		delay = max(delay, s.gathering())
	}
	a.due = min(a.due, s.now+max(delay, min(s.rtt(), time.Millisecond)/2))
	a.repeatAt = Never
}

// receiptSpacing returns how far apart receipts must be, to leave room for something else on a slow uplink.
// An end that sends little else never learns its rate, and goes by the queue that they build.
func (s *Session) receiptSpacing() time.Duration {
	pace, queue := s.control.Rate(), time.Duration(0)
	if s.turns.ordered {
		pace = s.pace()
	} else if s.flooded() {
		return crawlReceiptGap
	} else if s.answer.flight >= youngFlight && s.turns.peek() == nil {
		queue = s.control.Standing()
	}
	return min(max(time.Duration(receiptCost/pace*float64(time.Second)), queue/2), crawlReceiptGap)
}

// answerPath returns the path that needs a packet now, with or without content.
// If there is none, it leaves in wakeAt when there will be.
func (s *Session) answerPath(usable []*path) (p *path, probe bool) {
	var owed *path // for longest
	for _, p := range s.paths {
		if p.closed || p.paused {
			continue
		}
		if s.due(s.backedOff(p, s.probeAt(p))) {
			return p, true
		}
		if p.owedAt != Never && (owed == nil || p.owedAt < owed.owedAt) {
			owed = p
		}
	}
	if owed != nil && owed.SelfPaced && !s.due(owed.owedAt) && len(usable) > 0 {
		owed = s.receiptPipe(usable)
	}
	due, repeatAt := s.answer.due, s.answer.repeatAt
	if ride := s.rideBy(); ride > 0 && s.answer.waiting < 4 {
		due, repeatAt = max(due, ride), max(repeatAt, ride)
		if s.callDue() && s.now < ride+maxReceiptDelay/4 {
			due, repeatAt = Never, Never
		}
	}
	if owed != nil && s.due(min(owed.owedAt, due)) {
		return owed, false
	}
	if len(usable) > 0 && s.due(min(due, repeatAt, s.signals.lazyAt)) {
		return s.receiptPath(usable), false
	}
	return nil, false
}

// receiptPath returns the path for an answer that may take any. The one that
// heard last is surest to work, but a repeat should not share the first's fate.
func (s *Session) receiptPath(usable []*path) *path {
	if s.answer.waiting == 0 {
		return usable[s.random.IntN(len(usable))]
	}
	return slices.MaxFunc(usable, func(a, b *path) int { return cmp.Compare(a.heardAt, b.heardAt) })
}

// due reports whether t has come, and otherwise sees to it that the session
// wakes for it.
func (s *Session) due(t Time) bool {
	if t > s.now {
		s.wakeAt = min(s.wakeAt, t)
	}
	return t <= s.now
}

// addReceipts adds what there is to tell to a packet on via, as far as it fits.
func (s *Session) addReceipts(d *draft, via *path) {
	a := &s.answer
	via.probed = false
	if s.now < a.repairedTo {
		if d.room() < 24 {
			return
		}
		d.bytes = s.decoder.Report().Append(d.bytes)
	}
	// After an outage, the peer's first news must include the dead paths'
	// last packets, or it spends the new path on sending them again.
	resuming := via.receipted == 0 && s.allFreeze || !via.health.Delivering() && !s.Delivering()
	var list [maxPaths]*path
	quiet := list[:0]
	for _, p := range s.paths {
		switch {
		case p.news > 0:
			if !s.addReceipt(d, p) {
				return // still due, and the next packet has less news to tell
			}
		case resuming && p.arrived.Next() > 0 && s.now-p.heardAt <= closedLinger:
			quiet = append(quiet, p)
		}
	}
	// These never run out, so nothing may wait for all of them to fit.
	for _, p := range quiet {
		s.addReceipt(d, p)
	}
	if s.standing(via) == standingAvoided && !slices.Contains(s.usable(list[:0]), via) {
		return // they are still due, on a quicker path
	}
	if a.matters && (!via.Resends || via.Loses) && !s.tooSlowForCopies() && !s.late() {
		// Receipts are lost too, and after a flight's last there is no next.
		a.repeats = a.ownRepeats
	} else if a.repeats > 0 {
		a.repeats--
	}
	a.due, a.waiting, a.matters, a.repeatAt, a.sentAt = Never, 0, false, Never, s.now
	if a.repeats > 0 {
		a.repeatAt = s.now + repeatGap + s.jitter(repeatGap/3)
	}
}

// addReceipt reports whether p's receipt fitted.
func (s *Session) addReceipt(d *draft, p *path) bool {
	var scratch [receipt.MaxBitmap]byte
	f := p.arrived.Frame(s.now, uint64(p.id), &scratch)
	if 32+len(f.Bitmap) > d.room() {
		return false
	}
	d.bytes, d.dated = f.Append(d.bytes), true
	p.arrived.Sent()
	p.news = max(p.news-1, 0)
	return true
}
