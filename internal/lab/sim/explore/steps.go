package explore

import (
	"fmt"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

const (
	exits        = 3
	account      = 1
	maxTakeovers = 3
)

// A state is the whole world. It is compared as a value.
type state struct {
	ledgers [exits]ledgerID
	boots   [exits]uint8
	network networkID

	links [exits]uint8 // how often each has chosen a standby in its epoch

	// The client. While it is seeking, it has left its epoch for good.
	primary, standby  uint8
	ticketBoot        uint8 // the run of the primary that accepted it
	epoch, generation uint8
	seeking, gone     bool  // gone: it was told that the session had expired
	confirmed         uint8 // of this epoch's upload

	// The destination of each epoch's upload.
	requested [maxTakeovers + 2]bool
	received  [maxTakeovers + 2]uint8

	// The request that may be sent again. Its stream's id is always 1.
	sentIn    [maxTakeovers + 2]bool // by epoch, until that epoch starts it
	owed      bool                   // the client has sent it in its present epoch
	performed bool                   // it has reached its destination
	serial    uint8                  // of the client's latest word on the pledge
	pledged   bool
	from      uint8

	pledges                                      uint8
	bytes, crashes, takeovers, changes, expiries uint8
	broken                                       rule
}

type rule uint8

const (
	intact rule = iota
	belowConfirm
	aboveReceived
	twice
	lost
)

var rules = [...]string{
	belowConfirm:  "an exit stated an offset below one that was confirmed",
	aboveReceived: "an offset was above what the destination received",
	twice:         "the request reached its destination twice",
	lost:          "no exit holds a copy, though the client's standby never failed",
}

type action uint8

const (
	deliver action = iota
	crash
	upgrade
	choose
	progress
	expire
	leave
	greet
	pledge
	release
	start
)

// A step is what led from one state to the next.
type step struct {
	action      action
	exit, other uint8
	message     messageID
}

func (x *search) name(s step) string {
	switch s.action {
	case crash:
		return fmt.Sprintf("exit %d crashes and restarts", s.exit)
	case upgrade:
		return fmt.Sprintf("exit %d is upgraded", s.exit)
	case choose:
		return fmt.Sprintf("exit %d turns to exit %d as its standby", s.exit, s.other)
	case progress:
		return fmt.Sprintf("exit %d's destination acknowledges a byte", s.exit)
	case expire:
		return fmt.Sprintf("exit %d expires the session", s.exit)
	case leave:
		return "the client leaves its epoch"
	case pledge:
		return fmt.Sprintf("exit %d makes a pledge", s.exit)
	case release:
		return fmt.Sprintf("exit %d asks to be released", s.exit)
	case start:
		return fmt.Sprintf("exit %d tries to start the request", s.exit)
	case greet:
		return fmt.Sprintf("the client joins exit %d", s.exit)
	}
	switch m := &x.messages.values[s.message]; m.kind {
	case record:
		name := [...]string{"Full", "Delta", "End", "Ack", "Refill", "Fence"}[m.standby.Kind]
		return fmt.Sprintf("exit %d gets exit %d's %s (epoch %d, generation %d, number %d)",
			m.to, m.from, name, m.standby.Epoch, m.standby.Generation, m.standby.Sequence)
	case open:
		return fmt.Sprintf("exit %d gets a packet of epoch %d", m.to, m.epoch)
	case word:
		return fmt.Sprintf("the client hears %+v", m.pledge)
	case released:
		return fmt.Sprintf("exit %d gets the echo of release %d", m.to, m.pledge.Serial)
	case echo:
		return fmt.Sprintf("exit %d gets the echo of generation %d", m.to, m.generation)
	default:
		return fmt.Sprintf("the client hears that generation %d is at exit %d", m.generation, m.to)
	}
}

// initial has a client that exit 0 has just accepted. Any exit would do.
func (x *search) initial() state {
	s := state{epoch: 1, owed: x.followsRequest(), pledged: x.limits.Opening}
	s.sentIn[1] = s.owed
	for i := range s.ledgers {
		s.ledgers[i] = ledgerID(x.ledgers.add(standby.NewLedger(clientKey.Session())))
	}
	x.join(&s, 0, x.judge(&s, 0, join.Hello{Intent: join.Start}))
	return s
}

// steps calls visit with every step that can be taken from s.
func (x *search) steps(s state, visit func(step, state)) {
	try := func(st step, change func(*state)) {
		next := s
		change(&next)
		if next != s {
			next.network = x.without(next.network, func(m *message) bool { return x.spent(&next, m) })
			visit(st, next)
		}
	}
	for _, id := range x.networks.values[s.network] {
		try(step{action: deliver, message: id}, func(s *state) { x.deliver(s, id) })
	}
	for e := range uint8(exits) {
		primary := x.ledgers.values[s.ledgers[e]].Role() == standby.Primary
		if int(s.crashes) < x.limits.Crashes {
			try(step{action: crash, exit: e}, func(s *state) { x.crash(s, e) })
			if x.ledgers.values[s.ledgers[e]].Role() == standby.Copy {
				try(step{action: upgrade, exit: e}, func(s *state) { x.upgrade(s, e) })
			}
		}
		for other := range uint8(exits) {
			if primary && other != e && (s.links[e] == 0 || int(s.changes) < x.limits.Changes) {
				try(step{action: choose, exit: e, other: other}, func(s *state) { x.choose(s, e, other) })
			}
		}
		if primary && int(s.bytes) < x.limits.Bytes {
			try(step{action: progress, exit: e}, func(s *state) { x.progress(s, e) })
		}
		if primary && int(s.expiries) < x.limits.Expiries {
			try(step{action: expire, exit: e}, func(s *state) { x.expire(s, e) })
		}
		if primary && x.followsRequest() {
			x.pledgeSteps(&s, e, try)
		}
		if !s.gone && s.seeking != (e == s.primary) {
			try(step{action: greet, exit: e}, func(s *state) { x.greet(s, e) })
		}
	}
	if !s.seeking && !s.gone && int(s.takeovers) < x.limits.Takeovers {
		try(step{action: leave}, func(s *state) {
			s.seeking = true
			s.takeovers++
		})
	}
}
