package carrier

import "net/netip"

// Skipping says whether a tls carrier's relay acknowledges what the link has lost, so that the
// client's kernel does not slow down for it. See journal/skipping-holes.md.
type Skipping uint8

// The states. A carrier begins with SkipOff, and may go through the others in any order.
const (
	SkipOff     Skipping = iota
	SkipAsked            // the relay has not answered: the link loses too little, or the relay cannot skip
	SkipTesting          // it will test the path at the next loss
	SkipOn               // expendable messages are no longer resent
	SkipProven           // the same, and the carrier has outlived a skipped hole
	SkipRefused          // the path does not allow it
)

// Loses reports whether the carrier may lose the client's expendable messages.
func (s Skipping) Loses() bool { return s == SkipOn || s == SkipProven }

// Pending reports that the carrier has asked, and awaits the outcome.
func (s Skipping) Pending() bool { return s == SkipAsked || s == SkipTesting }

// A Skipper is a Conn that can ask its relay to skip. It never does unless it is allowed to.
type Skipper interface {
	// AllowSkipping may be called once.
	AllowSkipping(SkipHandler)
	// StopSkipping takes that back for good. It does not block.
	StopSkipping()
}

// A SkipHandler is what a Skipper needs of its user. It is called from any goroutine, with no lock held.
type SkipHandler interface {
	// Expendable reports whether the payload of a Data message is one whose loss its sender repairs.
	Expendable(payload []byte) bool
	SkippingChanged(Skipping)
	// Blocked says whether the kernel takes no more for now. It is true only while the carrier loses messages.
	Blocked(bool)
}

// AddProven counts n more siblings from a local address that are in SkipProven, or fewer.
func (s *Siblings) AddProven(local netip.Addr, n int) {
	s.change(func() {
		if s.proven == nil {
			s.proven = map[netip.Addr]int{}
		}
		s.proven[local] += n
		if s.proven[local] == 0 {
			delete(s.proven, local)
		}
	})
}

// AnyProven reports whether there is one. Another from that address then needs no test.
func (s *Siblings) AnyProven(local netip.Addr) (found bool) {
	s.change(func() { found = s.proven[local] > 0 })
	return found
}
