package dial

// A Verdict is what the fleet has seen of one relay and kind of carrier, from
// networks like the client's.
type Verdict uint8

const (
	Unknown Verdict = iota
	Works           // its carriers outlive a freeze allowance
	Freezes         // they come up, and stop after a few kilobytes
	Blocked         // they do not come up
)

// Advice is the fleet's word on one relay and kind. The zero value says nothing.
// It only orders dials, and the client's own experience outranks it.
type Advice struct {
	Verdict Verdict
	// Weight is the relay's share of the dials that go to its equals, so that the
	// fleet can balance its load. Zero counts as 1.
	Weight float64
}
