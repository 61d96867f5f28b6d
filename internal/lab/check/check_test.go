package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
)

func at(seconds float64) time.Time {
	return time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC).Add(time.Duration(seconds * float64(time.Second)))
}

// A story is one client's history, with a name for each record.
type story map[string]*record

func (s story) event(name string, t float64, e history.Event) {
	s[name] = &record{Time: at(t), Client: "u1", Event: &e}
}

func (s story) say(name string, t float64, event string) {
	s.event(name, t, history.Event{Name: event})
}

func relay(n int) string { return fmt.Sprintf("198.18.1.%d:443", n) }

func (s story) flow(name string, t float64, n int, what history.FlowEvent) {
	s[name] = &record{Time: at(t), Client: "u1", Flow: &history.Flow{What: what, Proto: "udp", Src: fmt.Sprint("10.0.0.1:", n), Dst: relay(n)}}
}

// oneWay shuts one direction of a flow for a time.
func (s story) oneWay(dir string, from, to float64, n int) {
	for what, t := range map[history.FlowEvent]float64{history.FlowFreeze: from, history.FlowThaw: to} {
		name := fmt.Sprint(what, " ", dir, n)
		s.flow(name, t, n, what)
		s[name].Flow.Dir = dir
	}
}

// turningBlackout is a brief blackout downward, and a longer one upward that
// begins in it, at 100.5 s. A middlebox logs their end once.
func (s story) turningBlackout(abandoned float64) {
	s.fault("down", 100, 104, history.Fault{Kind: history.Blackout, OneWay: true})
	s.fault("up", 100.5, 104, history.Fault{Kind: history.Blackout, OneWay: true})
	for _, n := range []int{1, 5, 6, 7} {
		s.oneWay("down", 100, 101.5, n)
		s.oneWay("up", 100.5, 104, n)
		s.event(fmt.Sprint("given up ", n), abandoned, history.Event{Name: evAbandoned, Relay: relay(n), Kind: "quic"})
		s.event(fmt.Sprint("revived ", n), 104.2, history.Event{Name: evUp, Relay: relay(n), Kind: "quic"})
	}
}

// lostAfterSleep has the client learn of its failover when it wakes, and lose the
// session soon after. The new primary crashes briefly at the given time.
func (s story) lostAfterSleep(crash float64) {
	s.fault("sleep", 1602, 1630, history.Fault{Kind: history.Pause, Role: "client"})
	s.fault("old crash", 1601, 1640, history.Fault{Kind: history.Kill, Role: "exit", Target: "e1", Exits: []uint16{1}})
	s.fault("new crash", crash, crash+1, history.Fault{Kind: history.Kill, Role: "exit", Target: "e2", Exits: []uint16{2}})
	s["restarted"].Event.Exit = 1
	s.event("late failover", 1630, history.Event{Name: evFailover, Exit: 2})
	s.say("lost", 1645, evLost)
}

// lateNewsOfStandby has the client hear of a standby only after its primary has crashed, at 130 s,
// and lose the session. That standby was down for 5 s from the given time.
func (s story) lateNewsOfStandby(crash float64) {
	s.fault("other kill", crash, crash+5, history.Fault{Kind: history.Kill, Role: "exit", Target: "e4", Exits: []uint16{4}})
	s.event("late standby", 132, history.Event{Name: evStandby, Exit: 4})
	s["failover"].Event.Name = evLost
	s.say("again", 134, evStarted)
}

// oldSessionExpires has a stream stay with a draining exit through the long blackout.
// Its session expires, and it is reset, at the given times.
func (s story) oldSessionExpires(expired, reset float64) {
	s.stream("third", "fetch", 990, reset, history.Reset, stall(1000, reset))
	s["third dest"].Time = at(1302)
	s.say("draining", 995, evDraining)
	s.say("second session", 995.2, evStarted)
	s.event("old expired", expired, history.Event{Name: evExpired, Draining: true})
	s.event("third reset", reset, history.Event{Name: evReset, DownDelivered: 5000})
	delete(s, "open 9") // or the wait is a stall
}

// relinkInBlackout gives the client another account in the short blackout. The resume is then an old session's.
func (s story) relinkInBlackout() {
	s.event("relink", 320, history.Event{Name: evRelays, Reason: "new link"})
	s.event("second session", 595.9, history.Event{Name: evStarted, Exit: 3})
	s["resumed"].Event.Draining = true
}

// failoverAfterSleep has the client sleep from 1602 s, and log a failover when it wakes.
// Its exit was paused for 3 s from the given time.
func (s story) failoverAfterSleep(paused float64) {
	s.fault("sleep", 1602, 1640, history.Fault{Kind: history.Pause, Role: "client"})
	s.fault("exit pause", paused, paused+3, history.Fault{Kind: history.Pause, Role: "exit", Target: "e1", Exits: []uint16{1}})
	s["restarted"].Event.Exit = 1
	s.event("late failover", 1641, history.Event{Name: evFailover, Exit: 2})
}

// answerLate has the session resume 315 s after the short blackout began, and 20 s
// after its carrier came up. Meanwhile one relay cannot hear the exit.
func (s story) answerLate(cutOff int) {
	s.fault("cut", 590, 615, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(cutOff), Outward: true})
	s["resumed"].Time = at(615)
}

// briefCarrier has a carrier come up after the short blackout and freeze at once, and
// the session resume on another.
func (s story) briefCarrier(up, resumed float64) {
	s.dial(up-0.3, 11)
	s.flow("brief freeze", up+0.2, 11, history.FlowFreeze)
	s.carrier(up+2.5, 11, evAbandoned)
	s.dial(resumed-0.8, 8)
	s["resumed"].Time, s["second app"].Stream.Stalls[0].To = at(resumed), at(resumed)
}

// briefCarrierCutOff has the session resume at 645 s, after a brief carrier that came in
// time. That carrier's relay was cut off from the exit, in one direction.
func (s story) briefCarrierCutOff(outward bool) {
	s.briefCarrier(600, 645)
	s.fault("cut", 590, 610, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(11), Outward: outward})
}

// cutOffBeforeBlackout is pausedBeforeBlackout, with a primary that its relays cannot reach.
func (s story) cutOffBeforeBlackout(frozen float64) {
	s.pausedBeforeBlackout(frozen)
	delete(s, "exit pause")
	for _, n := range []int{1, 5, 6, 7} {
		s.fault(fmt.Sprint("cut ", n), 250, 305, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(n)})
	}
}

