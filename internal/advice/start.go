package advice

import (
	"time"

	"larchway.example/larchway/internal/carrier"
)

const (
	// untried is how long a new address has to be reached by anybody.
	untried = time.Minute
	// trialTime is how long those who could not reach it over UDP have to try TCP.
	trialTime = 40 * time.Second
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
	// joined has the kinds by which some client has come to this address.
	joined [carrier.NumKinds]bool
	// onTrial says that clients have been left to try TCP.
	onTrial bool
}

// mayBeClosed reports whether a kind's failures could be those of a UDP port that the relay's own provider has closed.
func (s *start) mayBeClosed(kind carrier.Kind) bool {
	return kind.Transport() == carrier.UDP && !s.joined[kind]
}

// isClosed reports whether they are, since the address has been reached in another way.
func (s *start) isClosed(kind carrier.Kind) bool { return s.mayBeClosed(kind) && s.joined[carrier.TLS] }

// beginTrial puts off the verdict on an address that nobody has reached, the first time that there could be one.
func (s *start) beginTrial(now time.Duration) {
	if !s.onTrial {
		s.onTrial, s.triedBy = true, max(s.triedBy, now+trialTime)
	}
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
		*s = start{restarted: true, freshUntil: now + freshFor, triedBy: now + untried, joined: s.joined}
	}
}
