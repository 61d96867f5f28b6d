// Package neighbour models someone else's endless TCP download, as Linux sends
// it, for where no kernel can: on a virtual clock, or behind a socket proxy.
//
// It models each segment and its ACK, selective acknowledgements on a path that
// keeps order, tail loss probes and timeouts. It leaves out the receiver's window.
package neighbour

import (
	"math"
	"math/rand/v2"
	"time"
)

// An Algorithm is a congestion control, by Linux's name for it.
type Algorithm string

// The algorithms.
const (
	CUBIC Algorithm = "cubic"
	BBR   Algorithm = "bbr" // version 1
)

// Sizes in bytes.
const (
	Segment = 1500 // with its headers
	Payload = 1448
	// ackSize is half of a real ACK, since the model has one for every segment and Linux for every second one.
	ackSize = 26
)

const (
	initialWindow = 10
	// maxWindow stands for the socket's buffer.
	maxWindow      = 20_000
	minRTO, maxRTO = 200 * time.Millisecond, 2 * time.Minute
	never          = time.Duration(math.MaxInt64)
)

// A Path carries a packet that is sent at a time, and says when it arrives, if
// it does. Packets must arrive in the order in which they were sent.
type Path func(now time.Duration, size int) (arrives time.Duration, ok bool)

// A control sets a download's window and pace.
type control interface {
	// acked takes an ACK, after the download has counted it.
	acked(d *Download, a ack)
	// congested begins a recovery, or a timeout.
	congested(d *Download, timeout bool)
}

// A Download has no clock or goroutine. Its owner calls Step whenever Next has come.
type Download struct {
	data, acks Path
	control    control
	stream     *stream       // nil if it is endless
	filledAt   time.Duration // when the window last held a stream back

	now      time.Duration
	window   float64       // segments
	gap      time.Duration // between segments; 0 is no pacing
	sendAt   time.Duration // the earliest that the pace allows
	sent     int           // segments so far
	inFlight fifo[segment] // the last of which has the number sent
	arriving fifo[event]
	acking   fifo[event]

	delivered               int
	deliveredAt, lastSentAt time.Duration // of the last ACK, and of the segment that it was for

	// A recovery lasts until this segment is acknowledged, and a resend of each loss up to it.
	recoverUntil, resentUntil int
	recovering                bool

	srtt, rttvar time.Duration
	timerFrom    time.Duration
	probed       bool
	timeouts     int // in a row
	idleUntil    int // in segments delivered: until then, the rate is that of a stream that had run dry
}

// A segment remembers what had been delivered when it was sent, for a sample of the rate.
type segment struct {
	sentAt                  time.Duration
	lost                    bool
	delivered               int
	deliveredAt, lastSentAt time.Duration
	piece                   *piece
	unhurried               bool // it left before idleUntil
}

// An event is the arrival of a segment, or of its ACK.
type event struct {
	at     time.Duration
	number int
	piece  *piece
}

// An ack is what one ACK tells the sender.
type ack struct {
	segment     // the latest that it covers
	acked, lost int
	inFlight    int // before it
	rtt         time.Duration
	rate        float64 // segments a second
}

// Start begins a download whose handshake has measured that round trip.
func Start(a Algorithm, now, rtt time.Duration, data, acks Path, rng *rand.Rand) *Download {
	now += rtt
	d := &Download{data: data, acks: acks, window: initialWindow, now: now, deliveredAt: now, lastSentAt: now, srtt: rtt, rttvar: rtt / 2}
	d.control = newCubic()
	if a == BBR {
		d.control = newBBR(d, rng)
	}
	return d
}

// Next returns the time of the next step.
func (d *Download) Next() time.Duration {
	return max(d.now, min(due(&d.arriving), due(&d.acking), d.nextSend(), d.nextTimeout()))
}

