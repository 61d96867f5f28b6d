package advice

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
)

const (
	here, there Network = ipv4Networks | 1, ipv4Networks | 2

	relayID, exitNumber     = 7, 1
	relayTag            Tag = 0xa7
)

// A crowd is the clients of one relay, that relay's Tally, and an exit's Board.
type crowd struct {
	t     testing.TB
	rng   *rand.Rand
	now   time.Duration
	tally *Tally
	board Board

	next    carrier.ID
	holders []*holder
	dialled Tag
	noUDP   bool
	lost    func() bool // whether the next bulletin is
}

// A holder is an account with a carrier, which speaks every 25 s until it is cut off.
type holder struct {
	id      carrier.ID
	voter   Voter
	network Network
	speaks  time.Duration
	cutOff  bool
}

func (h *holder) juror() bool { return h.voter%12 == 0 }

func newCrowd(t testing.TB) *crowd {
	return &crowd{t: t, dialled: relayTag, rng: rand.New(rand.NewPCG(1, 2)), tally: NewTally(relayTag, 3000, nil), lost: func() bool { return false }}
}

func (c *crowd) pass(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += ReviewEvery
		for _, h := range c.holders {
			if !h.cutOff && c.now >= h.speaks {
				h.speaks = c.now + 25*time.Second
				c.tally.Received(h.id, 40)
			}
		}
		if b := c.tally.Review(c.now); b != nil && !c.lost() {
			parsed, err := ParseBulletin(b.Marshal())
			if err != nil {
				c.t.Fatal(err)
			}
			c.board.Post(relayID, parsed)
		}
		if c.now%TickEvery == 0 {
			c.board.Tick()
		}
	}
}

// join opens a carrier that exchanges so many bytes with the relay.
func (c *crowd) join(n Network, kind carrier.Kind, bytes int) *holder {
	c.next += 2
	h := &holder{id: c.next | carrier.ID(kind), voter: Voter(c.rng.Uint32()), network: n, speaks: c.now + time.Duration(c.rng.Int64N(25e9))}
	c.tally.Accepted(h.id)
	c.tally.Locate(h.id, n)
	c.tally.Received(h.id, bytes)
	c.say(h, Joined)
	c.holders = append(c.holders, h)
	return h
}

func (c *crowd) say(h *holder, o Outcome) {
	c.tally.Vote(c.now, exitNumber, h.id, Vote{h.voter, o, h.network, h.id.Kind(), h.juror(), !c.noUDP, c.dialled})
}

func (c *crowd) succeed(n Network, kind carrier.Kind, accounts int) (holders []*holder) {
	for range accounts {
		h := c.join(n, kind, 30_000)
		c.say(h, Worked)
		holders = append(holders, h)
	}
	return holders
}

// stall has accounts join and fall silent within an allowance, and then say o.
func (c *crowd) stall(n Network, accounts int, o Outcome) {
	for range accounts {
		h := c.join(n, carrier.QUIC, 9_000)
		h.cutOff = true
		c.say(h, o)
	}
}

// complain has accounts with no carrier say that the relay is unreachable.
func (c *crowd) complain(n Network, kind carrier.Kind, accounts int) {
	for range accounts {
		c.say(&holder{id: carrier.ID(kind), voter: Voter(c.rng.Uint32()), network: n}, Unreachable)
	}
}

// block cuts holders off. A third are busy, and notice before their silence counts.
func (c *crowd) block(holders []*holder, o Outcome) {
	for _, h := range holders {
		h.cutOff = true
	}
	c.pass(minSilence / 2)
	for i := 0; i < len(holders); i += 3 {
		c.say(holders[i], o)
	}
	c.pass(minSilence / 2)
}

func (c *crowd) verdicts(n Network) Verdicts {
	return c.board.Advise(n, []Subject{{relayID, relayTag}})[0].Kinds
}

func (c *crowd) want(n Network, quic Verdict, burned bool) {
	c.t.Helper()
	if got := c.verdicts(n)[carrier.QUIC]; got != quic || c.tally.Burned() != burned {
		c.t.Fatalf("at %v on %v: %v and burned %t, want %v and %t", c.now, n, got, c.tally.Burned(), quic, burned)
	}
}
