package dial

import "larchway.example/larchway/internal/advice"

// Advice is the fleet's word on one relay and kind. The zero value says nothing.
// It only orders dials, and the client's own experience outranks it.
type Advice struct {
	Verdict advice.Verdict
	// Weight is the relay's share of the dials that go to its equals, so that the
	// fleet can balance its load. Zero counts as 1.
	Weight float64
	// Back says that the relay has lately restarted.
	Back bool
}
