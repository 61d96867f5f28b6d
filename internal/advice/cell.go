package advice

import "time"

const (
	// minComplaints keeps one account from condemning a relay for a network.
	minComplaints = 2
	// A success is witnessed and a complaint is cheap, so one success weighs as
	// much as this many complaints.
	successWeight = 4
	// After doubtStreak freezes in a row a relay is no longer vouched for, so
	// clients test it again at once when the censor's list changes.
	doubtStreak = 3

	// Trials are forgotten after one or two windows. A window stays open, up to
	// longWindow, until it has fewTrials: a small network needs a long memory.
	shortWindow = 10 * time.Minute
	longWindow  = 3 * time.Hour
	fewTrials   = 8

	// A block is believed for blockMemory after its last complaints, and complaints
	// too few to decide anything are kept as long.
	blockMemory = 10 * time.Minute
	// Others last one or two briefWindows: enough for the carriers of a fresh block to
	// count as silent, and so little that a few can show that an old one has ended.
	briefWindow = minSilence + time.Second
)

// A cell is the evidence on one kind of carrier from one network.
type cell struct {
	// Whether carriers freeze is decided by trials: accounts whose carrier came up.
	outlived, froze voters
	streak          int
	trialsAged      time.Duration

	// Whether they are blocked is decided by complaints, against the accounts that
	// the relay still hears.
	complaints     voters
	complaintsAged time.Duration
	blockedUntil   time.Duration
	// lostOne says that a complaint came from a carrier that had been seen to work.
	lostOne bool

	// These are counted afresh in each review.
	holders int
	heard   sketch
}

func (c *cell) trial(v Voter, outlived bool) {
	if outlived {
		c.outlived.add(v)
		c.froze.remove(v)
		c.streak = 0
	} else if !c.froze.has(v) {
		c.froze.add(v)
		c.streak++
	}
}

// review returns the verdict, once holders and heard have been counted.
func (c *cell) review(now time.Duration) Verdict {
	complaints, heard := c.complaints.count(), c.heard.count()
	refuted := heard > 0 && successWeight*heard >= complaints
	switch {
	case refuted:
		c.blockedUntil = 0
	case complaints >= minComplaints || complaints > 0 && c.lostOne:
		if now >= c.blockedUntil && c.outlived != (voters{}) {
			c.froze, c.streak = voters{}, 0 // untested carriers that the block killed looked frozen
		}
		c.blockedUntil = now + blockMemory
	}
	c.age(now, refuted || now < c.blockedUntil)
	switch outlived, froze := c.outlived.count(), c.froze.count(); {
	case now < c.blockedUntil:
		return Blocked
	case outlived > froze && c.streak < doubtStreak:
		return Works
	case froze >= minComplaints && froze > successWeight*outlived:
		return Freezes
	}
	return Unknown
}

func (c *cell) age(now time.Duration, decided bool) {
	age := now - c.trialsAged
	if age >= longWindow || age >= shortWindow && c.outlived.present.count()+c.froze.present.count() >= fewTrials {
		c.outlived.age()
		c.froze.age()
		c.trialsAged = now
	}
	window := blockMemory
	if decided {
		window = briefWindow
	}
	if now-c.complaintsAged >= window {
		c.complaints.age()
		c.complaintsAged, c.lostOne = now, c.lostOne && c.complaints != voters{}
	}
}

func (c *cell) empty(now time.Duration) bool {
	return now >= c.blockedUntil && c.outlived == voters{} && c.froze == voters{} && c.complaints == voters{}
}