// pausedBeforeBlackout has the client wait for a paused primary from 253 s, before the short
// blackout. Its carriers freeze for good at the given time, if that is before 300 s.
func (s story) pausedBeforeBlackout(frozen float64) {
	s.fault("exit pause", 250, 305, history.Fault{Kind: history.Pause, Role: "exit", Target: "e3", Exits: []uint16{3}})
	s["short wait"].Time, s["second app"].Stream.Stalls[0].From = at(253), at(250)
	if frozen < 300 {
		for _, n := range []int{1, 5, 6, 7} {
			s.flow(fmt.Sprint("early freeze ", n), frozen, n, history.FlowFreeze)
			s.carrier(frozen+3, n, evAbandoned)
		}
		s.tries(frozen+4, 544, 574)
	}
}

// lostAfterStandbyFault has the session lost at 1750 s, 50 s after its primary
// crashed. Its standby had a fault for a second from the given time.
func (s story) lostAfterStandbyFault(kind string, from float64) {
	s["restarted"].Event.Exit = 1
	s.event("last standby", 1324, history.Event{Name: evStandby, Exit: 2})
	s.dial(1600, 11)
	s.fault("standby fault", from, from+1, history.Fault{Kind: kind, Role: "exit", Target: "e2", Exits: []uint16{2}})
	s.fault("last kill", 1700, 1710, history.Fault{Kind: history.Kill, Role: "exit", Target: "e1", Exits: []uint16{1}})
	s.say("lost", 1750, evLost)
}

// lostWithThirdExit has the standby restart at 1650 s, and a third exit die with the primary.
func (s story) lostWithThirdExit() {
	s.lostAfterStandbyFault(history.Kill, 1650)
	s.fault("third kill", 1701, 1710, history.Fault{Kind: history.Kill, Role: "exit", Target: "e4", Exits: []uint16{4}})
}

// closeAfterBriefCarrier has a carrier come up and freeze in time to save the session
// from the long blackout. It expires all the same, at 1322 s.
func (s story) closeAfterBriefCarrier(closed float64) {
	s["long blackout"].Fault.Until, s["second dest"].Time = at(1299), at(closed)
	s.dial(1300, 11)
	s.flow("brief freeze", 1300.5, 11, history.FlowFreeze)
	s.carrier(1303, 11, evAbandoned)
}

// falseAlarms has the first carrier abandoned at those times, and revive at once.
func (s story) falseAlarms(times ...float64) {
	for _, t := range times {
		s.event(fmt.Sprint("alarm ", t), t, history.Event{Name: evAbandoned, Relay: relay(1), Kind: "quic"})
		s.event(fmt.Sprint("all clear ", t), t+0.2, history.Event{Name: evUp, Relay: relay(1), Kind: "quic"})
	}
}

// replace has the first carrier abandoned at 200 s, and closed soon after.
func (s story) replace() {
	s.carrier(200, 1, evAbandoned)
	s.event("replaced", 205, history.Event{Name: evClosed, Relay: relay(1), Kind: "quic", Reason: "replaced"})
}

// stallAfterRestart stalls a stream from 200 s to 206 s. The exit that serves it was
// cut off from the client's relays before it was restarted, until the given time.
func (s story) stallAfterRestart(healed float64) {
	for _, n := range []int{1, 5, 6, 7} {
		s.fault(fmt.Sprint("cut ", n), 60, healed, history.Fault{Kind: history.Partition, Role: "exit", Target: "e3", Exits: []uint16{3}, Relay: relay(n)})
	}
	s["restart"] = &record{Time: at(65), Fault: &history.Fault{Kind: history.Kill, Role: "exit", Target: "e3", Over: true}}
	s.stream("third", "fetch", 200, 207, history.FIN, stall(200, 206))
}

func (s story) carrier(t float64, n int, event string) {
	s.event(fmt.Sprint(event, " ", n), t, history.Event{Name: event, Relay: relay(n), Kind: "quic"})
}

func (s story) dial(t float64, n int) {
	s.carrier(t, n, evDial)
	s.flow(fmt.Sprint("open ", n), t, n, history.FlowOpen)
	s.carrier(t+0.3, n, evUp)
}

// tries adds dials that get no answer.
func (s story) tries(times ...float64) {
	for _, t := range times {
		s.flow(fmt.Sprint("try ", t), t, 1000+len(s), history.FlowOpen)
	}
}

// natChange has a NAT forget some flows that are no carrier's, and each reappear at its time.
func (s story) natChange(change float64, reappear ...float64) {
	for i, t := range reappear {
		s.flow(fmt.Sprint("moved ", i), change-0.001, 100+i, history.FlowClose)
		s[fmt.Sprint("moved ", i)].Flow.Cause = "rebind"
		s.flow(fmt.Sprint("reappears ", i), t, 100+i, history.FlowOpen)
	}
}

// lastDialMoves has a NAT move the flow that ends the short blackout.
func (s story) lastDialMoves(change, reappears float64) {
	s.flow("moved", change, 8, history.FlowClose)
	s["moved"].Flow.Cause = "rebind"
	s.flow("reappears", reappears, 8, history.FlowOpen)
}

// silentChat has two old flows reappear at 1601 s, while the only stream has been silent since the given time.
func (s story) silentChat(since float64) {
	s.stream("chat", "message", 1580, 1620, history.FIN)
	s["chat app"].Stream.Silences = []history.Span{stall(since, 1619)}
	s.natChange(1600, 1601, 1601)
}

// allAbandoned has the client give up its four carriers, which then revive.
func (s story) allAbandoned(from, to float64) {
	for _, n := range []int{1, 5, 6, 7} {
		s.event(fmt.Sprint("all abandoned ", n), from, history.Event{Name: evAbandoned, Relay: relay(n), Kind: "quic"})
		s.event(fmt.Sprint("all revived ", n), to, history.Event{Name: evUp, Relay: relay(n), Kind: "quic"})
	}
}

// drain has a stream that began at the given time reset at 260 s, for that reason,
// after its client was told to leave an exit that is stopping.
func (s story) drain(began float64, reason string) {
	s.fault("stop", 240, 262, history.Fault{Kind: history.Stop, Role: "exit", Target: "e3", Exits: []uint16{3}})
	s.event("draining", 241, history.Event{Name: evDraining, Exit: 3})
	s.event("second session", 241.2, history.Event{Name: evStarted, Exit: 4})
	s.stream("third", "fetch", began, 260, history.Reset)
	s.event("third reset", 260, history.Event{Name: evReset, Reason: reason, DownDelivered: 5000})
}

