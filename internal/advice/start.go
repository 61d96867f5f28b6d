package advice

import "time"

const (
	// untried is how long a new address has to be reached by anybody.
	untried = time.Minute
	// freshFor is long enough for a relay that has one trunk to have them all.
	freshFor = 20 * time.Second
)

// A start is what a relay says of having just started. Users complain of the carriers that
// died with its last process, and only a new dial can tell that from a block.
type start struct {
	restarted bool
	// unsure says that it may have run here before, and that no client has joined or complained since.
	unsure     bool
	freshUntil time.Duration
	triedBy    time.Duration // when an address that nobody has reached can count as burned
	port       udpPort
}

// Restarted tells that the relay ran at this address before, and has dropped all its carriers.
func (t *Tally) Restarted() { t.start.restarted, t.start.unsure = true, true }

// Forgetful tells that the relay has no record of where it ran, if it ever has.
func (t *Tally) Forgetful() { t.start.unsure = true }

// Unheard tells that the relay has yet to have a trunk, so that no exit knows of its start.
func (t *Tally) Unheard(now time.Duration) { t.start.freshUntil = now + freshFor }

// complained announces a restart, if the first word of any client is a complaint, and leaves time for the dials.
func (s *start) complained(now time.Duration) {
	if s.unsure {
		*s = start{restarted: true, freshUntil: now + freshFor, triedBy: now + untried, port: s.port}
	}
}
