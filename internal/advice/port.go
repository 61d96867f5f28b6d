package advice

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// A UDP port that the relay's own provider has closed looks like a block of its address, until somebody tries TCP.
// So the relay leaves tls unrated for a while, and the clients that have complained dial it once.
// See journal/bugs/a-closed-udp-port-burns.md.

// PortTrial is the longest that they have for it. A client that has just started needs that: its dials are spent
// for a minute, and it may then dial a spare, and this relay once more over UDP, before it tries TCP.
const PortTrial = 75 * time.Second

const (
	// dialsReturn is how old a carrier must be for its client to be likely to have a dial to spare.
	dialsReturn = time.Minute
	// loneDial is long enough for one such client, on a lossy link.
	loneDial = 30 * time.Second
	// leastTrial lets the advice reach a client, and that client's dial reach the relay.
	leastTrial = 2 * time.Second
	// mostKeptWaiting is how many users may be cut off for a whole trial because none of them has a dial.
	// A larger crowd's wait costs more than the spare address that a wrong move does.
	mostKeptWaiting = 16
)

// A udpPort is what a relay knows of whether its UDP port is open.
type udpPort struct {
	// joined has the kinds by which some client has come to this address.
	joined  [carrier.NumKinds]bool
	heardAt time.Duration // when a client was last heard over UDP
	// closed says that a network which had lost UDP has come over TCP, and that none has been heard over UDP since.
	closed bool

	onTrial   bool
	trialEnds time.Duration

	// These are counted afresh in each review: whether some network's loss could
	// be that of the port, and how many who have complained are likely to dial.
	suspected bool
	triers    int
}

// heard tells of a client that has joined or spoken.
func (p *udpPort) heard(now time.Duration, kind carrier.Kind) {
	p.joined[kind] = true
	if kind.Transport() == carrier.UDP && now > p.heardAt {
		p.heardAt, p.closed = now, false
	}
}

// explains reports whether a closed port could be why a network has lost UDP, and not a block of the address.
// The cells are that network's.
func (p *udpPort) explains(now time.Duration, kind carrier.Kind, lost, tls *cell) bool {
	loneUserFailed := lost.census.users == 1 && tls.complaints.count() > 0 && tls.heardAt <= lost.blockedAt
	if now < tls.blockedUntil || loneUserFailed {
		return false
	}
	if p.heardAt > lost.blockedAt {
		return lost.excused // the port is open, at least by now
	}
	p.suspected = true
	complaints := lost.complaints.count()
	p.triers += max(min(complaints, lost.census.settled), complaints-mostKeptWaiting)
	neverOpen := !p.joined[kind] && p.joined[carrier.TLS]
	if neverOpen || tls.heardAt > lost.blockedAt {
		p.closed = true
	}
	lost.excused = p.closed
	return p.closed || p.awaitsDials(now)
}

// awaitsDials reports whether a trial is under way, or would begin with this review.
func (p *udpPort) awaitsDials(now time.Duration) bool { return !p.onTrial || now < p.trialEnds }

// endReview begins a trial, shortens it or forgets it. The more clients may dial, the sooner one of them does.
func (p *udpPort) endReview(now time.Duration) {
	ends := now + PortTrial
	// Only a relay that has had users is in a hurry. One that has just started may be tried over UDP first.
	hadUsers := slices.Contains(p.joined[:], true)
	if hadUsers && p.triers > 0 {
		ends = now + leastTrial + loneDial/time.Duration(p.triers)
	}
	if p.onTrial {
		ends = min(ends, p.trialEnds)
	}
	p.onTrial, p.trialEnds = p.suspected, ends
	p.suspected, p.triers = false, 0
}