func (s story) fault(name string, from, to float64, f history.Fault) {
	f.Until = at(to)
	s[name] = &record{Time: at(from), Fault: &f}
}

// stream adds both accounts of a stream that moved 900 bytes up and 5,000 down.
// If it is cut, another 100 were on their way in each direction.
func (s story) stream(name, kind string, from, to float64, end history.End, stalls ...history.Span) {
	id, lost := uint64(len(s)+1), int64(0)
	if end != history.FIN {
		lost = 100
	}
	s[name+" app"] = &record{Time: at(to), Client: "u1", Stream: &history.Stream{Side: history.App, ID: id, Kind: kind,
		Start: at(from), Wrote: 900 + lost, WriteEnd: end, Read: 5000, ReadEnd: end, Stalls: stalls}}
	s[name+" dest"] = &record{Time: at(to), Stream: &history.Stream{Side: history.Dest, ID: id,
		Start: at(from), Wrote: 5000 + lost, WriteEnd: end, Read: 900, ReadEnd: end}}
}

func stall(from, to float64) history.Span { return history.Span{From: at(from), To: at(to)} }

// honest is a run that puts every clause to the test, right at its limit.
func honest() story {
	s := story{}
	// The censor freezes carriers as fast as the client may dial them.
	for i := range 4 {
		s.dial(float64(i), i+1)
	}
	s.event("started", 0.5, history.Event{Name: evStarted, Exit: 1})
	s.event("standby", 0.9, history.Event{Name: evStandby, Exit: 2})
	s.stream("fetch", "fetch", 1, 2, history.FIN)
	s["call"] = &record{Time: at(30), Client: "u1", Datagrams: &history.Datagrams{Side: history.App, Start: at(1), Received: 1000}}
	for i, t := range []float64{5, 20, 50} {
		s.flow(fmt.Sprint("freeze ", i+2), t, i+2, history.FlowFreeze)
		s.carrier(t+3, i+2, evAbandoned)
		s.dial(t+10, i+5)
	}

	// Its relays cannot reach the primary for a while.
	for _, n := range []int{1, 4, 5, 6} {
		s.fault(fmt.Sprint("unreachable ", n), 31, 49, history.Fault{Kind: history.Partition, Exits: []uint16{1}, Relay: relay(n)})
	}
	s.stream("waiting", "fetch", 32, 49, history.FIN, stall(32, 47))

	// The standby is paused while a stream lives and is cut.
	s.fault("pause", 70, 80, history.Fault{Kind: history.Pause, Role: "exit", Target: "e2", Exits: []uint16{2}})
	s.stream("cut", "cut", 71, 72, history.Reset)
	s["cut app"].Stream.Source, s["cut dest"].Stream.ReadEnd = "127.0.0.1:5000", history.Aborted
	s.event("cut reset", 72, history.Event{Name: evReset, Source: "127.0.0.1:5000", UpDelivered: 900, DownDelivered: 5000})
	s.event("standby again", 86, history.Event{Name: evStandby, Exit: 3})

	// An exit dies under a download.
	s.stream("first", "download", 1, 133, history.Reset, stall(5, 8.5), stall(130, 133))
	s.fault("kill", 130, 140, history.Fault{Kind: history.Kill, Role: "exit", Target: "e1", Exits: []uint16{1}})
	s.event("failover", 133, history.Event{Name: evFailover, Exit: 3})
	s.event("first reset", 133, history.Event{Name: evReset, UpConfirmed: 700, UpDelivered: 800, DownDelivered: 5000})

	// The next download outlives a blackout of 295 s, but not one of 320 s.
	s.stream("second", "download", 134, 1322, history.Reset, stall(300, 596), stall(1000, 1322))
	s["second dest"].Time = at(1302)
	s.fault("short blackout", 300, 595, history.Fault{Kind: history.Blackout})
	for _, n := range []int{1, 5, 6, 7} {
		s.carrier(303, n, evAbandoned)
	}
	s.say("short wait", 303, evWaiting)
	s.tries(304.5, 334.5, 364.5, 394.5, 424.5, 454.5, 484.5, 514.5)
	s.dial(595.2, 8)
	s.say("resumed", 596, evResumed)

	s.fault("long blackout", 1000, 1320, history.Fault{Kind: history.Blackout})
	s.carrier(1003, 8, evAbandoned)
	s.say("long wait", 1003, evWaiting)
	s.tries(1004, 1030, 1060, 1090, 1120, 1150, 1180, 1210, 1308)
	s.dial(1321, 9)
	s.say("expired", 1322, evExpired)
	s.event("second reset", 1322, history.Event{Name: evReset, UpConfirmed: 900, UpDelivered: 900, UpExact: true, DownDelivered: 5000})
	s.say("restarted", 1323, evStarted)

	// The new session is idle, so its 3 s run from the next packet.
	s.flow("idle freeze", 1400, 9, history.FlowFreeze)
	s.flow("idle packet", 1420, 9, history.FlowSent)
	s.carrier(1423, 9, evAbandoned)
	s.tries(1424, 1449, 1474)
	s.dial(1500, 10)
	s.flow("rebind", 1510, 10, history.FlowClose)
	s["rebind"].Flow.Cause = "rebind"
	s.flow("rebound", 1520, 10, history.FlowOpen)
	return s
}

// check judges the story by way of a file, as the command does.
func (s story) check(t *testing.T) Report {
	var file bytes.Buffer
	w := history.NewWriter(&file)
	for _, name := range slices.Sorted(maps.Keys(s)) {
		w.Add(*s[name])
	}
	var k Checker
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if err := k.AddFrom("", &file); err != nil {
		t.Fatal(err)
	}
	return k.Check()
}

func (r Report) with(outcome Outcome) (ids []string) {
	for _, v := range r.Verdicts {
		if v.Outcome == outcome {
			ids = append(ids, v.ID)
		}
	}
	return ids
}

func (r Report) String() string {
	var b strings.Builder
	_ = r.Table(&b)
	return b.String()
}

func (s story) boundSecondReset(source string, least, most int64) {
	e := s["second reset"].Event
	e.Source, e.DownDelivered, e.DownAtMost = source, least, most
}

func TestAnHonestRunExercisesEveryClause(t *testing.T) {
	if r := honest().check(t); r.Err("P1", "P2", "P3", "P4", "P5", "recovery", "carriers") != nil {
		t.Error(r)
	}
}

