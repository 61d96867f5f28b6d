package session

import (
	"slices"

	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/wire"
)

// A train is a few packets of payload that leave at one instant on one path. The
// peer reports how far apart they arrive, which tells the controller the link's whole rate.
type train struct {
	path   *path
	at     Time
	left   int // packets
	filler bool
	short  bool // it began with a short flight or a datagram
}

// trainPath returns the path on which the next packet should follow the last, or nil. A steered path's sender sees to its own trains.
func (s *Session) trainPath(usable []*path) *path {
	if t := &s.route.train; s.inTrain() && !t.path.steered() && slices.Contains(usable, t.path) && s.allowed(t.path) {
		return t.path
	}
	return nil
}

// steeredTrain returns the steered path on which a packet should follow the last, or nil.
// Short flights and long ones share no train, since each would then wait behind the other's holes.
func (s *Session) steeredTrain(usable []*path, next payload) *path {
	t := &s.route.train
	if !s.inTrain() || next.work != workStream || t.short != (next.lane == shortLane) {
		return nil
	}
	if !t.path.steered() || !slices.Contains(usable, t.path) || !s.hasRoom(t.path) || !s.allowed(t.path) {
		return nil
	}
	return t.path
}

func (s *Session) inTrain() bool { return s.route.train.left > 0 && s.route.train.at == s.now }

// couple takes a packet of payload for p, which may go on with a train or begin one. It returns the packet's hint.
func (s *Session) couple(d *draft, p *path) byte {
	switch t := &s.route.train; {
	case s.inTrain() && p == t.path:
		t.left--
		if !p.steered() {
			return wire.HintFollows
		}
	case p.steered() && s.turns.steered && !d.filler && s.turns.peek() != nil && !s.allFreeze:
		// Its relay times it by TCP's acknowledgements, which come in pairs.
		*t = train{path: p, at: s.now, left: s.control.Train(s.now, d.haste), short: d.lane <= shortLane}
		switch {
		case t.left == 0:
		case s.control.Competing() && s.control.Loss().Measured() > rate.HopelessLoss:
			t.left = pairedTrain - 1 // a full queue would drop the rest, and each is a hole
		default:
			t.left += pairedTrain
		}
	case !p.SelfPaced && (d.filler || s.turns.peek() != nil) && !s.allFreeze:
		*t = train{path: p, at: s.now, left: s.control.Train(s.now, d.haste), filler: d.filler}
		if d.filler {
			t.left = min(t.left, 1)
		}
	case !p.SelfPaced && s.control.Untimed() && p.health.Proven() && !s.trickles() && !s.flooded():
		*t = train{path: p, at: s.now, left: min(s.control.Train(s.now, d.haste), 1), filler: true}
	}
	return 0
}

// followFiller ends a train of filler, and returns its path, or nil. A client that
// only sends requests has no other packets by which to learn how slow its uplink is.
func (s *Session) followFiller(d *draft) *path {
	t := &s.route.train
	if !s.inTrain() || !t.filler || s.standing(t.path) == standingNone {
		return nil
	}
	d.ping()
	s.addHint(d, s.couple(d, t.path))
	d.pad(d.room())
	d.filler = true
	s.route.trialDebt -= MaxPacket
	return t.path
}
