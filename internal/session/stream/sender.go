package stream

import (
	"errors"

	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/span"
)

// ErrConfirmedUnsent reports a peer that confirmed what it cannot have.
var ErrConfirmedUnsent = errors.New("confirm of bytes never sent")

// Sender is the writing half. Make one with NewSender.
type Sender struct {
	pages pages
	// confirmed <= sent <= limit(). Bytes from Freed to written are kept, until Release.
	confirmed, sent, written uint64
	freed                    uint64 // by FreeReceipted
	ended                    bool
	credit                   uint64

	receipted span.Set // reached the peer; never sent again, though not yet freed
	lost      span.Set // to send again; disjoint from receipted
}

// NewSender returns a sender that may send credit bytes before it hears more.
func NewSender(loan *budget.Part, credit uint64) Sender {
	return Sender{pages: pages{loan: loan, floor: Floor}, credit: credit}
}

// SetFloor sets what it may hold without borrowing.
func (s *Sender) SetFloor(n int) { s.pages.setFloor(n) }

// SetLoan sets where it borrows.
func (s *Sender) SetLoan(loan *budget.Part) { s.pages.setLoan(loan) }

// Written returns the number of bytes written.
func (s *Sender) Written() uint64 { return s.written }

// Ended reports whether End was called.
func (s *Sender) Ended() bool { return s.ended }

// Confirmed returns the bytes that the peer confirmed, and whether it
// confirmed the end.
func (s *Sender) Confirmed() (uint64, bool) {
	return min(s.confirmed, s.written), s.confirmed > s.written
}

// Backlog returns the bytes that may be sent and never were.
func (s *Sender) Backlog() int {
	return int(max(s.sent, min(s.written, s.credit)) - s.sent)
}

// Span returns how far the credit reaches past what has been freed,
// and whether that is what holds written bytes back.
func (s *Sender) Span() (bytes uint64, binding bool) {
	return s.credit - min(s.credit, s.Freed()), s.written > s.credit
}

// Room returns how much more may be written, given how much may wait unsent
// and how much may be held in all. The floor is there whatever the limits.
func (s *Sender) Room(maxUnsent, maxHeld int) int {
	if s.ended {
		return 0
	}
	held := int(s.written - s.Freed())
	room := min(s.pages.allowance(s.Freed()), max(maxHeld, s.pages.floor)) - held
	room = min(room, maxUnsent-int(s.written-s.sent))
	return int(max(0, min(int64(room), int64(s.credit+Floor)-int64(s.written))))
}

// Write stores all of p. The caller has checked Room.
func (s *Sender) Write(p []byte) {
	s.pages.store(s.written, p)
	s.written += uint64(len(p))
}

// End marks the end of the stream.
func (s *Sender) End() { s.ended = true }

// Next returns the range to send next, lost ranges first, and whether it was
// sent before. The range is empty if nothing may be sent.
func (s *Sender) Next() (next span.Span, again bool) {
	if next = s.lost.First(); s.lost.Len() > 0 {
		return span.Span{Start: next.Start, End: max(next.Start, min(next.End, s.allowed()))}, true
	}
	return s.Unsent(), false
}

// Unsent returns the range that may be sent and never was.
func (s *Sender) Unsent() span.Span { return span.Span{Start: s.sent, End: max(s.sent, s.allowed())} }

// Take fills b from offset, where a range from Next starts, and counts the
// offsets up to end as sent.
func (s *Sender) Take(offset, end uint64, b []byte) {
	s.pages.load(offset, b)
	s.lost.Remove(offset, end)
	s.sent = max(s.sent, end)
}

// Reached returns the offset below which every byte has been receipted.
func (s *Sender) Reached() uint64 { return s.receipted.Prefix() }

// Receipted notes that a range reached the peer.
func (s *Sender) Receipted(start, end uint64) {
	s.receipted.Add(start, end)
	s.lost.Remove(start, end)
}

// Lost notes that a range did not, unless another copy did.
func (s *Sender) Lost(start, end uint64) { s.lost.AddExcept(start, end, &s.receipted) }

// Pending reports whether anything that may be sent is not yet receipted.
func (s *Sender) Pending() bool { return s.Reached() < s.allowed() }

// Unreached returns how far the bytes that may be sent reach past Reached.
func (s *Sender) Unreached() uint64 { return s.allowed() - min(s.allowed(), s.Reached()) }

// Repeat takes the first n bytes that were sent and not receipted as lost.
func (s *Sender) Repeat(n uint64) { s.Lost(s.Reached(), min(s.Reached()+n, s.sent)) }

// Confirm frees what lies below offset.
func (s *Sender) Confirm(offset uint64) error {
	if offset > s.sent {
		return ErrConfirmedUnsent
	}
	if offset > s.confirmed {
		s.confirmed = offset
		s.Receipted(0, offset)
		s.pages.release(s.Freed(), s.written)
	}
	return nil
}

// FreeReceipted frees what lies below Reached, and confirms nothing.
func (s *Sender) FreeReceipted() {
	if reached := min(s.Reached(), s.written); reached > s.Freed() {
		s.freed = reached
		s.pages.release(reached, s.written)
	}
}

// Freed returns the offset below which no byte is kept.
func (s *Sender) Freed() uint64 { return max(s.confirmed, s.freed) }

// Release frees everything and confirms nothing, once the peer is known to have had
// every byte and the end. It does nothing unless they have been sent.
func (s *Sender) Release() {
	if s.sent > s.written {
		s.Receipted(0, s.sent)
		s.pages.release(s.written, s.written)
	}
}

// Rewind makes every byte unsent again, for a new peer. None may have been freed.
func (s *Sender) Rewind(credit uint64) {
	s.sent, s.credit, s.receipted, s.lost = 0, credit, span.Set{}, span.Set{}
}

// SetCredit allows bytes below offset to be sent. Credit may shrink.
func (s *Sender) SetCredit(offset uint64) { s.credit = offset }

// Discard frees everything. Only Written, Ended, Confirmed and Confirm may be
// called afterwards.
func (s *Sender) Discard() {
	s.pages.release(s.written, s.written)
	s.receipted, s.lost = span.Set{}, span.Set{}
}

// allowed returns the offset below which everything may be sent.
func (s *Sender) allowed() uint64 {
	if s.credit < s.written {
		return s.credit
	}
	return s.limit()
}

func (s *Sender) limit() uint64 {
	if s.ended {
		return s.written + 1
	}
	return s.written
}

// Move charges another loan for what it holds.
func (s *Sender) Move(to *budget.Part) {
	s.pages.loan.Charge(-s.pages.borrowed())
	s.pages.loan = to
	to.Charge(s.pages.borrowed())
}