var doctored = []struct {
	name   string
	breaks string
	doctor func(s story)
}{
	{"a repeated frame", p1Prefix, func(s story) { s["fetch app"].Stream.WrongAt = new(int64(1200)) }},
	{"bytes from nowhere", p1Prefix, func(s story) { s["fetch dest"].Stream.Read++ }},
	{"a lost tail", p1Whole, func(s story) { s["fetch app"].Stream.Read-- }},
	{"FIN for a reset, at the application", p1Reset, func(s story) { s["first app"].Stream.ReadEnd = history.FIN }},
	{"FIN for a reset, at the destination", p1Reset, func(s story) { s["first dest"].Stream.ReadEnd = history.FIN }},
	{"FIN for a refusal", p1Reset, func(s story) { delete(s, "fetch dest"); s["fetch app"].Stream.Short = true }},
	{"a reset that is not logged", p1Stated, func(s story) { delete(s, "first reset") }},
	{"one log line for two resets", p1Stated, func(s story) { s.stream("twin", "fetch", 129, 133, history.Reset) }},
	{"a bound where the download offset can be exact", p1Down, func(s story) { s["second reset"].Event.DownAtMost = 6000 }},
	{"a bound for the machine's own program under --tun", p1Down, func(s story) { s.boundSecondReset("192.0.0.6:4000", 4000, 6000) }},
	{"bounds below what a remote program read", p1Down, func(s story) { s.boundSecondReset("192.168.1.7:4000", 4000, 4999) }},
	{"bounds above what a remote program read", p1Down, func(s story) { s.boundSecondReset("192.168.1.7:4000", 5001, 6000) }},
	{"a download offset that is off by one", p1Down, func(s story) { s["second reset"].Event.DownDelivered++ }},
	{"an upload offset above what arrived", p1Up, func(s story) { s["second reset"].Event.UpDelivered++ }},
	{"an upload offset below a confirm", p1Up, func(s story) { e := s["second reset"].Event; e.UpDelivered, e.UpExact = 899, false }},
	{"a lower bound called exact", p1Exact, func(s story) { s["first reset"].Event.UpExact = true }},
	{"an exact offset called a lower bound", p1Exact, func(s story) { s["second app"].Stream.Wrote, s["second reset"].Event.UpExact = 900, false }},
	{"a duplicate datagram", p1Datagrams, func(s story) { s["call"].Datagrams.Duplicates = 1 }},
	{"somebody else's datagram", p1Datagrams, func(s story) { s["call"].Datagrams.Foreign = 1 }},

	{"early expiry", p2Resumes, func(s story) {
		s["long blackout"].Fault.Until, s["expired"].Time, s["restarted"].Time = at(1295), at(1299.9), at(1301)
		s["second app"].Stream.Stalls[1].To = at(1300)
	}},
	{"early expiry, long after the client was paused", p2Resumes, func(s story) {
		s.fault("sleep", 700, 701, history.Fault{Kind: history.Pause, Role: "client"})
		s["long blackout"].Fault.Until, s["expired"].Time, s["restarted"].Time = at(1295), at(1299.9), at(1301)
		s["second app"].Stream.Stalls[1].To = at(1300)
	}},
	{"a session lost for no reason", p2Resumes, func(s story) {
		maps.DeleteFunc(s, func(_ string, r *record) bool { return r.Fault != nil && slices.Contains(r.Fault.Exits, 1) })
		delete(s, "waiting app")
		s["failover"].Event.Name = evLost
	}},
	{"a session lost by an exit that crashed before it had it", p2Resumes, func(s story) { s.lostAfterSleep(1600) }},
	{"a former account's session that never resumes", p2Resumes, func(s story) { s.relinkInBlackout(); delete(s, "resumed") }},
	{"a former account's session that is lost", p2Resumes, func(s story) { s.relinkInBlackout(); s["resumed"].Event.Name = evLost }},
	{"a session that is replaced while an older one resumes", p2Resumes, func(s story) { s.relinkInBlackout(); delete(s, "relink") }},
	{"a resume that resets a stream", p2Streams, func(s story) {
		s.stream("third", "fetch", 299, 596, history.Reset)
		s.event("third reset", 596, history.Event{Name: evReset, DownDelivered: 5000})
	}},
	{"a reset for no reason, while another exit is down", p2Streams, func(s story) { s["cut dest"].Stream.ReadEnd = history.Reset }},
	{"a reset in a drain, for another reason", p2Streams, func(s story) { s.drain(230, "busy") }},
	{"a reset by an exit that drains and is not stopping", p2Streams, func(s story) { s.drain(230, "drained"); delete(s, "stop") }},
	{"a reset for a failover, from an exit that drains and is not stopping", p2Streams, func(s story) { s.drain(230, evFailover); delete(s, "stop") }},
	{"a reset for a failover that never came, from an exit that was only paused", p2Streams, func(s story) {
		s.drain(230, evFailover)
		s["stop"].Fault.Kind = history.Pause
	}},
	{"a reset of the new session's stream as the old one ends", p2Streams, func(s story) {
		s.drain(250, "lost")
		s.event("old", 260, history.Event{Name: evLost, Exit: 3, Draining: true})
	}},
	{"late expiry", p2Expires, func(s story) { s["short blackout"].Fault.Until, s["resumed"].Time = at(605.1), at(606) }},
	{"late expiry, though a carrier came in time", p2Expires, func(s story) { s.answerLate(7) }},
	{"late expiry, though a carrier came in time to a relay that could not reach the exit", p2Expires, func(s story) {
		s.answerLate(8)
		s.fault("inward cut", 590, 615, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(8)})
	}},
	{"late expiry, after a brief carrier that came too late", p2Expires, func(s story) { s.briefCarrier(605.1, 640) }},
	{"late expiry, counted from a brief carrier", p2Expires, func(s story) { s.briefCarrier(600, 910.3) }},
	{"late expiry, after a brief carrier that could not reach the exit", p2Expires, func(s story) { s.briefCarrierCutOff(false) }},
	{"late expiry, counted from a blackout in a pause", p2Expires, func(s story) {
		s.pausedBeforeBlackout(300)
		s["short blackout"].Fault.Until, s["resumed"].Time = at(605.1), at(606)
	}},
	{"late expiry, when the carriers froze in a pause before the blackout", p2Expires, func(s story) { s.pausedBeforeBlackout(280) }},
	{"late expiry, when the carriers froze in a cut before the blackout", p2Expires, func(s story) { s.cutOffBeforeBlackout(280) }},
	{"late expiry, when only a relay that was not in use was cut off", p2Expires, func(s story) {
		s.pausedBeforeBlackout(300)
		s.fault("exit pause", 250, 305, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(12)})
		s["second app"].Stream.Stalls[0].From = at(300) // or it would break P4 too
	}},
	{"late expiry, when only one of the relays in use was cut off", p2Expires, func(s story) {
		s.pausedBeforeBlackout(300)
		s.fault("exit pause", 250, 305, history.Fault{Kind: history.Partition, Exits: []uint16{3}, Relay: relay(5)})
		s["second app"].Stream.Stalls[0].From = at(300)
	}},
	{"late expiry, counted from a blackout in a cut", p2Expires, func(s story) {
		s.cutOffBeforeBlackout(300)
		s["short blackout"].Fault.Until, s["resumed"].Time = at(605.1), at(606)
	}},
	{"late expiry, when no carrier came back between two blackouts in a pause", p2Expires, func(s story) {
		s.pausedBeforeBlackout(280)
		s.fault("blip", 280, 285, history.Fault{Kind: history.Blackout})
	}},
	{"a silent expiry", p2Expires, func(s story) { delete(s, "expired") }},
	{"a stream that hangs after expiry", p2Resets, func(s story) {
		s.stream("third", "fetch", 999, 1340, history.Aborted, stall(1000, 1340))
		s["third dest"].Time = at(1302)
		delete(s, "open 9") // or the hang is a stall as well
	}},
	{"a stream that hangs after its draining session's expiry", p2Resets, func(s story) { s.oldSessionExpires(1323, 1338.1) }},
	{"a draining session that expires long after the next", p2Resets, func(s story) { s.oldSessionExpires(1343, 1343) }},
	{"a stream that outlives its own session, until a later draining one expires", p2Resets, func(s story) {
		s.oldSessionExpires(1338, 1338)
		s.event("own end", 996, history.Event{Name: evLost, Draining: true})
		s.say("draining again", 997, evDraining)
		s.say("third session", 997.2, evStarted)
	}},
	{"a destination left open", p2Closes, func(s story) { s["second dest"].Time = at(1400) }},
	{"a destination left open after a brief carrier", p2Closes, func(s story) { s.closeAfterBriefCarrier(1337.1) }},
	{"no new session", p2Restarts, func(s story) { delete(s, "restarted") }},

	{"a confirm before the copy", p3Copied, func(s story) { s["cut reset"].Event.UpConfirmed = 1 }},
	{"a confirm with no standby", p3Copied, func(s story) {
		s.say("no standby", 70.5, evNoStandby)
		s["cut reset"].Event.UpConfirmed = 1
	}},
	{"a takeover from a healthy exit", p3Needed, func(s story) { s["kill"].Fault.Exits = []uint16{4} }},
	{"a takeover after sleep, from an exit that had recovered before it", p3Needed, func(s story) { s.failoverAfterSleep(1588) }},
	{"a takeover after sleep, from an exit that failed and recovered in it", p3Needed, func(s story) { s.failoverAfterSleep(1615) }},
	{"a takeover that is slow to come", p3Standby, func(s story) {
		s["kill"].Time = at(121)
		s.stream("third", "fetch", 122, 134, history.FIN)
	}},
	{"a confirm that is taken back", p3Confirm, func(s story) { s["first reset"].Event.UpConfirmed = 850 }},
	{"a confirm before the delivery", p3Confirm, func(s story) { e := s["first reset"].Event; e.UpConfirmed, e.UpDelivered = 950, 950 }},
	{"a standby that overstates", p3Stated, func(s story) { s["first reset"].Event.UpDelivered = 901 }},
	{"no standby", p3Standby, func(s story) { s["failover"].Event.Name = evLost; s.say("again", 134, evStarted) }},
	{"a loss beside a standby that was announced late, and had long recovered", p3Standby, func(s story) { s.lateNewsOfStandby(110) }},
	{"a loss beside a standby that was announced late, and had only been paused", p3Standby, func(s story) {
		s.lateNewsOfStandby(121)
		s["other kill"].Fault.Kind = history.Pause
	}},
	{"a loss beside a standby that was paused long before", p3Standby, func(s story) { s.lostAfterStandbyFault(history.Pause, 1650) }},
	{"a loss beside a standby that restarted long before", p3Standby, func(s story) { s.lostAfterStandbyFault(history.Kill, 1650) }},
	{"a loss beside a standby that was paused after the crash, and woke in time", p3Standby, func(s story) { s.lostAfterStandbyFault(history.Pause, 1705) }},
	{"a loss beside a dead exit that was not the standby", p3Standby, story.lostWithThirdExit},
	{"a long wait for a primary that no relay reaches", p3Reach, func(s story) { s["waiting app"].Stream.Stalls[0].To = at(47.1) }},
	{"a dial to fail over", p3NoDial, func(s story) { s.carrier(132, 11, evDial) }},
	{"a repeated request", p3Once, func(s story) { again := *s["first dest"]; again.Time = at(134); s["again"] = &again }},

	{"a stall beside a working carrier", p4Progress, func(s story) { s["first app"].Stream.Stalls[0].To = at(10.1) }},
	{"a stall while another exit is down", p4Progress, func(s story) { s.stream("third", "fetch", 71, 78, history.FIN, stall(71, 77)) }},
	{"a stall after a partition has healed", p4Progress, func(s story) { s.stallAfterRestart(190) }},
	{"a 4 s abandonment", p4Abandon, func(s story) { s["carrier_abandoned 2"].Time = at(9) }},
	{"a 4 s abandonment in a blackout", p4Abandon, func(s story) { s["carrier_abandoned 8"].Time = at(1004) }},
	{"a 4 s abandonment when idle", p4Abandon, func(s story) { s["carrier_abandoned 9"].Time = at(1424) }},
	{"a late abandonment after a blackout has turned", p4Abandon, func(s story) { s.turningBlackout(103.501) }},
	{"a freeze upward that outlasts one downward", p4Abandon, func(s story) { s.oneWay("down", 100, 102, 1); s.oneWay("up", 101, 104.1, 1) }},
	{"a freeze that turns downward", p4Abandon, func(s story) { s.oneWay("up", 100, 102, 1); s.oneWay("down", 101.9, 103.1, 1) }},
	{"a freeze that thaws in one direction only", p4Abandon, func(s story) {
		s.oneWay("down", 100, 101, 1)
		s["freeze down1"].Flow.Dir = ""
		s.flow("release", 103.1, 1, history.FlowThaw)
	}},
	{"a 4 s abandonment by a client whose clock was stepped", p4Abandon, func(s story) {
		s.fault("step", 2, 2, history.Fault{Kind: history.ClockStep, Role: "client"})
		s["carrier_abandoned 2"].Time = at(9)
	}},
	{"no abandonment", p4Abandon, func(s story) { delete(s, "carrier_abandoned 9") }},

	{"a seventh dial", p5Six, func(s story) { s["open 7"].Time = at(59.999) }},
	{"dials under 1 s apart", p5Apart, func(s story) { s["open 4"].Time = at(2.999) }},
	{"a dial that is the seventh beside an excused flow", p5Six, func(s story) { s.tries(1530, 1531, 1532, 1533, 1534) }},
	{"a dial just after a change's second excused flow", p5Apart, func(s story) { s.natChange(200, 200, 200.5); s.tries(201.1) }},
	{"a dial just after an old flow that came too late for an excuse", p5Apart, func(s story) { s["rebound"].Time = at(1540.1); s.tries(1540.5) }},
	{"an old flow that is the seventh, with no change recorded", p5Six, func(s story) {
		s["rebind"].Flow.Cause = "idle"
		s.tries(1501, 1502, 1503, 1504, 1505)
	}},
	{"two old flows at once, 30 s after the change", p5Apart, func(s story) { s.natChange(200, 230.1, 230.2) }},
	{"two old flows at once, after the last carrier was abandoned", p5Apart, func(s story) { s.natChange(302, 306, 306.5) }},
	{"two old flows at once, after a change in an outage that has ended", p5Apart, func(s story) { s.natChange(594, 597, 597.5) }},
	{"a fifth old flow at once", p5Apart, func(s story) { s.natChange(200, 200, 200, 200, 200, 200.1) }},
	{"a second old flow at once in an idle session", p5Apart, func(s story) { s.natChange(1600, 1601, 1601.5) }},
	{"a seventh dial after an outage, beside flows excused before it", p5Six, func(s story) {
		s.natChange(200, 200, 200, 200, 200)
		s.allAbandoned(203, 210)
		s.tries(204, 206, 211)
	}},
	{"a seventh dial in an outage, with no help from excused flows", p5Six, func(s story) { s.tries(306, 308, 310, 312, 314, 316) }},

	{"a dial that moves before it ends an outage", p5Apart, func(s story) { s.lastDialMoves(595.22, 595.25) }},
	{"a dial that moves as it ends an outage, and another old flow", p5Apart, func(s story) { s.lastDialMoves(595.25, 595.9); s.natChange(595.251, 596) }},
	{"a second old flow at once, while a destination holds back its reply", p5Apart, func(s story) {
		s.silentChat(1588)
		s["chat app"].Stream.Silences, s["chat dest"].Stream.Silences = nil, s["chat app"].Stream.Silences
	}},
	{"an old flow in an outage, just after a dial", p5Apart, func(s story) { s.natChange(302, 302.5, 305.2) }},
	{"an old flow in an outage that is the seventh of the client's own", p5Six, func(s story) { s.tries(306, 308, 310, 312, 314); s.natChange(315, 316) }},
	{"a second old flow at once, beside an open but silent stream", p5Apart, func(s story) { s.silentChat(1588) }},

	{"a first dial that comes too early", recoveryFirst, func(s story) { s["try 304.5"].Time = at(301.499); s.tries(320) }},
	{"dials saved past expiry", recoverySteady, func(s story) { s["try 1308"].Time = at(1308.1) }},
	{"dials saved 81 s before expiry", recoverySteady, func(s story) { s["try 514.5"].Time = at(492) }},
	{"a first dial that comes late", recoveryFirst, func(s story) { s["try 304.5"].Time = at(304.501) }},
	{"an old flow in place of a first dial", recoveryFirst, func(s story) {
		delete(s, "try 304.5")
		s.natChange(303.5, 304)
		s.tries(305.5)
	}},
	{"no first dial, with four flows counted", recoveryFirst, func(s story) { s["try 304.5"].Time = at(306); s.tries(240, 242, 244, 246) }},
	{"a long pause between dials", recoverySteady, func(s story) { s["try 364.5"].Time = at(364.6) }},
	{"dials saved too early", recoverySteady, func(s story) { delete(s, "try 514.5") }},
	{"no dial after expiry is due", recoverySteady, func(s story) {
		s.fault("last blackout", 1600, 2000, history.Fault{Kind: history.Blackout})
		s.event("last", 1603, history.Event{Name: evAbandoned, Relay: relay(10), Kind: "quic"})
		s.tries(1604, 1630, 1660, 1690, 1720, 1750, 1780, 1810)
		s.say("still there", 1940, "relays_updated")
	}},
	{"an idle client that never notices a blackout", recoverySteady, func(s story) {
		s.fault("last blackout", 1600, 1660, history.Fault{Kind: history.Blackout})
		s.say("still there", 1670, "relays_updated")
	}},
	{"a new client that stops dialling", recoverySteady, func(s story) { s.tries(-40) }},

	{"a healthy carrier abandoned again and again", carriersHealthy, func(s story) { s.falseAlarms(200, 220, 240) }},
	{"a healthy carrier replaced", carriersKept, story.replace},
	{"a healthy carrier replaced, long after its relay was paused", carriersKept, func(s story) {
		s.fault("relay pause", 180, 190, history.Fault{Kind: history.Pause, Role: "relay", Target: relay(1)})
		s.replace()
	}},
	{"a healthy carrier replaced, while another is throttled", carriersKept, func(s story) {
		s.fault("throttle", 180, 220, history.Fault{Kind: history.Throttle, Target: relay(5)})
		s.replace()
	}},
	{"a fifth carrier", carriersFour, func(s story) { s.dial(200, 11); s.carrier(303, 11, evAbandoned) }},
}

