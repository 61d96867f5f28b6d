package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/session"
)

// A Row is one line of the scorecard: a fault, and a use of the tunnel that it interrupts.
type Row struct {
	Name, About string
	// Figures sum the row up. The first decides which seeds were the worst.
	Figures []Figure
	network string
	play    func(*trial)
}

// A Figure is one number taken from a measure's samples.
type Figure struct {
	Measure Measure
	Percent float64 // which percentile, or Mean
	Goal    float64 // the most that it should be on the row's own network, or NoGoal
}

// Special values in a Figure.
const (
	Mean   = -1
	NoGoal = -1
)

var (
	stallGoals = []Figure{{Stall, 90, 4}, {Stall, 50, 2.5}}
	moveGoals  = []Figure{{Stall, 90, NoGoal}, {Stall, 50, 2}}
	stalls     = []Figure{{Stall, 90, NoGoal}, {Stall, 50, NoGoal}}
	recoveries = []Figure{{Recovery, 90, NoGoal}, {Recovery, 50, NoGoal}}
	returns    = []Figure{{Return, 99, 3}, {Return, 50, NoGoal}}
	expiries   = []Figure{{Expiries, Mean, NoGoal}, {Recovery, 90, NoGoal}}
	tails      = []Figure{{Fetch, 99, NoGoal}, {Fetch, 99.9, NoGoal}}
	newcomers  = append([]Figure{{Slow, Mean, 5}}, tails...)
)

