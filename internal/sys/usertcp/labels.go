package usertcp

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/base/steer"
)

// A relay's connection carries the packets of a few joins. Each is labelled as it is written, so that
// its segments get the care that its exit asked for, and the exit can be told their fate (fates.go).

// maxAccounts is how many owners are reported to. The one that has been quiet for longest gives way.
const maxAccounts = 4

// A Label describes one message of a write.
type Label struct {
	Size   int
	Owner  uint32 // who is told of its fate, or zero for nobody
	Number uint32
	Care   steer.Care
}

// A mark is a labelled packet, until all of it has been sent once.
type mark struct {
	run
	account   *account
	number    uint32
	care      steer.Care
	writtenAt time.Duration
}

// An account is what one owner has yet to be told.
type account struct {
	owner    uint32
	report   steer.Report
	takenTo  int64 // the offset after the packet that was taken last
	news     bool
	reportAt time.Duration // the earliest for the next
}

// labels is what a sender knows of the packets in its stream.
type labels struct {
	marks    ring.Queue[mark]
	accounts []*account // the most recently used last
	// steered says that the latest packet was paced by its exit. New segments then leave at once.
	steered bool
	// A packet that ends at hurryTo waits for all before it, whose resends get hurryRepeats.
	hurryTo      int64
	hurryRepeats int
}

// label spreads the labels over the next size bytes to be written. Framing makes those a little more than their sum.
func (s *sender) label(now time.Duration, size int, list []Label) {
	sum := 0
	for _, l := range list {
		sum += l.Size
	}
	from, done := s.written(), 0
	for _, l := range list {
		x := run{from + int64(done*size/sum), from + int64((done+l.Size)*size/sum)}
		done += l.Size
		if l.Owner != 0 {
			s.mark(now, x, l)
		} else if a := s.lastAccount(); a != nil {
			a.report.Counts.Extra += uint32(x.end - x.start)
		}
	}
}

func (s *labels) mark(now time.Duration, x run, l Label) {
	a := s.account(l.Owner)
	a.report.Taken, a.report.TakenAt, a.takenTo = l.Number, steer.MicrosOf(now), x.end
	s.marks.Push(mark{x, a, l.Number, l.Care, now})
	s.steered = l.Care != steer.Governed
	if _, later := l.Care.Repeats(); later > 0 {
		s.hurryTo, s.hurryRepeats = x.end, later
	}
}

func (s *labels) lastAccount() *account {
	if len(s.accounts) == 0 {
		return nil
	}
	return s.accounts[len(s.accounts)-1]
}

func (s *labels) account(owner uint32) *account {
	if a := s.lastAccount(); a != nil && a.owner == owner {
		return a
	}
	a := &account{owner: owner}
	if i := slices.IndexFunc(s.accounts, func(a *account) bool { return a.owner == owner }); i >= 0 {
		a = s.accounts[i]
		s.accounts = slices.Delete(s.accounts, i, i+1)
	} else if len(s.accounts) == maxAccounts {
		s.accounts = slices.Delete(s.accounts, 0, 1)
	}
	s.accounts = append(s.accounts, a)
	return a
}

// describe gives a new flight the greatest care of the packets in it, and the name of the last that ends there.
func (s *labels) describe(f *flight) {
	f.account = s.lastAccount()
	for s.marks.Len() > 0 && s.marks.At(0).start < f.end {
		m := s.marks.At(0)
		f.care = max(f.care, m.care)
		if m.end > f.end {
			return
		}
		f.account, f.number, f.named, f.writtenAt = m.account, m.number, true, m.writtenAt
		s.marks.Pop()
	}
}

// orderedRepeats returns how many times the exit wants f repeated, which is leaving now.
func (s *labels) orderedRepeats(f *flight) int {
	if !f.resent {
		first, _ := f.care.Repeats()
		return first
	}
	if f.start < s.hurryTo {
		return s.hurryRepeats
	}
	return 0
}

// flightsIn returns the flights that share a byte with x.
func (s *sender) flightsIn(x run) []*flight {
	first, _ := slices.BinarySearchFunc(s.flights, x.start+1, func(f *flight, end int64) int { return cmp.Compare(f.end, end) })
	last := first
	for last < len(s.flights) && s.flights[last].start < x.end {
		last++
	}
	return s.flights[first:last]
}