func TestEachDoctoredHistoryBreaksItsOwnClauseOnly(t *testing.T) {
	caught := map[string]bool{}
	for _, d := range doctored {
		s := honest()
		d.doctor(s)
		if r := s.check(t); !slices.Equal(r.with(Broken), []string{d.breaks}) || r.Err() == nil {
			t.Errorf("%s should break %s:\n%v", d.name, d.breaks, r)
		}
		caught[d.breaks] = true
	}
	for _, c := range Clauses {
		if c.Unseen == "" && !caught[c.ID] {
			t.Errorf("nothing shows that %s can fail", c.ID)
		}
	}
}

func TestWhatThePromisesAllowPasses(t *testing.T) {
	for name, change := range map[string]func(s story){
		"a former account's session that resumes after the next has started": story.relinkInBlackout,
		"a hold that ends within 3 s": func(s story) {
			s.flow("hold", 100, 1, history.FlowFreeze)
			s.flow("release", 102, 1, history.FlowThaw)
		},
		"3 s from the start of the direction that stayed shut": func(s story) { s.turningBlackout(103.5) },
		"a stall while the only unfrozen carriers' relays are down": func(s story) {
			s["first app"].Stream.Stalls[0].To = at(10.1)
			for _, n := range []int{1, 3, 4} {
				s.fault(fmt.Sprint("pause ", n), 6, 10, history.Fault{Kind: history.Pause, Role: "relay", Target: relay(n)})
			}
		},
		"a long upload waiting for a paused standby": func(s story) {
			s.stream("third", "upload", 71, 78, history.FIN, stall(71, 77))
			s["third app"].Stream.Wrote, s["third dest"].Stream.Read = 1e6, 1e6
		},
		"the late reset of an earlier stream from the same port": func(s story) {
			s.stream("third", "fetch", 60, 61, history.FIN)
			s["third app"].Stream.Source, s["cut app"].Stream.ReadEnd = "127.0.0.1:5000", history.Aborted
			s["cut reset"].Event.UpConfirmed = 900
		},
		"an old session being lost long after its exit began to drain": func(s story) {
			s.event("old", 1450, history.Event{Name: evLost, Exit: 4, Draining: true})
		},
		"both exits dying": func(s story) {
			s.fault("other kill", 131, 140, history.Fault{Kind: history.Kill, Role: "exit", Target: "e3", Exits: []uint16{3}})
			s["failover"].Event.Name = evLost
		},
		"both exits dying, before the news of the standby arrives":           func(s story) { s.lateNewsOfStandby(121) },
		"a draining session that expires after a search for its offsets":     func(s story) { s.oldSessionExpires(1338, 1338) },
		"both exits dying, one while the client sleeps through its failover": func(s story) { s.lostAfterSleep(1610) },
		"a resume in time whose answer a partition held up":                  func(s story) { s.answerLate(8) },
		"a resume in time after a blackout that began in a pause":            func(s story) { s.pausedBeforeBlackout(300) },
		"a resume in time after a blackout that began in a cut":              func(s story) { s.cutOffBeforeBlackout(300) },
		"a resume in time after the second blackout of a pause": func(s story) {
			s.pausedBeforeBlackout(300)
			s.fault("blip", 260, 262, history.Fault{Kind: history.Blackout})
		},
		"a resume 40 s after a brief carrier that came in time":                        func(s story) { s.briefCarrier(604.9, 645) },
		"a destination closed as the client learns of the expiry":                      func(s story) { s.closeAfterBriefCarrier(1322) },
		"a takeover that was decided just before a sleep":                              func(s story) { s.failoverAfterSleep(1600) },
		"a takeover on waking, from an exit that is still paused":                      func(s story) { s.failoverAfterSleep(1638) },
		"a late resume after a brief carrier that the exit heard and could not answer": func(s story) { s.briefCarrierCutOff(true) },
		"a loss when the primary dies before it can refill its standby":                func(s story) { s.lostAfterStandbyFault(history.Kill, 1697) },
		"a loss when the standby restarts after the primary has died":                  func(s story) { s.lostAfterStandbyFault(history.Kill, 1705) },
		"a loss when the standby is paused as the primary dies":                        func(s story) { s.lostAfterStandbyFault(history.Pause, 1699.5) },
		"a loss when a standby dies that the client had not heard of": func(s story) {
			s.lostWithThirdExit()
			s.fault("last blackout", 1640, 1730, history.Fault{Kind: history.Blackout})
			s.tries(1670, 1695, 1720)
		},
		"a reset of a stream that died with its exit, ahead of the failover": func(s story) {
			s.drain(230, evFailover)
			s["stop"].Fault.Kind = history.Kill
		},
		"a reset at the end of a drain":                                   func(s story) { s.drain(230, "drained") },
		"a dial that was made just before the last carrier was abandoned": func(s story) { s["try 304.5"].Time = at(301.5); s.tries(320) },
		"no first dial, with five flows counted":                          func(s story) { s["try 304.5"].Time = at(306); s.tries(240, 242, 244, 246, 248) },
		"no dial while relays answer and the exit does not": func(s story) {
			s.fault("exit pause", 200, 240, history.Fault{Kind: history.Pause, Role: "exit", Target: "e3", Exits: []uint16{3}})
			s.allAbandoned(203, 240)
		},
		"four old flows at once, and a dial in the same second":                  func(s story) { s.natChange(200, 229, 229, 229.5, 229.9); s.tries(190, 192, 230) },
		"three dials in an outage, beside four excused flows":                    func(s story) { s.natChange(300, 300, 300, 300, 300); s.tries(306, 308) },
		"two old flows at once, beside a stream that has just fallen silent":     func(s story) { s.silentChat(1589) },
		"a dial that moves unseen, and sends again once it has ended the outage": func(s story) { s.lastDialMoves(595.25, 595.9) },
		"an old flow in an outage, just after an excused one":                    func(s story) { s.natChange(302, 302.5, 303.2) },
		"dials saved 80 s before expiry":                                         func(s story) { s["try 514.5"].Time = at(493) },
		"two false alarms that cost nothing":                                     func(s story) { s.falseAlarms(200, 203, 240) },
		"replacing a carrier whose relay has restarted": func(s story) {
			s.fault("relay kill", 180, 181, history.Fault{Kind: history.Kill, Role: "relay", Target: relay(1)})
			s.replace()
		},
		"replacing a throttled carrier": func(s story) {
			s.fault("throttle", 180, 220, history.Fault{Kind: history.Throttle, Target: relay(1)})
			s.replace()
		},
		"a stream that was first sent in the next session": func(s story) {
			s.stream("third", "fetch", 999, 1340, history.FIN, stall(1000, 1340))
			s["third dest"].Stream.Start = at(1339)
			delete(s, "open 9") // or the wait is a stall
		},
		"a stall in a partition that outlasts the exit's restart": func(s story) { s.stallAfterRestart(206) },
		"a killed client logging no reset": func(s story) {
			s.stream("third", "fetch", 1501, 1502, history.Reset)
			s.fault("crash", 1502, 1503, history.Fault{Kind: history.Kill, Role: "client"})
		},
		"an idle session resuming after 320 s": func(s story) {
			s.fault("idle blackout", 1600, 1920, history.Fault{Kind: history.Blackout})
			s.tries(1630, 1660, 1690, 1720, 1750, 1780, 1810, 1840, 1870, 1900)
			s.say("idle resume", 1921, evResumed)
		},
		"resets that fit only one way round": func(s story) {
			s.stream("twin", "fetch", 129, 133.5, history.Reset)
			s["twin dest"].Stream.Read = 800
			s.event("twin reset", 133.1, history.Event{Name: evReset, UpDelivered: 900, DownDelivered: 5000})
		},
	} {
		s := honest()
		change(s)
		if r := s.check(t); r.Err() != nil {
			t.Errorf("%s:\n%v", name, r)
		}
	}
}

