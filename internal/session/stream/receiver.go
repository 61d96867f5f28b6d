package stream

import (
	"errors"

	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/span"
)

// Errors from Store. All but ErrNoRoom mean that the peer broke the protocol.
var (
	ErrNoRoom     = errors.New("no memory for the frame")
	ErrPastCredit = errors.New("stream bytes beyond the credit given")
	ErrPastEnd    = errors.New("stream bytes beyond its end")
)

// Receiver is the reading half. Make one with NewReceiver.
type Receiver struct {
	pages pages
	// read <= Contiguous() <= highest <= maxCredit.
	read, highest uint64
	maxCredit     uint64 // the most ever offered
	arrived       span.Set
	ended         bool   // highest is the stream's size
	owed          uint64 // see Owe
}

// NewReceiver returns a receiver whose peer starts with the given credit.
func NewReceiver(loan *budget.Part, credit uint64) Receiver {
	return Receiver{pages: pages{loan: loan, floor: Floor}, maxCredit: credit}
}

// SetFloor sets what it may hold without borrowing.
func (r *Receiver) SetFloor(n int) { r.pages.setFloor(n) }

// SetLoan sets where it borrows.
func (r *Receiver) SetLoan(loan *budget.Part) { r.pages.setLoan(loan) }

// Contiguous returns the number of bytes that have arrived in order.
func (r *Receiver) Contiguous() uint64 { return r.arrived.Prefix() }

// Whole reports whether every byte, and the end, has arrived.
func (r *Receiver) Whole() bool { return r.ended && r.Contiguous() == r.highest }

// Consumed returns the number of bytes read or discarded.
func (r *Receiver) Consumed() uint64 { return r.read }

// Readable returns the number of bytes that Read can return now.
func (r *Receiver) Readable() int { return int(r.Contiguous() - r.read) }

// Store takes a frame's bytes. Repeats are harmless.
func (r *Receiver) Store(offset uint64, b []byte, last bool) error {
	end := offset + uint64(len(b))
	switch {
	case end > r.maxCredit:
		return ErrPastCredit
	case r.ended && end > r.highest, last && end < r.highest:
		return ErrPastEnd
	}
	have := r.Contiguous()
	if start := max(offset, have); start < end {
		if end > r.read+uint64(r.pages.floor) && !r.affords(start, end) ||
			start > have && r.fragmented() {
			return ErrNoRoom
		}
		r.pages.store(start, b[start-offset:])
		r.arrived.Add(start, end)
	}
	r.highest = max(r.highest, end)
	r.ended = r.ended || last
	return nil
}

func (r *Receiver) affords(start, end uint64) bool {
	n := r.pages.missing(start, end)
	return n == 0 || n <= r.pages.loan.Headroom()
}

// fragmented reports more holes than honest loss leaves. It bounds what a peer
// can make the list of ranges cost.
func (r *Receiver) fragmented() bool { return r.arrived.Len() > 32+4*r.pages.count }

// Read moves bytes that are in order to p.
func (r *Receiver) Read(p []byte) int {
	n := min(len(p), r.Readable())
	r.pages.load(r.read, p[:n])
	r.Skip(n)
	return n
}

// Skip counts n of the bytes that are Readable as read.
func (r *Receiver) Skip(n int) {
	r.read += uint64(n)
	r.pages.release(r.read, r.highest)
}

// Credit returns the offset that the peer may send up to: a window past what
// was read, or as much of it as the budget allows.
func (r *Receiver) Credit(window int) uint64 {
	return min(max(r.owed, r.read+uint64(window)), r.read+uint64(r.pages.allowance(r.read)))
}

// Offer notes that credit was sent to the peer.
func (r *Receiver) Offer(credit uint64) { r.maxCredit = max(r.maxCredit, credit) }

// Owe opens the window to size, as far as the budget allows. The peer delivers
// the bytes below it before its reset takes effect.
func (r *Receiver) Owe(size uint64) { r.owed = size }

// Truncate frees what lies beyond a hole, which will never be filled. Store may
// not be called afterwards.
func (r *Receiver) Truncate() {
	r.ended, r.highest = r.Whole(), r.Contiguous()
	r.pages.truncate(r.highest)
	r.pages.release(r.read, r.highest)
}

// Discard frees everything and counts it as read. Store may not be called
// afterwards.
func (r *Receiver) Discard() {
	r.read = r.Contiguous()
	r.pages.release(r.read, r.read)
}