// Step does the one thing that is due at Next.
func (d *Download) Step() {
	switch d.now = d.Next(); {
	case due(&d.arriving) <= d.now:
		e := d.arriving.pop()
		if at, ok := d.acks(d.now, ackSize); ok {
			d.acking.push(event{at: at, number: e.number})
		}
		d.stream.arrive(e.piece)
	case due(&d.acking) <= d.now:
		d.acknowledge(d.acking.pop().number)
	case d.nextSend() <= d.now:
		d.send()
	case !d.probed && !d.recovering:
		d.probed, d.timerFrom = true, d.now
		if d.stream.empty() {
			d.stream.lose(d.inFlight.last().piece)
		}
		d.send()
	default:
		d.control.congested(d, true)
		for d.inFlight.len() > 0 {
			d.stream.lose(d.inFlight.pop().piece)
		}
		d.window, d.timeouts, d.recovering, d.recoverUntil, d.resentUntil = 1, d.timeouts+1, true, d.sent+1, d.sent+1
	}
}

func (d *Download) nextSend() time.Duration {
	if d.stream.empty() || float64(d.inFlight.len()+1) > min(d.window, maxWindow) {
		return never
	}
	return d.sendAt
}

func (d *Download) nextTimeout() time.Duration {
	if d.inFlight.len() == 0 {
		return never
	}
	rto := min((d.srtt+max(minRTO, 4*d.rttvar))<<min(d.timeouts, 10), maxRTO)
	if !d.probed && !d.recovering {
		rto = min(rto, 2*d.srtt+2*time.Millisecond)
	}
	return d.timerFrom + rto
}

func (d *Download) send() {
	if d.inFlight.len() == 0 {
		d.timerFrom, d.deliveredAt, d.lastSentAt = d.now, d.now, d.now
	}
	d.sent++
	d.sendAt = d.now + d.gap
	size, p := Segment, (*piece)(nil)
	if d.stream != nil {
		p = d.stream.take()
		size += p.size - Payload
	}
	at, ok := d.data(d.now, size)
	d.inFlight.push(segment{d.now, !ok, d.delivered, d.deliveredAt, d.lastSentAt, p, d.delivered < d.idleUntil})
	if ok {
		d.arriving.push(event{at, d.sent, p})
	}
	if float64(d.inFlight.len()+1) > d.window {
		d.filledAt = d.now
	}
}

// acknowledge settles every segment up to a number: each has arrived, or never will.
func (d *Download) acknowledge(number int) {
	a := ack{inFlight: d.inFlight.len()}
	for d.sent-d.inFlight.len() < number {
		a.segment = d.inFlight.pop()
		if !a.segment.lost {
			a.acked++
			continue
		}
		d.stream.lose(a.piece)
		a.lost++
		if !d.recovering {
			d.control.congested(d, false)
			d.recovering, d.recoverUntil = true, d.sent
		}
		if lost := d.sent - d.inFlight.len(); lost <= d.recoverUntil {
			d.resentUntil = d.sent + 1
		}
	}
	if a.acked == 0 {
		return // a timeout has given it up
	}
	d.recovering = d.recovering && number < max(d.recoverUntil, d.resentUntil)
	d.delivered += a.acked
	a.rtt = d.now - a.sentAt
	a.rate = float64(d.delivered-a.delivered) / max(d.now-a.deliveredAt, a.sentAt-a.lastSentAt, time.Microsecond).Seconds()
	d.deliveredAt, d.lastSentAt = d.now, a.sentAt
	d.rttvar += ((d.srtt - a.rtt).Abs() - d.rttvar) / 4
	d.srtt += (a.rtt - d.srtt) / 8
	d.timerFrom, d.probed, d.timeouts = d.now, false, 0
	// CUBIC's window grows only while it is in use.
	if _, cubic := d.control.(*cubic); d.stream == nil || !cubic || d.now-d.filledAt <= a.rtt {
		d.control.acked(d, a)
	}
}

// A fifo is a queue that reuses its room.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) len() int { return len(q.items) - q.head }

func (q *fifo[T]) push(v T) {
	if q.head > len(q.items)/2 {
		q.items, q.head = q.items[:copy(q.items, q.items[q.head:])], 0
	}
	q.items = append(q.items, v)
}

func (q *fifo[T]) last() T { return q.items[len(q.items)-1] }

func (q *fifo[T]) pop() T {
	q.head++
	return q.items[q.head-1]
}

func due(q *fifo[event]) time.Duration {
	if q.len() == 0 {
		return never
	}
	return q.items[q.head].at
}
