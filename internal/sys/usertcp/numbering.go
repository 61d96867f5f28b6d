package usertcp

// Linux counts up the IP identification of a connection's packets, from a random start. If the count jumped when the
// connection left the kernel, anyone on the path could see that. No option reads the count, but the kernel
// returns a copy of a packet for which a timestamp was asked, and it says how many segments it has sent.

// A Numbering is how far a connection's identification is ahead of its count of segments. The zero value is unknown.
type Numbering struct {
	watched, known bool
	// lead is the count of segments, negated, after the write that was watched, and whole once it is known.
	lead uint16
}