// Rows lists them all.
var Rows = []Row{
	{"calm", "two minutes of browsing with no fault", []Figure{{Fetch, 99, NoGoal}, {Alarms, Mean, NoGoal}, {Dials, Mean, 0}}, "lossy", browse(settled, 2*minute, func(*trial) {})},
	{"launch", "a fetch as the client starts", []Figure{{Fetch, 99, 2.5}}, "lossy", launch(func(*trial) {})},
	{"launch-tcp", "the same, with UDP blocked", []Figure{{Fetch, 99, NoGoal}, {Fetch, 50, NoGoal}}, "tcp-only", launch(func(*trial) {})},
	{"newcomer", "a new client's first 150 s on hostile, at five fetches a second", newcomers, "hostile", newcomer(false)},
	{"newcomer-busy", "the same, beside a download and a call", newcomers, "hostile", newcomer(true)},

	{"blocked", "all relays in use are blocked, over a minute after the start", stallGoals, "lossy", browse(settled, 30*second, burnInUse(0))},
	{"blocked-early", "the same, in the first minute", stallGoals, "lossy", browse(early, 30*second, burnInUse(0))},
	{"blocked-8", "8 of 12 relays are blocked, those in use among them", []Figure{{Fetch, 90, 8}, {Stall, Mean, NoGoal}}, "lossy", browse(anyAge, minute, burnInUse(8))},
	{"blocked-10", "10 of 12 are", []Figure{{Fetch, 90, NoGoal}, {Stall, Mean, NoGoal}}, "lossy", mostBlocked},
	{"blocked-10-dns", "the same, for a client that can ask for advice by DNS, and has 24 neighbours", []Figure{{Fetch, 90, 45}, {Stall, Mean, NoGoal}}, "lossy", inCrowd(withZone(mostBlocked))},
	{"blocked-one", "the busiest relay is blocked", []Figure{{Stall, 99, NoGoal}, {Dials, Mean, NoGoal}}, "lossy", browse(anyAge, 30*second, inject("burn relay=busiest"))},
	{"blocked-idle", "a request in an idle session, one of whose relays has just been blocked", []Figure{{Request, 99, 0.7}}, "lossy", idleRequest},
	{"held-blocked", "two carriers are held and released, and later all relays in use are blocked", stallGoals, "lossy", heldThenBlocked},
	{"udp-blocked", "UDP is blocked from now on", stalls, "lossy", udpBlocked},
	{"udp-blocked-dns", "the same, for a client that can ask for advice by DNS, and has 24 neighbours", []Figure{{Stall, 90, NoGoal}, {Stall, 50, 17}}, "lossy", inCrowd(withZone(udpBlocked))},
	{"tcp-reset", "with UDP blocked, all flows are reset in the first minute", stalls, "tcp-only", browse(early, 30*second, inject("reset"))},
	{"delay-spike", "the round trip is seconds long for a moment, as the session falls idle", []Figure{{Dials, Mean, 0}}, "lossy", delaySpike},

	{"blackout", "the end of a blackout of 5 to 180 s", recoveries, "lossy", afterBlackout(func(*trial, time.Duration) {})},
	{"blackout-dns", "the same, for a client that can ask for advice by DNS", recoveries, "lossy", withZone(afterBlackout(func(*trial, time.Duration) {}))},
	{"blackout-nat", "the same, with a new address from a NAT during it", recoveries, "lossy", afterBlackout(func(t *trial, d time.Duration) { t.After(t.between(4*second, d), t.rebind) })},
	{"blackout-nat-first", "the same, with the new address as it begins", recoveries, "lossy", afterBlackout(func(t *trial, _ time.Duration) { t.rebind() })},
	{"blips", "the ends of four outages of up to 20 s, one soon after another", returns, "lossy", blips(anyAge, false)},
	{"blips-idle", "the same, for an idle user who makes a request during each", returns, "lossy", blips(anyAge, true)},
	{"deadline", "a blackout that ends 5 s before the session would expire", expiries, "hostile", untilDeadline},
	{"deadline-tcp", "the same, with UDP blocked", expiries, "tcp-only", untilDeadline},
	{"sleep", "the machine wakes from 10 to 200 s of sleep", recoveries, "lossy", afterSleep},

	{"nat", "a NAT changes the address of carriers in use", moveGoals, "lossy", browse(settled, 30*second, func(t *trial) { t.rebind() })},
	{"nat-early", "the same, in the first minute on hostile", []Figure{{Penalties, Mean, NoGoal}, {Stall, 90, NoGoal}}, "hostile", browse(early, minute, func(t *trial) { t.rebind() })},
	{"move", "the machine's address is replaced", moveGoals, "lossy", browse(anyAge, 30*second, func(t *trial) { t.move() })},
	{"route", "the default route moves to another uplink, and the first keeps its address", moveGoals, "lossy", browse(anyAge, 30*second, func(t *trial) { t.switchUplink(true) })},
	{"dead-uplink", "the uplink with the default route dies silently, beside one that works", []Figure{{Stall, 90, NoGoal}, {Stall, 50, 5}}, "lossy", browse(anyAge, 30*second, func(t *trial) { t.switchUplink(false) })},
	{"dead-uplink-launch", "it is dead from the start", []Figure{{Fetch, 90, NoGoal}, {Fetch, 50, 5}}, "lossy", launch(func(t *trial) { t.addDeadUplink() })},
	{"uplink-lost", "the preferred of two uplinks passes nothing for 5 to 120 s, during a call", leaveGoals, "clean", losePreferred(false, settled, period{5 * second, 2 * minute})},
	{"uplink-lost-early", "the same, in the first minute", leaveGoals[:3], "clean", losePreferred(false, early, period{5 * second, 2 * minute})},
	{"uplink-lost-long", "the same, for 2 to 10 minutes", leaveGoals, "clean", losePreferred(false, settled, period{2 * minute, 10 * minute})},
	{"standby", "it passes nothing for 5 to 50 s, with a carrier ready on the other", standbyGoals, "clean", losePreferred(true, anyAge, period{5 * second, 50 * second})},
	{"standby-long", "the same, for 1 to 10 minutes", standbyGoals, "clean", losePreferred(true, anyAge, period{minute, 10 * minute})},
	{"standby-lost", "the uplink of the ready carrier passes nothing for 5 to 25 s", []Figure{{CallGap, 99, 0.4}, {Dials, Mean, 0}}, "clean", loseStandby},
	{"standby-idle", "what the ready carrier costs in an idle session", meteredCost, "clean", standbyCost(func(*trial) {})},
	{"standby-busy", "what it costs beside browsing and a call", meteredCost, "clean", standbyCost(func(t *trial) {
		t.every(second, t.fetch)
		t.watchCall()
	})},
	{"both", "a download beside browsing uses both uplinks", []Figure{{Unused, 50, 15}, {Fetch, 99, NoGoal}, {Dials, Mean, NoGoal}}, "clean", useBoth},
	{"both-lost", "both are in use, and the preferred one passes nothing for 5 to 20 s during a call", standbyGoals, "clean", func(t *trial) {
		t.quirks.Both = true
		losePreferred(true, early, period{5 * second, 20 * second})(t)
	}},
	{"uplink-chaos", "two uplinks fail, change their addresses and swap places", []Figure{{Penalties, Mean, NoGoal}, {Fetch, 90, NoGoal}}, "clean", uplinkChaos},
	{"late-route", "the client starts 5 to 40 s before the machine has a route", recoveries, "lossy", lateRoute},

	{"throttled", "the open flows of a download are slowed to 128 kbit/s, and new ones are not", []Figure{{HalfRate, 90, 20}, {HalfRate, 50, 20}}, "lossy", throttled(false)},
	{"throttled-udp", "all UDP flows are, new ones too", []Figure{{HalfRate, 90, 20}, {HalfRate, 50, 20}}, "lossy", throttled(true)},
	{"slow-link", "the whole link slows to between 300 kbit/s and 1 Mbit/s", []Figure{{Dials, Mean, 0}}, "lossy", slowLink},
	{"chat", "a message of 100 bytes every 10 s", []Figure{{Data, Mean, 5}, {Request, 99, NoGoal}}, "lossy", chatting},
	{"chat-saver", "the same, with the data saver on", []Figure{{Data, Mean, 1}, {Request, 99, NoGoal}}, "lossy", func(t *trial) {
		t.quirks.SaveData = true
		chatting(t)
	}},

	{"exit-kill", "the primary is killed", exitGoals(1), "lossy", exitFails(killExit(history.Kill))},
	{"exit-power", "it loses power", exitGoals(2.5), "lossy", exitFails(killExit(history.PowerLoss))},
	{"exit-pause", "it is paused", exitGoals(2.5), "lossy", exitFails(pauseExit)},
	{"exit-kill-idle", "an idle session comes into use, whose primary has just been killed", exitGoals(1)[:1], "lossy", idleExitFails(killExit(history.Kill))},
	{"exit-pause-idle", "the same, with the primary paused", exitGoals(2.5)[:1], "lossy", idleExitFails(pauseExit)},
	{"exit-unreachable", "no relay reaches the primary, which other exits still hear", recoveries, "lossy", exitFails(func(t *trial) { t.primaryExit().partFromRelays(t.relays, bothWays, patience) })},
}