func TestExcusesAndPenaltiesAreReported(t *testing.T) {
	s := honest()
	s.natChange(200, 200, 200.1, 202)
	s["penalty"] = &record{Time: at(202), Client: "u1", Fault: &history.Fault{Kind: middlebox.EventPenalty}}
	if r := s.check(t); r.Err() != nil || r.Counts != (Counts{Excused: 4, Forgiven: 1, Penalties: 1}) {
		t.Error(r)
	}
}

func TestAFailoverThatMayDialIsNoCase(t *testing.T) {
	s := honest()
	s.falseAlarms(127)
	if r := s.check(t); !slices.Contains(r.with(NotExercised), p3NoDial) {
		t.Error(r)
	}
}

func TestAnEasyRunProvesLittle(t *testing.T) {
	s := story{}
	s.stream("fetch", "fetch", 1, 2, history.FIN)
	r := s.check(t)
	if !slices.Equal(r.with(Held), []string{p1Prefix, p1Whole, p3Once}) || r.Err() != nil || r.Err("P5") == nil || r.Err("P9") == nil {
		t.Error(r)
	}
	if (story{}).check(t).Err() == nil {
		t.Error("an empty history passed")
	}
}

func TestTheSmallestExampleIsShown(t *testing.T) {
	s := honest()
	s["first app"].Stream.WrongAt = new(int64(4000))
	s["second dest"].Stream.WrongAt = new(int64(800))
	s["fetch dest"].Stream.Read++
	v := s.check(t).Verdicts[0]
	if v.Violations != 3 || !reflect.DeepEqual(v.Example.Records, []record{*s["second dest"]}) {
		t.Errorf("got %+v", v.Example)
	}
}

