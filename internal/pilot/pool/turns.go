package pool

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/dial"
)

// A session in use sends on all its carriers, and a NAT may move them all. At any
// other time only one UDP flow sends, so that a change of address shows one new
// flow and not four:
//
//   - In an idle session the carriers take turns, each as soon as the last one's
//     pong has shown the address unchanged.
//   - In an outage all are parked (parked.go). One goes on probing, in the time that the dials leave.
//
// A flow for whose address nothing vouches must be admitted by the budget, as a dial does.

// longestTurn ends the turn of a carrier that is never done.
const longestTurn = 1500 * time.Millisecond

// longRoute is a round trip of which only a few fit in a carrier's three seconds.
const longRoute = 350 * time.Millisecond

type turns struct {
	speaker *Carrier // in an idle session, the one that may send
	began   Time     // its turn
	misses  misses
}

// takeTurns decides which carriers are held.
func (p *Pool) takeTurns(now Time) {
	p.postSentinel(now)
	kept := p.keepParked(now)
	if !p.Outage() && !p.InUse {
		p.remind(now)
		p.passTurn(now)
	}
	if kept != nil && kept.flow.Parked {
		p.resume(now, kept)
	}
	for _, c := range p.Carriers {
		c.apart = c.apart && !p.InUse
		quiet := c.flow.Parked || c.Heard < c.unparked && !p.due(now, c.unparked+dial.Gap) || p.pausesForDial(now, c)
		waits := !p.InUse && !p.Outage() && c != p.turns.speaker && !c.Home
		c.Held = c.Kind.Movable() && c.Up() && (quiet || waits)
		// No carrier is left owing an answer that it was not asked for.
		c.finishing = c.Held && !quiet && c.owesPings()
	}
}

// WindDown returns how long before a session falls idle its carriers should stop their routine pings.
// On a long route, loss can make each need many seconds to have its last one answered, and a NAT must not find two
// still sending. The last still leaves in time to show any freeze whose three seconds end before the session is idle.
func (p *Pool) WindDown() time.Duration {
	if !p.Any(func(c *Carrier) bool { return c.Kind.Movable() && c.least > longRoute }) {
		return 0
	}
	gap := minGap
	for _, c := range p.Carriers {
		if gap = max(gap, p.routineGap(c)); c.Kind.Ordered() {
			gap = maxGap
		}
	}
	return failAfter - gap
}

// owesPings reports whether c is in the middle of an exchange.
func (c *Carrier) owesPings() bool { return c.Alive() && c.awaiting() && !c.justRevived() }

// justRevived reports whether a late answer has brought c back with pings still unanswered. It needs a turn to go on.
func (c *Carrier) justRevived() bool { return c.awaiting() && c.pinged < c.revived }

// passTurn chooses the carrier that may send in an idle session.
func (p *Pool) passTurn(now Time) {
	t := &p.turns
	if s := t.speaker; s != nil && s.State != Dialing && !s.Alive() && !p.owedRetrial(now, s) {
		t.speaker = nil
	}
	next := p.nextSpeaker(now)
	switch s := t.speaker; {
	case next == nil:
		return
	case s == nil || s.Up() && !s.Kind.Movable() || s.Alive() && !s.awaiting() && !p.wantsTurn(s):
	case !p.due(now, t.began+longestTurn):
		return
	case s.State == Dialing:
		// It is given up in its own time, and meanwhile counts as a possible flow.
	default:
		t.speaker = nil
	}
	finishing := slices.IndexFunc(p.Carriers, func(c *Carrier) bool {
		return c != next && c.Kind.Movable() && c.owesPings() && !c.flow.Parked
	})
	if finishing >= 0 {
		// On a slow route some ping is always on its way, so the turn would stay with nobody. That flow is sending anyway.
		if p.slowTrip > 0 {
			t.speaker, t.began = p.Carriers[finishing], now
		}
		return
	}
	if !p.Budget.Vouched(now, next.flow) || p.uplink.Lapsed(next.flow) {
		if at := p.Budget.Admits(now, next.flow); !p.due(now, at) {
			if at > now+2*dial.Gap && p.missed() == 0 && p.due(now, p.AskBy) { // after a miss, idleOutage decides
				p.giveUpTurns(now)
			}
			return
		}
		p.Budget.Admit(now, next.flow, false)
		p.Budget.Hold(now)
	}
	t.speaker, t.began = next, now
	next.Check(now)
}

// giveUpTurns closes the carriers of an idle session if none of them may send.
// A session's five minutes must not pass while it seems to have a carrier.
func (p *Pool) giveUpTurns(now Time) {
	if p.Any(func(c *Carrier) bool {
		return c.State == Dialing || c.Alive() && (!c.Kind.Movable() || c == p.turns.speaker)
	}) {
		p.due(now, now+sparseGap)
		return
	}
	for _, c := range slices.Clone(p.Carriers) {
		if c.Alive() {
			p.Close(now, c, "forgotten")
		}
	}
}

func (p *Pool) wantsTurn(c *Carrier) bool {
	return c.checkBy > c.ponged || c.justRevived() || c.Busy || p.validating(c)
}

// nextSpeaker returns the live carrier that has waited longest for a turn, or else one that is owed a retrial.
func (p *Pool) nextSpeaker(now Time) (next *Carrier) {
	speaker := p.turns.speaker
	// One that is on the new address already needs no place in the gate, and must get its turn back.
	movedOn := speaker == nil && p.Any(func(c *Carrier) bool {
		return c.Alive() && c.Kind.Movable() && !c.flow.Parked && !p.uplink.Lapsed(c.flow) && p.Budget.Vouched(now, c.flow)
	})
	for _, c := range p.Carriers {
		waits := c.Alive() && c != speaker && c.Kind.Movable() && !c.flow.Parked && p.mayAsk(now, c)
		if waits && (p.uplink.Lapsed(c.flow) || movedOn && p.uplink.LeftBehind(c.flow)) && p.Budget.Admits(now, c.flow) > now+2*dial.Gap {
			continue // the others would be forgotten while it waited for the gate
		}
		unmeasured := c.Heard > c.measured && !p.SaveData
		asks := waits && (p.wantsTurn(c) || unmeasured || speaker == nil)
		if asks && (next == nil || p.goesBefore(c, next)) {
			next = c
		}
	}
	for _, c := range p.Carriers {
		first := next == nil || c.Unasked() && !next.Unasked() // a NAT is about to forget that one
		// If it stays silent, the turn after it will need a place in the gate too.
		if first && speaker != nil && speaker.Alive() && p.owedRetrial(now, c) && p.Budget.Affords(now, dial.Use{Dial: true, Sends: failAfter}) {
			next = c
		}
	}
	return next
}
