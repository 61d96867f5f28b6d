package advice

import (
	"encoding/json"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

func throughJSON[T any](t testing.TB, v *T) (got *T) {
	testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(v)), &got))
	return got
}

// upgrade gives the relay a new Tally, and if handedOver all that the old one knew.
func (c *crowd) upgrade(handedOver bool) {
	old := c.tally.Snapshot(c.now)
	c.tally = NewTally(relayTag, 3000, nil)
	for _, h := range c.holders {
		c.tally.Accepted(h.id)
		c.tally.Locate(h.id, h.network)
		c.tally.Adopt(h.id)
	}
	if !handedOver {
		for _, h := range c.holders {
			h.speaks -= c.now
		}
		c.now = 0
	} else if !c.tally.Inherit(throughJSON(c.t, old)) {
		c.t.Fatal("it was not inherited")
	}
}

func TestAnUpgradedRelayStillKnowsItsUsers(t *testing.T) {
	for _, handedOver := range []bool{true, false} {
		for blocked, burned := range map[int]bool{2: false, 10: true} {
			c := newCrowd(t)
			holders := c.succeed(here, carrier.QUIC, 10)
			c.pass(time.Minute)
			c.upgrade(handedOver)
			c.succeed(there, carrier.QUIC, 1)[0].cutOff = !burned
			c.pass(10 * time.Second)
			for _, h := range holders[:blocked] {
				h.cutOff = true
				c.say(h, Unreachable)
			}
			if c.pass(2 * time.Minute); c.tally.Burned() != burned {
				t.Errorf("handed over %t, blocked for %d of 10: burned is %t", handedOver, blocked, !burned)
			}
		}
	}
}

func TestVerdictsOutliveAnUpgrade(t *testing.T) {
	c := newCrowd(t)
	c.succeed(there, carrier.QUIC, 3)
	holders := c.succeed(here, carrier.QUIC, 30)
	c.pass(time.Minute)
	c.block(holders, Unreachable)
	c.pass(30 * time.Second)
	c.upgrade(true)
	c.pass(time.Minute)
	c.want(here, Blocked, true)
	c.want(there, Works, true)
}

func TestASmallRelayKnowsThatItIsBurnedUntilItIsReached(t *testing.T) {
	expectABurnKnownUntilItEnds(t, func(c *crowd) { c.complain(here, carrier.TLS, 3) })
}

func TestASmallRelayKnowsThatItIsBurnedThoughNobodyHasTriedTCP(t *testing.T) {
	expectABurnKnownUntilItEnds(t, func(c *crowd) { c.pass(PortTrial + ReviewEvery) })
}

// expectABurnKnownUntilItEnds has three users lose their quic carriers. What then happens must settle that it is a burn.
func expectABurnKnownUntilItEnds(t *testing.T, then func(*crowd)) {
	c := newCrowd(t)
	holders := c.succeed(here, carrier.QUIC, 3)
	c.pass(10 * time.Second)
	for _, h := range holders {
		c.tally.Received(h.id, 40)
		h.cutOff = true
	}
	c.pass(minSilence)
	for _, h := range holders {
		c.say(h, Unreachable)
	}
	then(c)
	for end := c.now + time.Hour; c.now < end; {
		if c.pass(ReviewEvery); !c.tally.Burned() {
			t.Fatalf("at %v it has forgotten", c.now)
		}
	}
	c.join(here, carrier.QUIC, 500)
	if c.pass(ReviewEvery); c.tally.Burned() {
		t.Error("it is reached, and still burned")
	}
}

func TestARelayThatIsNeverHeardIsDown(t *testing.T) {
	c := newCrowd(t)
	c.lost = func() bool { return true }
	c.pass(2 * bulletinEvery)
	c.want(here, Unknown, false)
	c.board.TakeChanges()
	c.pass(15 * time.Second)
	if c.want(here, Blocked, false); c.board.TakeChanges().Empty() {
		t.Error("no session would be told")
	}

	// It is so after an hour too, and at once in the exit's next process.
	c.board.Post(relayID, &Bulletin{At: relayTag})
	for _, wait := range []time.Duration{time.Minute, 2 * time.Hour} {
		c.pass(wait)
		old := throughJSON(t, c.board.Snapshot())
		c.board = Board{}
		c.board.Inherit(old)
		c.want(here, Blocked, false)
	}
}
