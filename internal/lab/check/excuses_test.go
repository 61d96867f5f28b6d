package check

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// The exit of the honest story is killed at 130 s, and the failover is at 133 s.

func (s story) pausedInstead(from, to float64) {
	s.fault("kill", from, to, history.Fault{Kind: history.Pause, Role: "exit", Target: "e1", Exits: []uint16{1}})
}

func (s story) cutOffInstead(relays ...int) {
	delete(s, "kill")
	for _, n := range relays {
		s.fault("cut from "+relay(n), 130, 140, history.Fault{Kind: history.Partition, Exits: []uint16{1}, Relay: relay(n)})
	}
}

// lateAlarm has an idle client take the given time to dial, from when its only carrier fell silent at 1600 s.
func (s story) lateAlarm(dial float64) {
	delete(s, "rebind")
	delete(s, "rebound")
	for _, n := range []int{1, 5, 6, 7, 8} {
		s.carrier(1400, n, evClosed)
	}
	s.carrier(dial-1, 10, evAbandoned)
	s.tries(dial)
	s.say("still there", 1650, "relays_updated")
}

// thawsBesideADeadRelay has an idle client lose both its carriers at 1600 s, and get one back unawares.
func (s story) thawsBesideADeadRelay(thaw float64) {
	s.dial(1530, 11)
	s.fault("relay's death", 1599, 1635, history.Fault{Kind: history.Kill, Role: "relay", Target: relay(11)})
	s.flow("last freeze", 1600, 10, history.FlowFreeze)
	s.flow("last thaw", thaw, 10, history.FlowThaw)
	s.lateAlarm(1640)
}

// wakes has two old flows reappear at 1601 s, just before a stream starts that was asked for at the given time.
func (s story) wakes(asked float64) {
	s.stream("third", "fetch", 1601.002, 1602, history.FIN)
	s["third app"].Stream.Asked = at(asked)
	s.natChange(1600, 1601, 1601)
}

// restart has the client start again at 1601 s, and dial at the given time.
func (s story) restart(dial float64) {
	s.fault("crash", 1600, 1601, history.Fault{Kind: history.Kill, Role: "client"})
	s.dial(dial, 11)
}

// backInTime ends the long blackout at 1295 s, and has a carrier come up at the given time. The session expires.
func (s story) backInTime(up float64) {
	s["long blackout"].Fault.Until, s["expired"].Time, s["restarted"].Time = at(1295), at(1303), at(1304)
	s["second app"].Stream.Stalls[1].To = at(1303)
	delete(s, "try 1308")
	s.dial(up-0.3, 9)
}

// waitsForPausedExit has the client get a carrier at 580.5 s, in time to outlive the short blackout that
// began at 300 s. Its primary is paused between the given times, and it has no standby.
func (s story) waitsForPausedExit(from, to, resumed float64) {
	s["short blackout"].Fault.Until = at(580)
	s.dial(580.2, 8)
	s.fault("exit pause", from, to, history.Fault{Kind: history.Pause, Role: "exit", Target: "e3", Exits: []uint16{3}})
	s["resumed"].Time, s["second app"].Stream.Stalls[0].To = at(resumed), at(580) // or it could break P4 too
}

// closesAfterCut has the primary cut off from a relay for 10 s, and close a destination of the session that expired.
func (s story) closesAfterCut(cut, closed float64) {
	s.fault("late cut", cut, cut+10, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(8)})
	s["second dest"].Time = at(closed)
}

