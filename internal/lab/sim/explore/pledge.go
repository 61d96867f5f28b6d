package explore

import (
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

// request is the id of the stream that may be sent again, and the first of each epoch.
const request = 1

// pledgeSteps lets a primary pledge, ask for release and try the request at any
// moment, where a real one goes by its standby's round trip.
func (x *search) pledgeSteps(s *state, exit uint8, try func(step, func(*state))) {
	do := func(a action, input func(*standby.Ledger)) {
		st := step{action: a, exit: exit}
		try(st, func(s *state) {
			before := s.ledgers[exit]
			x.act(s, st, 0, func(l *standby.Ledger, _ func(uint16, standby.Message)) { input(l) })
			if a == pledge && s.ledgers[exit] != before {
				s.pledges++
			}
		})
	}
	if int(s.pledges) < x.limits.Pledges {
		do(pledge, (*standby.Ledger).Pledge)
	}
	do(release, (*standby.Ledger).Release)
	if s.sentIn[x.ledgers.values[s.ledgers[exit]].Epoch()] {
		do(start, func(l *standby.Ledger) { l.Start(request) })
	}
}

func (x *search) hearPledge(s *state, p join.Pledge) {
	s.serial, s.pledged, s.from = uint8(p.Serial), p.Made, uint8(p.From)
	if !p.Made {
		x.toPrimary(s, message{kind: released, pledge: p})
	}
}

func (x *search) followsRequest() bool { return x.limits.Pledges > 0 || x.limits.Opening }

// firstStandby returns the run that an epoch's Welcome names.
func (x *search) firstStandby(epoch uint8) join.Run {
	if !x.limits.Opening || epoch != 1 {
		return join.Run{}
	}
	return join.Run{Exit: 1, Boot: 1}
}

// startAgain follows the first standby's word that it has no record. The request is then made in a new session.
func (x *search) startAgain(s *state, exit uint8, h join.Hello) {
	if l := x.ledgers.values[s.ledgers[exit]].Clone(); x.flaw != NoAnnul {
		l.Annul(now, account, &h)
		s.ledgers[exit] = ledgerID(x.ledgers.add(l))
	}
	if s.performed {
		s.broken = twice
	}
	s.performed, s.gone = true, true
	x.result.Resends++
}

// seal follows an exit's acceptance of a takeover, and has the client decide
// whether the request goes into the next epoch.
func (x *search) seal(s *state, exit uint8, h join.Hello) {
	if !x.followsRequest() {
		return
	}
	l := x.ledgers.values[s.ledgers[exit]].Clone()
	untouched := l.Seal(&h)
	if x.flaw != NoSeal {
		s.ledgers[exit] = ledgerID(x.ledgers.add(l))
	}
	if x.flaw == AnyStream {
		s.from = 0
	}
	s.owed = s.owed && (s.pledged || x.flaw == NoPledge) && untouched > 0 && max(untouched, uint64(s.from)) <= request
	s.sentIn[s.epoch+1] = s.owed
	if s.owed {
		x.result.Resends++
	}
	s.serial, s.pledged, s.from = 0, false, 0
}
