package exit

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/trunk"
)

// A stillClock moves only when a test sets it.
type stillClock struct {
	loop.Clock
	now loop.Time
}

func (c *stillClock) Now() loop.Time { return c.now }

// A helloDesk is an exit whose Hellos are served only by its test.
type helloDesk struct {
	*Exit
	clock    *stillClock
	carriers uint32
}

func newHelloDesk(r *rig, x *Exit) *helloDesk {
	x.stop()
	x.wg.Wait()
	// A second exit of the same name, since the first one's goroutines still read its clock.
	d := &helloDesk{Exit: newExit(x.cfg, x.env, 1), clock: &stillClock{x.env.Clock, x.now()}}
	d.env.Clock, d.self, d.fleet = d.clock, x.self, x.fleet
	d.loop = loop.Host(d.loopConfig())
	d.spares <- x.newOutbox()
	r.Cleanup(d.stop)
	return d
}

// hand queues a Hello on a new carrier, and returns what tells its verdict.
func (d *helloDesk) hand(via uint16, h join.Hello) (verdict func() (join.Verdict, bool)) {
	d.carriers++
	i, route := must(join.Initiate(d.key.Public, 0, h)), trunk.Route{Relay: via, Carrier: d.carriers}
	d.onHello(trunk.Packet{Route: route, Data: i.Packet()}, 0)
	b := d.bindings.on(route)[0]
	return func() (join.Verdict, bool) {
		if len(b.welcome) == 0 {
			return 0, false
		}
		w, _, err := i.Finish(slices.Clone(b.welcome))
		return w.Verdict, err == nil
	}
}

func (d *helloDesk) serveAll() {
	for d.serveHello() {
	}
}

// spend leaves a relay so many Hellos of its rate.
func (d *helloDesk) spend(via relay, left int) {
	for d.hellos.waste.Allow(d.now(), via, wasteGap, wasteBurst-left) {
	}
}

func TestACrowdsHellosThatLeadToNoJoinWaitForNoRate(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	invite, d := r.account(fleet.Account{}), newHelloDesk(r, r.exits[0])
	d.spend(100, 2)
	for range 20 {
		lost := startHello(invite)
		lost.Intent, lost.Epoch, lost.Urgent = join.Resume, 1, true
		d.hand(100, lost)
	}
	if d.serveAll(); d.hellos.unread.Used() > 0 {
		t.Errorf("an idle exit leaves %d of an account's Hellos waiting", d.hellos.unread.Used())
	}
	for range 20 {
		forged := startHello(invite)
		forged.Proof = nil
		d.hand(100, forged)
	}
	if d.serveAll(); d.hellos.unread.Used() != 18 {
		t.Errorf("%d of 20 with no account wait, though their relay had a rate for two", d.hellos.unread.Used())
	}
}

func TestABacklogDelaysOnlyThoseWithACarrierAndTurnsNoneAway(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	hello, d := startHello(r.account(fleet.Account{})), newHelloDesk(r, r.exits[0])
	spare := d.hand(1, hello)
	hello.Urgent = true
	urgent := d.hand(2, hello)
	for i := range 4 * busyBacklog {
		d.onHello(trunk.Packet{Route: trunk.Route{Relay: uint16(3 + i%4), Carrier: uint32(i)}, Data: []byte("junk")}, 0)
	}
	for range 10 {
		d.serveHello()
	}
	if verdict, answered := urgent(); !answered || verdict != join.Accepted {
		t.Errorf("one with no carrier was answered: %v, %v", answered, verdict)
	}
	if _, answered := spare(); answered {
		t.Fatal("one with a carrier did not give way")
	}
	d.clock.now += maxDeferral + time.Millisecond
	d.serveHello()
	if verdict, answered := spare(); !answered || verdict != join.Accepted {
		t.Errorf("once it had waited, it was answered: %v, %v", answered, verdict)
	}
}

func TestNobodyGivesWayToHellosThatWaitForTheirRate(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	hello, d := startHello(r.account(fleet.Account{})), newHelloDesk(r, r.exits[0])
	for i := range 4 * busyBacklog {
		d.spend(relay(3+i%4), 0)
		d.onHello(trunk.Packet{Route: trunk.Route{Relay: uint16(3 + i%4), Carrier: uint32(i)}, Data: []byte("junk")}, 0)
	}
	spare := d.hand(1, hello)
	d.serveAll()
	if verdict, answered := spare(); !answered || verdict != join.Accepted {
		t.Errorf("answered: %v, %v", answered, verdict)
	}
}
