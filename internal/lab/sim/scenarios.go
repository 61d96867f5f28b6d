package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/session"
)

// A Scenario is a family of runs, one for each seed.
type Scenario struct {
	Name, About string
	networks    []string
	length      time.Duration
	habits      []habit
	clients     int // at most
	script      func(*world, plan)
}

// A plan is what a seed decides before its run begins.
type plan struct {
	network               string
	length                time.Duration
	exits, zones, clients int
	meshLag, drainTime    time.Duration
	habit                 habit
}

const second, minute = time.Second, time.Minute

// Most habits are light, since what a fault finds depends on what is in flight
// and not on how much.
var (
	steady   = habit{fetchEvery: 2 * second, chunk: 600}
	restless = habit{fetchEvery: 700 * time.Millisecond, chunk: 1500, callGap: 200 * time.Millisecond, unsteady: true}
	idle     = habit{fetchEvery: 45 * second}
	browsing = habit{fetchEvery: second / 2, chunk: 20_000, callGap: 20 * time.Millisecond}
	mainJob  = habit{fetchEvery: second / 2, chunk: 5000, bulk: true, callGap: 20 * time.Millisecond}

	everyday = []habit{steady, restless, restless, idle}
	busyToo  = []habit{steady, restless, restless, idle, browsing, mainJob}
	hourLong = []habit{mainJob, steady, restless, idle}
	networks = []string{"clean", "lossy", "lossy", "hostile", "lossy,rtt=300ms,jitter=30ms,reorder=2%", "clean,block-udp=true"}
)

// Scenarios lists them all.
var Scenarios = []Scenario{
	{"failover", "one to four exit faults in quick succession", networks, 30 * second, everyday, 1, failover},
	{"chaos", "every kind of fault, on several clients", networks, minute, everyday, 2, chaos},
	{"outage", "a blackout up to or past expiry, with exit faults in it", networks, 20 * second, everyday, 1, outage},
	{"censor", "faults on carriers and relays, with healthy exits", networks, minute, everyday, 1, censor},
	{"weather", "the same, with throttles, paused relays, and changes of loss, delay and rate", networks, minute, busyToo, 1, weather},
	{"chaos-dns", "chaos, for clients that can ask for advice by DNS", networks, minute, everyday, 2, func(w *world, p plan) {
		w.delegateZone()
		chaos(w, p)
	}},
	{"hour", "an hour of hostile with healthy exits", []string{"hostile"}, time.Hour, hourLong, 1, func(*world, plan) {}},
	{"hour-blackouts", "the same, with a blackout every few minutes", []string{"hostile"}, time.Hour, hourLong, 1, blackouts},
}

// Find returns the scenario with that name.
func Find(name string) (Scenario, error) {
	i := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })
	if i < 0 {
		return Scenario{}, fmt.Errorf("no scenario is called %q", name)
	}
	return Scenarios[i], nil
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (s Scenario) draw(seed uint64, o Options) plan {
	r := rand.New(rand.NewPCG(seed, 2))
	return plan{
		network: cmp.Or(o.Network, pick(r, s.networks...)), length: cmp.Or(o.Length, s.length),
		exits: pick(r, 2, 3, 3, 3, 4, 6), zones: 1 + r.IntN(3), clients: cmp.Or(o.Clients, 1+r.IntN(s.clients)),
		meshLag:   pick(r, time.Millisecond, 5*time.Millisecond, 25*time.Millisecond, 100*time.Millisecond),
		drainTime: pick(r, second, 10*second, 30*second),
		habit:     s.habits[seed%uint64(len(s.habits))],
	}
}

// span draws a length of time, with short ones as likely as long ones.
func (w *world) span(limits ...time.Duration) time.Duration {
	limit := pick(w.Random, limits...)
	return w.between(limit/10, limit)
}

// schedule does a fault later, and keeps the run going until then.
func (w *world) schedule(d time.Duration, fault func()) {
	w.calmAt = max(w.calmAt, w.Now+d)
	w.After(d, fault)
}

// scatter calls f at random times, gap apart on average, once the clients have started.
func (w *world) scatter(p plan, gap time.Duration, f func()) {
	for at := warmUp + w.between(1, 2*gap); at < p.length; at += w.between(0, 2*gap) {
		w.schedule(at, f)
	}
}

func failover(w *world, p plan) {
	at := warmUp + w.span(second, p.length/2, p.length/2)
	for range 1 + w.Random.IntN(4) {
		w.schedule(at, w.exitFault)
		at += w.span(100*time.Millisecond, 2*second, 4*second, 10*second)
	}
}

func chaos(w *world, p plan) {
	w.scatter(p, 12*second, w.exitFault)
	w.scatter(p, 12*second, w.pathFault)
	w.scatter(p, 40*second, w.clientFault)
}