var (
	mostBlocked = browse(anyAge, minute, burnInUse(10))
	udpBlocked  = browse(anyAge, 30*second, inject("set block-udp=true"))
)

func exitGoals(limit float64) []Figure {
	return []Figure{{Recovery, 99, limit}, {CallGap, 99, limit}, {Failed, Mean, NoGoal}}
}

// A period is a range of times since the client's start.
type period struct{ from, to time.Duration }

var (
	early   = period{10 * second, minute}
	settled = period{75 * second, 100 * second}
	anyAge  = period{10 * second, 100 * second}
)

// warm starts the client and has it browse until a moment in p.
func (t *trial) warm(p period) (stop func()) {
	t.start(false)
	stop = t.every(second, t.fetch)
	t.Run(t.between(p.from, p.to))
	return stop
}

// browse is a fetch a second, and a stream that shows any stall.
func browse(when period, d time.Duration, fault func(*trial)) func(*trial) {
	return func(t *trial) {
		t.warm(period{when.from - 2*second, when.to - 2*second})
		t.watchStall()
		t.Run(2 * second)
		t.begin()
		fault(t)
		t.end(d)
	}
}

func inject(fault string) func(*trial) { return func(t *trial) { t.world.censor(fault, "", 0) } }

// inUse returns the relays to which the client has a carrier, in a random order.
func (t *trial) inUse() (relays []netip.AddrPort) {
	for _, i := range t.Random.Perm(len(t.run.wires)) {
		relays = append(relays, t.run.wires[i].key.Relay)
	}
	return relays
}

// burn lasts for longer than any trial, and so no operator moves the relay.
func (t *trial) burn(relay netip.AddrPort) {
	t.world.censor("burn", fmt.Sprint("relay=", relay), time.Hour)
}

// burnInUse blocks the relays in use, and others at random until that many are.
func burnInUse(total int) func(*trial) {
	return func(t *trial) {
		relays := t.inUse()
		for _, i := range t.Random.Perm(len(t.relays)) {
			if addr := t.relays[i].Addr; len(relays) < total && !slices.Contains(relays, addr) {
				relays = append(relays, addr)
			}
		}
		for _, addr := range relays {
			t.burn(addr)
		}
	}
}

func burnOne(t *trial) {
	if relays := t.inUse(); len(relays) > 0 {
		t.burn(relays[0])
	}
}

func launch(prepare func(*trial)) func(*trial) {
	return func(t *trial) {
		prepare(t)
		t.begin()
		t.start(false)
		t.fetch()
		t.end(10 * second)
	}
}

// newcomer begins to browse as soon as there is a session.
func newcomer(busy bool) func(*trial) {
	return func(t *trial) {
		t.start(false)
		t.RunUntil(minute, func() bool { return t.result.Events[report.SessionStarted] > 0 })
		t.begin()
		t.every(200*time.Millisecond, t.fetch)
		t.watchStall()
		if busy {
			t.download()
			t.watchCall()
		}
		t.end(150 * second)
		t.judgeTail()
	}
}

