package advice

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// loseUDP returns a crowd whose users have had quic carriers for so long, and have just lost them.
func loseUDP(t *testing.T, users int, age time.Duration) *crowd {
	c := newCrowd(t)
	holders := c.succeed(here, carrier.QUIC, users)
	c.pass(age)
	c.lose(holders)
	return c
}

// lose cuts holders off. All are busy, and complain.
func (c *crowd) lose(holders []*holder) {
	for _, h := range holders {
		h.cutOff = true
	}
	c.pass(minSilence)
	for _, h := range holders {
		c.say(h, Unreachable)
	}
	c.pass(ReviewEvery)
}

// tryTCP has a client join over TCP, and leave again before the next review.
func (c *crowd) tryTCP(n Network) {
	c.t.Helper()
	if got := c.verdicts(n); got[carrier.QUIC] != Blocked || got[carrier.TLS] != Unknown {
		c.t.Fatalf("at %v no client would try TCP, since the advice is %v", c.now, got)
	}
	c.pass(ReviewEvery)
	c.tally.Ended(c.join(n, carrier.TLS, 1000).id)
}

// burnsAfter returns how long it takes for the relay to count as burned, or limit.
func (c *crowd) burnsAfter(limit time.Duration) time.Duration {
	began := c.now
	for !c.tally.Burned() && c.now < began+limit {
		c.pass(ReviewEvery)
	}
	return c.now - began
}

func (c *crowd) wantNoBurnFor(d time.Duration) {
	c.t.Helper()
	if c.burnsAfter(d); c.tally.Burned() {
		c.t.Fatalf("it is burned at %v, though nobody has failed to reach it over TCP", c.now)
	}
}

func TestAUDPPortThatIsClosedLaterIsNoBurn(t *testing.T) {
	for _, story := range []struct {
		users          int
		age, firstDial time.Duration
	}{
		{1, 2 * time.Minute, 15 * time.Second},
		{12, time.Minute, 4 * time.Second},
		{600, time.Minute, 1500 * time.Millisecond},
		{12, 10 * time.Second, 70 * time.Second}, // their starts have spent their dials
	} {
		c := loseUDP(t, story.users, story.age)
		c.wantNoBurnFor(story.firstDial)
		c.tryTCP(here)
		c.wantNoBurnFor(time.Minute)
		c.upgrade(true)
		for range 6 { // long after its users and the first verdict are forgotten
			c.complain(here, carrier.QUIC, 8)
			c.complain(there, carrier.QUIC, 8)
			c.wantNoBurnFor(blockMemory + time.Minute)
		}
	}
}

func TestABurnWaitsForDialsOverTCPTheLessTheMoreUsersItHits(t *testing.T) {
	for users, limit := range map[int]time.Duration{1: 33 * time.Second, 12: 6 * time.Second, 600: 3 * time.Second} {
		c := loseUDP(t, users, time.Minute)
		t.Logf("%d users: %v", users, c.burnsAfter(limit))
		c.pass(ReviewEvery)
		c.want(here, Blocked, true)
		if got := c.verdicts(here)[carrier.TLS]; got != Blocked {
			t.Errorf("%d users: tls is %v", users, got)
		}
	}
}

func TestACrowdOfNewClientsDoesNotWaitOutATrial(t *testing.T) {
	c := loseUDP(t, 40, 10*time.Second)
	if took := c.burnsAfter(PortTrial); took > 5*time.Second {
		t.Errorf("the burn took %v", took)
	}
}

func TestAUDPPortThatIsClosedUnderACrowdOfNewClientsIsNoBurn(t *testing.T) {
	testkit.KnownIssue(t, `it is burned at 1[6-9](\.\d+)?s`, "a relay does not keep over 16 new users waiting for a trial of its UDP port")
	c := loseUDP(t, 40, 10*time.Second)
	c.wantNoBurnFor(50 * time.Second)
}

func TestACrowdOfNewClientsFindsThatAPortWasNeverOpen(t *testing.T) {
	c := newCrowd(t)
	c.complain(here, carrier.QUIC, 600)
	c.wantNoBurnFor(70 * time.Second)
	c.tryTCP(here)
	c.wantNoBurnFor(2 * untried)
}

func TestABurnDoesNotWaitOnceTCPHasFailed(t *testing.T) {
	c := loseUDP(t, 12, 10*time.Second)
	c.complain(here, carrier.TLS, minComplaints)
	c.pass(ReviewEvery)
	c.want(here, Blocked, true)
}

func TestABurnDoesNotWaitIfAnotherNetworkIsHeardOverUDP(t *testing.T) {
	c := newCrowd(t)
	holders, abroad := c.succeed(here, carrier.QUIC, 12), c.succeed(there, carrier.QUIC, 1)[0]
	c.pass(time.Minute)
	c.lose(holders)
	c.tally.Received(abroad.id, 40)
	c.pass(ReviewEvery)
	c.want(here, Blocked, true)
}

func TestTCPFromAnotherNetworkHidesNoBurn(t *testing.T) {
	c := loseUDP(t, 12, time.Minute)
	c.succeed(there, carrier.TLS, 3)
	c.pass(6 * time.Second)
	c.want(here, Blocked, true)
}

func TestACensorsOwnTLSCarriersHideNoBurn(t *testing.T) {
	c := newCrowd(t)
	holders := c.succeed(here, carrier.QUIC, 100)
	c.succeed(here, carrier.TLS, 5)
	c.pass(time.Minute)
	c.lose(holders)
	c.tryTCP(here)
	c.pass(3 * time.Second)
	c.complain(here, carrier.TLS, 40)
	c.pass(ReviewEvery)
	c.want(here, Blocked, true)
}

func TestAUDPPortThatOpensAgainIsNoBurn(t *testing.T) {
	c := newCrowd(t)
	holders := append(c.succeed(here, carrier.QUIC, 12), c.succeed(there, carrier.QUIC, 12)...)
	c.pass(time.Minute)
	c.lose(holders)
	c.tryTCP(here)
	c.wantNoBurnFor(time.Minute)
	holders = c.succeed(here, carrier.QUIC, 30) // the other network has yet to notice
	c.wantNoBurnFor(2 * time.Minute)

	c.lose(holders)
	c.pass(6 * time.Second)
	c.want(here, Blocked, true)
}
