package sim

import (
	"net/netip"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/trunk"
)

// tallyCapacity is a relay's limit on carriers, against which it reports its load.
const tallyCapacity = 20_000

// shareAdvice has relays gather evidence and exits pass it on, as in a real fleet. It suits
// a run in which no server restarts or moves. Without it, clients are told nothing of their relays.
func (w *world) shareAdvice() {
	for _, x := range w.exits {
		x.run.FollowBulletins()
	}
	for _, r := range w.relays {
		r.tally = advice.NewTally(advice.TagOf(r.Addr), tallyCapacity, new(share.Registry))
		r.publish()
	}
}

func (r *relay) publish() {
	if b := r.tally.Review(r.Now()); b != nil {
		for _, x := range r.w.exits {
			r.forward(x.run, func() { x.run.Bulletin(r.ID, b.Marshal()) })
		}
	}
	r.after(advice.ReviewEvery, r.publish)
}

// tallyID returns the name that a real relay would have for c.
func (c *wire) tallyID() carrier.ID {
	if c.tcp() {
		return carrier.NewID(c.route.Carrier, carrier.TLS)
	}
	return carrier.NewID(c.route.Carrier, carrier.QUIC)
}

func (r *relay) tallyAccepted(c *wire) {
	if r.tally != nil {
		r.tally.Accepted(c.tallyID())
	}
}

func (r *relay) tallyEnded(c *wire) {
	if r.tally != nil {
		r.tally.Ended(c.tallyID())
	}
}

func (r *relay) tallyReceived(c *wire, source netip.Addr, m carrier.Message) {
	if r.tally == nil {
		return
	}
	bytes := len(m.Payload)
	if m.Type == carrier.Ping {
		bytes *= 2 // with its Pong
		r.tally.Sent(c.tallyID(), carrier.Filler(m.Payload))
	}
	r.tally.Locate(c.tallyID(), advice.NetworkOf(source))
	r.tally.Received(c.tallyID(), bytes)
}

func (r *relay) tallySent(c *wire, m carrier.Message) {
	if r.tally != nil {
		r.tally.Sent(c.tallyID(), len(m.Payload))
	}
}

// notify passes an exit's vote to a relay.
func (r *exitRun) notify(to trunk.Route, notice []byte) {
	relay := r.w.relays[to.Relay-firstRelayID]
	if relay.tally == nil {
		return
	}
	relay.after(trunkLag, func() {
		var id carrier.ID
		if c := relay.carrier(to.Carrier); c != nil {
			id = c.tallyID()
		}
		relay.tally.Vote(relay.Now(), r.host.node.ID, id, must(advice.ParseVote(notice)))
	})
}