func TestARealMiddleboxLogMeetsAnEventLog(t *testing.T) {
	policy, err := middlebox.Parse("open; 1s: burn relay=1")
	if err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	to := netip.MustParseAddrPort(relay(1))
	box := middlebox.New(middlebox.Config{Policy: policy, Relays: []netip.AddrPort{to}, Log: func(e middlebox.Event) { _ = json.NewEncoder(&log).Encode(e) }})
	for i := range 7 {
		from := netip.AddrPortFrom(netip.MustParseAddr("10.0.0.1"), uint16(i+1))
		box.Handle(at(float64(2*i)), middlebox.Packet{Flow: middlebox.FlowKey{Proto: middlebox.UDP, Client: from, Relay: to}, Dir: middlebox.Up, Size: 100})
	}
	events := `{"time":"2026-03-01T12:00:00.5Z","event":"carrier_up","relay":"198.18.1.1:443","kind":"quic"}
{"time":"2026-03-01T12:00:05Z","event":"carrier_abandoned","relay":"198.18.1.1:443","kind":"quic"}`

	var k Checker
	k.Add(record{Time: at(20), Client: "u1", Datagrams: &history.Datagrams{Side: history.App, Start: at(0)}})
	if err1, err2 := k.AddFrom("", &log), k.AddFrom("events.jsonl", strings.NewReader(events)); err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}
	if r := k.Check(); !slices.Equal(r.with(Broken), []string{p4Abandon, p5Six}) {
		t.Error(r)
	}
}