// idleThrough has the fault hit an idle session, up to 3 s before the measuring begins.
func (t *trial) idleThrough(fault func(*trial)) {
	t.warm(period{10 * second, 15 * second})()
	t.Run(t.between(65*second, 2*minute))
	fault(t)
	t.Run(t.between(0, 3*second))
	t.begin()
}

func idleRequest(t *trial) {
	t.idleThrough(burnOne)
	t.request()
	t.end(10 * second)
}

func heldThenBlocked(t *trial) {
	t.warm(settled)
	relays := t.inUse()
	for _, relay := range relays[:min(2, len(relays))] {
		t.client.censor("hold", fmt.Sprint("relay=", relay), t.between(3*second, 5*second))
	}
	t.watchStall()
	t.Run(t.between(8*second, 25*second))
	t.begin()
	burnInUse(0)(t)
	t.end(30 * second)
}

func delaySpike(t *trial) {
	t.warm(settled)()
	t.Run(t.between(8*second, 13*second))
	t.begin()
	t.client.censor("hold", "", t.between(second, 3*second))
	t.Run(minute)
	t.request()
	t.end(5 * second)
}

// afterBlackout times from the blackout's end. The user keeps trying meanwhile.
func afterBlackout(meanwhile func(*trial, time.Duration)) func(*trial) {
	return func(t *trial) {
		t.warm(anyAge)()
		d := t.between(5*second, 180*second)
		t.client.censor("blackout", "", d)
		meanwhile(t, d)
		t.waitOut(d)
	}
}

func untilDeadline(t *trial) {
	const d = session.ResumeWindow - 5*second
	t.warm(anyAge)()
	t.client.censor("blackout", "", d)
	t.waitOut(d)
}

func (t *trial) waitOut(d time.Duration) {
	stop := t.every(10*second, t.fetch)
	t.Run(d)
	stop()
	t.resume()
}

// resume measures a user who comes back to the tunnel.
func (t *trial) resume() {
	t.begin()
	t.watchRecovery()
	t.every(second, t.fetch)
	t.end(20 * second)
}

func afterSleep(t *trial) {
	t.warm(anyAge)()
	d := t.between(10*second, 200*second)
	t.sleep(d)
	t.Run(d)
	t.resume()
}

func lateRoute(t *trial) {
	t.unplug()
	t.start(false)
	t.Run(t.between(5*second, 40*second))
	t.plugIn()
	t.resume()
}

// downloading has a download under way for 5 s.
func (t *trial) downloading() func() {
	t.warm(settled)()
	download := t.download()
	t.Run(5 * second)
	t.begin()
	return func() { t.awaitHalfRate(download) }
}

func throttled(allUDP bool) func(*trial) {
	return func(t *trial) {
		awaitHalfRate, which := t.downloading(), ""
		throttle := func() { t.client.censor("throttle", which+"rate=128k", 0) }
		if allUDP {
			which = "proto=udp "
			t.OnEvent = func(e middlebox.Event) {
				t.operate(e)
				if e.Event == middlebox.EventFlowStart {
					t.After(0, throttle)
				}
			}
		}
		throttle()
		awaitHalfRate()
		t.end(0)
	}
}

func slowLink(t *trial) {
	t.downloading()
	t.world.censor("set", fmt.Sprintf("rate=%dk", 300+t.Random.IntN(700)), 0)
	t.every(5*second, t.fetch)
	t.end(2 * minute)
}

func chatting(t *trial) {
	t.start(false)
	t.chat(10 * second)
	t.Run(2 * minute)
	t.begin()
	t.end(5 * minute)
}

// primaryExit returns any exit if the client has no session.
func (t *trial) primaryExit() *exitNode { return t.exits[max(t.primary, 1)-1] }

func killExit(kind string) func(*trial) {
	return func(t *trial) { t.primaryExit().kill(kind, patience, false) }
}

func pauseExit(t *trial) { t.primaryExit().pause(patience) }

func exitFails(fault func(*trial)) func(*trial) {
	return func(t *trial) {
		t.warm(period{15 * second, 80 * second})
		t.watchCall()
		t.Run(second)
		t.begin()
		fault(t)
		t.retry()
	}
}

func idleExitFails(fault func(*trial)) func(*trial) {
	return func(t *trial) {
		t.idleThrough(fault)
		t.retry()
	}
}

// retry makes ten requests a second, since a failover resets those that were sent.
func (t *trial) retry() {
	t.watchRecovery()
	t.paced(fixed(100*time.Millisecond), t.request)
	t.end(10 * second)
}