// Each pair is a history that breaks a clause, and the nearest that keeps it.
func TestAFaultExcusesNoMoreThanItCauses(t *testing.T) {
	blackout := func(s story) { s.fault("last blackout", 1600, 1660, history.Fault{Kind: history.Blackout}) }
	freeze := func(s story) { s.flow("last freeze", 1600, 10, history.FlowFreeze) }
	lost := func(s story) { s["failover"].Event.Name = evLost; s.say("again", 134, evStarted) }
	samePort := func(s story) {
		forgotten := *s["try 304.5"].Flow
		*s["try 364.5"].Flow = forgotten
		forgotten.What, forgotten.Cause = history.FlowClose, "idle"
		s["forgotten"] = &record{Time: at(340), Client: "u1", Flow: &forgotten}
	}
	standbyKilled := func(s story) {
		s.fault("other kill", 131, 140, history.Fault{Kind: history.Kill, Role: "exit", Target: "e3", Exits: []uint16{3}})
	}
	waits := func(s story) { s.waitsForPausedExit(570, 700, 701) }
	cutOff := func(s story, n int) {
		waits(s)
		s.fault("exit pause", 570, 700, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(n)})
	}
	for name, c := range map[string]struct {
		clause        string
		broken, sound func(story)
	}{
		"a first dial over 30 s into a blackout": {recoverySteady,
			func(s story) { blackout(s); s.lateAlarm(1630.1) },
			func(s story) { blackout(s); s.lateAlarm(1630) }},
		"a forgotten flow that reappears, or a dial from its port": {recoverySteady,
			samePort,
			func(s story) {
				samePort(s)
				s.event("same port", 364.499, history.Event{Name: evDial, Relay: s["try 364.5"].Flow.Dst, Kind: "quic"})
			}},
		"a first dial over 30 s after the only carrier froze": {recoverySteady,
			func(s story) { freeze(s); s.lateAlarm(1630.1) },
			func(s story) { freeze(s); s.lateAlarm(1630) }},
		"no dial for 30 s after one relay died and the other's carrier froze": {recoverySteady,
			func(s story) { s.thawsBesideADeadRelay(1630.1) },
			func(s story) { s.thawsBesideADeadRelay(1629.9) }},
		"a first dial over 30 s after a restart": {recoverySteady,
			func(s story) { s.restart(1631.1) },
			func(s story) { s.restart(1631) }},
		"a first dial a minute after a restart, unless the count was lost": {recoverySteady,
			func(s story) { s.restart(1662) },
			func(s story) {
				s.restart(1662)
				s.fault("wipe", 1600, 1600, history.Fault{Kind: history.Wipe, Role: "client"})
				s["wipe"].Client = "u1"
			}},
		"two old flows at once, before an application asked for a stream": {p5Apart,
			func(s story) { s.wakes(1601.001) },
			func(s story) { s.wakes(1600.999) }},
		"a dial to fail over from a partition": {p3NoDial,
			func(s story) { s.cutOffInstead(1, 5, 6, 7); s.carrier(132, 11, evDial) },
			func(s story) { s.cutOffInstead(1, 5, 6, 7) }},
		"a dial to fail over, soon after the fourth carrier came": {p3NoDial,
			func(s story) { s.dial(120, 7); s.carrier(132, 11, evDial) },
			func(s story) { s.dial(120, 7) }},
		"an expiry after a carrier that came in time": {p2Resumes,
			func(s story) { s.backInTime(1299.9) },
			func(s story) { s.backInTime(1300.1) }},
		"an early expiry of a client that slept": {p2Resumes,
			func(s story) { s.expiresAfterSleep(1260) },
			func(s story) { s.expiresAfterSleep(1303) }},
		"a resume after over ten minutes, from a primary that was paused": {p2Expires,
			func(s story) { s.waitsForPausedExit(570, 914, 915.1) },
			func(s story) { s.waitsForPausedExit(570, 914, 915) }},
		"a late resume of a client that was offline before the pause, and then had no carrier in time": {p2Expires,
			func(s story) {
				s.waitsForPausedExit(400, 700, 800)
				s["short blackout"].Fault.Until = at(606)
				s.dial(606.2, 8)
			},
			func(s story) { s.waitsForPausedExit(400, 700, 800) }},
		"a destination left open for over five minutes more, after a cut": {p2Closes,
			func(s story) { s.closesAfterCut(1100, 1630) },
			func(s story) { s.closesAfterCut(1100, 1620) }},
		"a destination left open after a cut that came too late to matter": {p2Closes,
			func(s story) { s.closesAfterCut(1340, 1400) },
			func(s story) { s.closesAfterCut(1290, 1400) }},
		"a late resume while another exit was paused": {p2Expires,
			func(s story) { waits(s); s["exit pause"].Fault.Exits = []uint16{4} },
			waits},
		"a late resume while another relay was cut off": {p2Expires,
			func(s story) { cutOff(s, 12) },
			func(s story) { cutOff(s, 8) }},
		"a late resume from a paused primary, with no carrier in time": {p2Expires,
			func(s story) { waits(s); s["short blackout"].Fault.Until = at(606); s.dial(606.2, 8) },
			waits},
		"a takeover for a pause of a moment": {p3Needed,
			func(s story) { s.pausedInstead(130, 130.9) },
			func(s story) { s.pausedInstead(130, 131) }},
		"a takeover for a pause that was long over": {p3Needed,
			func(s story) { s.pausedInstead(120, 127.9) },
			func(s story) { s.pausedInstead(120, 128) }},
		"a takeover from an exit that a carrier still reached": {p3Needed,
			func(s story) { s.cutOffInstead(1, 5, 6) },
			func(s story) { s.cutOffInstead(1, 5, 6, 7) }},
		"a takeover for a pause that a blackout hid": {p3Needed,
			func(s story) { s.failoverAfterBlackout(400) },
			func(s story) { s.failoverAfterBlackout(580) }},
		"a loss by an exit that was only paused": {p3Standby,
			func(s story) { lost(s); standbyKilled(s); s.pausedInstead(130, 140) },
			func(s story) { lost(s); standbyKilled(s) }},
		"a loss while the standby is paused": {p3Standby,
			func(s story) { s.lostAfterStandbyFault(history.Pause, 1740) },
			func(s story) { s.lostAfterStandbyFault(history.Kill, 1740) }},
		"a loss though the primary had recovered, and could copy again": {p3Standby,
			func(s story) { s.lostAfterBothFaults(1660) },
			func(s story) { s.lostAfterBothFaults(1696) }},
	} {
		s := honest()
		if c.broken(s); !slices.Equal(s.check(t).with(Broken), []string{c.clause}) {
			t.Errorf("%s should break %s:\n%v", name, c.clause, s.check(t))
		}
		s = honest()
		if c.sound(s); s.check(t).Err() != nil {
			t.Errorf("the neighbour of %s:\n%v", name, s.check(t))
		}
	}
}