// fleet adds n copies of the honest story, each as another client.
func fleet(k *Checker, n int) {
	one := honest()
	for i := range n {
		for _, r := range one {
			r := *r
			switch {
			case r.Fault != nil && i > 0:
				continue
			case r.Stream != nil:
				r.Stream = new(*r.Stream)
				r.Stream.ID += uint64(i) << 16
			case r.Event != nil:
				r.Event = new(*r.Event)
			case r.Flow != nil:
				r.Flow = new(*r.Flow)
			}
			if r.Client != "" {
				r.Client = fmt.Sprint("u", i)
			}
			k.Add(r)
		}
	}
}

func TestOneBadClientAmongMany(t *testing.T) {
	testkit.Slow(t)
	var k Checker
	fleet(&k, 2000)
	k.Add(record{Time: at(1500.5), Client: "u1234", Flow: &history.Flow{What: history.FlowOpen}})
	r := k.Check()
	v := r.Verdicts[slices.IndexFunc(r.Verdicts, func(v Verdict) bool { return v.ID == p5Apart })]
	if len(r.with(Broken)) != 1 || v.Violations != 1 || v.Example.Records[0].Client != "u1234" {
		t.Error(r)
	}
}

func BenchmarkWholeFleet(b *testing.B) {
	for b.Loop() {
		var k Checker
		fleet(&k, 300_000)
		r := k.Check()
		if r.Err() != nil {
			b.Fatal(r)
		}
		b.ReportMetric(float64(r.Records), "records")
	}
}

func FuzzCheck(f *testing.F) {
	var file bytes.Buffer
	w := history.NewWriter(&file)
	for _, r := range honest() {
		w.Add(*r)
	}
	_ = w.Close()
	f.Add(file.String())
	f.Add(`{"v":1,"time":"2026-03-01T12:00:00Z","event":"flow_start"}`)
	f.Fuzz(func(t *testing.T, file string) {
		var k Checker
		_ = k.AddFrom("u1", strings.NewReader(file))
		if r := k.Check(); len(r.Verdicts) != len(Clauses) {
			t.Error(r)
		}
	})
}
