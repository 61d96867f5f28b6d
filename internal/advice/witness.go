package advice

import "time"

const (
	// witnessBytes of messages, on top of a handshake, are more than a freeze allows.
	witnessBytes = 20_000
	// leastAllowance is less than any freeze allows, so a carrier that dies with fewer was blocked.
	leastAllowance = 3000
	// inFlight is how long what a client sent before a freeze may go on arriving.
	inFlight = 2 * ReviewEvery

	// A client tests a new carrier within testTime, and reports a failure within reportTime.
	testTime, reportTime = 2500 * time.Millisecond, 10 * time.Second

	// keepAlive is the longest that a carrier in use stays silent.
	keepAlive = 35 * time.Second
)

// A witness is what the relay has seen of one carrier.
type witness struct {
	network  Network
	exit     uint16 // that named its voter; zero until one has
	voter    Voter
	juror    bool
	joinedAt time.Duration

	bytes int // both ways, until it has outlived an allowance
	// exchanged leaves out what exits sent, which may not have arrived.
	exchanged int
	spentAt   time.Duration // when a review first found witnessBytes
	stirred   bool          // it has been heard since the last review
	heardAt   time.Duration

	outlived bool // it was heard after more than an allowance
	claimed  bool // the client says so too
	counted  bool // as a trial
	blamed   bool // its client has complained, and it has not been heard since the complaint aged
}

func (w *witness) inUse(now time.Duration) bool { return now-w.heardAt <= keepAlive }

// received does nothing for a nil witness, which is that of a carrier that has ended. Nor does sent.
func (w *witness) received(bytes int) {
	if w == nil {
		return
	}
	w.stirred = true
	if !w.outlived {
		w.bytes, w.exchanged = w.bytes+bytes, w.exchanged+bytes
		w.outlived = w.exchanged >= witnessBytes
	}
}

func (w *witness) sent(bytes int) {
	if w != nil && !w.outlived {
		w.bytes += bytes
	}
}

func (w *witness) review(now time.Duration) {
	if w.spentAt == 0 && w.bytes >= witnessBytes {
		w.spentAt = now
	}
	if w.stirred {
		w.stirred, w.blamed, w.heardAt = false, false, now
		w.outlived = w.outlived || w.spentAt > 0 && now >= w.spentAt+inFlight
	}
}

// A census counts the carriers of one cell, afresh in each review.
type census struct {
	holders   int           // in use
	heard     sketch        // the accounts whose silence does not count yet
	lastHeard time.Duration // of any
	// users have lately been seen to work, and gone are those that have since missed a keep-alive.
	users, gone int
	settled     int // of the users, those that joined at least dialsReturn ago
	// testing are jurors whose carriers are too new to have passed. Those that are
	// overdue show a freeze seconds before they can report it.
	testing, overdue sketch
}

func (c *census) count(now time.Duration, w *witness) {
	c.lastHeard = max(c.lastHeard, w.heardAt)
	if w.outlived {
		c.users++
	}
	if w.outlived && now-w.joinedAt >= dialsReturn {
		c.settled++
	}
	if w.inUse(now) {
		c.holders++
	} else if w.outlived {
		c.gone++
	}
	switch age := now - w.joinedAt; {
	case !w.juror || w.counted:
	case age <= testTime:
		c.testing.add(w.voter)
	case age < reportTime:
		c.overdue.add(w.voter)
	}
}

// lost returns how many users a block has cost.
func (c *census) lost() int {
	if c.heard != (sketch{}) {
		return c.gone // either the censor spares its own accounts, or the complaints are false
	}
	return c.users
}