// expiresAfterSleep has the client sleep in the long blackout, and log the expiry at the given time.
func (s story) expiresAfterSleep(expired float64) {
	s.fault("sleep", 1100, 1101, history.Fault{Kind: history.Pause, Role: "client"})
	s["expired"].Time = at(expired)
}

// failoverAfterBlackout ends the short blackout in a failover. The exit was paused for 20 s from the given time.
func (s story) failoverAfterBlackout(paused float64) {
	s.fault("exit pause", paused, paused+20, history.Fault{Kind: history.Pause, Role: "exit", Target: "e3", Exits: []uint16{3}})
	s.event("resumed", 596, history.Event{Name: evFailover, Exit: 4})
}

// lostAfterBothFaults has the standby restart at 1650 s, and the primary paused from then until the given time.
func (s story) lostAfterBothFaults(woke float64) {
	s.lostAfterStandbyFault(history.Kill, 1650)
	s.fault("last pause", 1650, woke, history.Fault{Kind: history.Pause, Role: "exit", Target: "e1", Exits: []uint16{1}})
}

func TestAStallIsMeasuredFromWhenACarrierFirstDelivered(t *testing.T) {
	s := honest()
	s.stream("third", "fetch", 200, 212, history.FIN, stall(200, 212))
	for n, thaw := range map[int]float64{1: 202.5, 5: 201, 6: 202, 7: 202} {
		s.oneWay("down", 200, thaw, n)
	}
	r := s.check(t)
	v := r.Verdicts[slices.IndexFunc(r.Verdicts, func(v Verdict) bool { return v.ID == p4Progress })]
	if v.Outcome != Broken || round(v.Longest) != 11*time.Second {
		t.Errorf("want a stall of 11 s:\n%v", r)
	}
}

func TestARevokedAccountsSessionMayEnd(t *testing.T) {
	s := honest()
	s.say("lost", 1601, evLost)
	if s.check(t).Err() == nil {
		t.Error("a session was lost for no reason")
	}
	s["revoked"] = &record{Time: at(1600), Client: "u1", Fault: &history.Fault{Kind: history.Revoke}}
	if r := s.check(t); r.Err() != nil {
		t.Error(r)
	}
}
