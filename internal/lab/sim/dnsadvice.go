package sim

import (
	"net/netip"
	"time"

	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/sys/dnsstub"
)

const (
	zoneName = "t.example.org"
	// querySize and replySize are those of the real messages.
	querySize, replySize = 200, 468
	// recursion is how long a resolver that has nothing cached takes to reach a name server, and that an exit.
	recursion = 400 * time.Millisecond

	// neighbourCount is how many others use a trial's network and relays. The fleet learns only from such neighbours.
	neighbourCount = 24
	// neighbourFetches is the time between one neighbour's fetches.
	neighbourFetches = 4 * second
)

// resolver stands for the provider's. Its packets cross the subscriber's link, with all of that link's loss and delay.
var resolver = &carrier.Target{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, 255, 53}), dnsstub.Port), Kind: carrier.QUIC}

func (r *exitRun) DNSZone() []byte { return r.w.zone }
func (r *exitRun) Pools() []string { return []string{""} }

// delegateZone has the operator name a zone in which clients can ask for advice.
func (w *world) delegateZone() {
	w.zone = w.signer.SignDNSZone(fleet.DNSZone{Serial: 1, Name: zoneName, Port: dnsstub.Port})
	w.publish()
}

// askAdvice sends the copies of a query. The resolver asks an exit once, and answers each.
func (c *wire) askAdvice(q *dnsadvice.Question) {
	client, w := c.client, c.client.w
	sealed, _ := dnsadvice.QuestionIn(q.Name, zoneName)
	var answer []byte
	began := w.Now
	reply := func() {
		if w.resolverSlow && w.Now < began+recursion+second {
			return
		}
		if answer == nil {
			answer = w.askAnExit(sealed)
		}
		if answer == nil {
			return
		}
		c.try(c.packet(middlebox.Down, replySize), func(netip.Addr) {
			c.toClient(func() {
				a, err := q.Open(dnsadvice.TextOf(answer))
				client.pilot.HandleAdvice(client.Now(), c.id, a, err)
			})
		})
	}
	for range pilot.QueryCopies {
		c.try(c.packet(middlebox.Up, querySize), func(netip.Addr) { w.After(recursion, reply) })
	}
}

func (w *world) askAnExit(question []byte) []byte {
	for _, x := range w.exits {
		if x.run.running() && !w.resolverDown {
			return x.run.AnswerQuestion(question)
		}
	}
	return nil
}

// inCrowd plays a row among neighbours who have been there for a while, and whose reports are all that the fleet knows.
func inCrowd(play func(*trial)) func(*trial) {
	return func(t *trial) {
		t.shuffled, t.kindInIDs = t.Random.Uint64(), true
		t.shareAdvice()
		var crowd []*client
		for range neighbourCount {
			c := t.addClient(t.Random.Perm(len(t.exits)))
			crowd = append(crowd, c)
			t.After(t.between(0, 20*second), func() {
				c.start(false)
				c.work(habit{fetchEvery: neighbourFetches})
			})
		}
		t.Run(minute)
		play(t)
		for _, c := range crowd {
			c.run.abortStreams()
		}
	}
}

func withZone(play func(*trial)) func(*trial) {
	return func(t *trial) {
		t.delegateZone()
		play(t)
	}
}