func censor(w *world, p plan) {
	w.scatter(p, 6*second, w.pathFault)
	w.scatter(p, minute, w.clientFault)
}

func weather(w *world, p plan) {
	usual := must(middlebox.Parse(p.network)).Usual()
	for at := warmUp + w.between(0, 30*second); at < p.length; at += w.between(second, 30*second) {
		d := w.between(5*second, pick(w.Random, 15*second, 45*second))
		w.schedule(at, func() { w.censor("set", pick(w.Random, middlebox.Weathers...), 0) })
		at += d
		w.schedule(at, func() { w.censor("set", usual, 0) })
	}
	w.scatter(p, 12*second, w.slowFault)
	w.scatter(p, 12*second, w.pathFault)
}

func outage(w *world, p plan) {
	const window = session.ResumeWindow
	start := warmUp + w.between(second, p.length)
	d := pick(w.Random, w.between(10*second, window), w.between(window-15*second, window), w.between(window, window+40*second))
	w.schedule(start, func() { w.clients[0].blackout(d) })
	for range w.Random.IntN(3) {
		w.schedule(start+pick(w.Random, w.between(0, 3*second), w.between(0, d), d+w.between(-3*second, 3*second)), w.exitFault)
	}
}

func blackouts(w *world, p plan) {
	w.scatter(p, 3*minute, func() { w.clients[0].blackout(w.span(3*second, 30*second, 2*minute)) })
}

// blackout may also bring the client back on another address.
func (c *client) blackout(d time.Duration) {
	w := c.w
	c.censor("blackout", "", d)
	if d > 10*second && w.oneIn(3) {
		w.schedule(w.between(5*second, d), pick(w.Random, c.rebind, c.move))
	}
}

// exitFault aims mostly at the exits that matter to a client.
func (w *world) exitFault() {
	r := w.Random
	c, x := pick(r, w.clients...), pick(r, w.exits...)
	if id := pick(r, c.primary, c.primary, c.primary, c.standby, c.standby, 0); id != 0 {
		x = w.exits[id-1]
	}
	d, y := w.span(second, 5*second, 25*second), pick(r, bothWays, outward, inward)
	switch r.IntN(10) {
	case 0, 1:
		x.kill(history.Kill, d, w.oneIn(2))
	case 2:
		x.kill(history.PowerLoss, d, w.oneIn(2))
	case 3, 4:
		x.pause(d)
	case 5:
		x.drain(d)
	case 6:
		x.partFromExits(w.exits, y, d)
	case 7:
		x.partFromExits([]*exitNode{pick(r, w.exits...)}, y, d)
	case 8:
		x.partFromRelays(w.relays[r.IntN(len(w.relays)):], y, d*3)
	case 9:
		x.partFromExits(w.exits, y, d)
		x.partFromRelays(w.relays, y, d)
	}
}

func (w *world) pathFault() {
	r := w.Random
	c, dir := pick(r, w.clients...), pick(r, "", "dir=up", "dir=down")
	relay := pick(r, w.relays...)
	if wires := c.run.wires; len(wires) > 0 {
		relay = cmp.Or(pick(r, wires...).relay, relay)
	}
	d := w.span(2*second, 10*second, 40*second)
	switch r.IntN(10) {
	case 0:
		c.censor("freeze", "flow=busiest "+dir, d)
	case 1:
		c.censor("hold", "flow=busiest "+dir, d)
	case 2:
		c.censor("hold", dir, d)
	case 3:
		c.censor("blackout", dir, d)
	case 4:
		c.blackout(d)
	case 5:
		c.censor("reset", "flow=busiest", 0)
	case 6:
		w.censor("burn", fmt.Sprint("relay=", relay.Addr), d)
	case 7:
		relay.kill(0, d)
	case 8:
		relay.kill(w.between(3*second, 10*second), d)
	case 9:
		pick(r, c.rebind, c.move)()
	}
}

// slowFault delays packets by seconds, and loses them only when a queue is full.
func (w *world) slowFault() {
	r := w.Random
	c := pick(r, w.clients...)
	if !w.oneIn(4) {
		c.censor("throttle", "flow=busiest "+pick(r, "rate=64k ", "rate=256k ")+pick(r, "", "dir=up", "dir=down"), w.between(5*second, pick(r, 20*second, minute)))
		return
	}
	d, all := w.span(2*second, 15*second), w.oneIn(2)
	for _, wire := range c.run.wires {
		if wire.relay != nil && (all || w.oneIn(2)) {
			wire.relay.pause(d)
		}
	}
}

func (w *world) clientFault() {
	c, d := pick(w.Random, w.clients...), w.span(second, 10*second, 50*second)
	if w.oneIn(2) {
		c.kill(d, w.oneIn(4))
	} else {
		c.sleep(d)
	}
}
