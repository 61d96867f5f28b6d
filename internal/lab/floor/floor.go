// Package floor works out the least time that fetches can take on a link.
//
// It plays them through a middlebox on a virtual clock, so they meet the link's rate, queue, delay, jitter,
// policer and modelled neighbours as a tunnel's packets would. Everything else is ideal. There is no censor,
// no handshake, no other traffic of the user's, and no header but TCP's. The sender knows at once which
// packets are lost, so a loss costs the link one more packet and never a round trip.
package floor

import (
	"math"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/agenda"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/neighbour"
	"larchway.example/larchway/internal/lab/traffic"
)

// Never is the wait for a fetch that the link cannot carry within the time-out.
const Never = time.Duration(math.MaxInt64)

// retryAfter is how soon a packet is offered again, if a full queue or a policer refused it.
const retryAfter = time.Millisecond

// flights are the bytes of a fetch. Each is sent when the one before has arrived, upwards and downwards in turn.
var flights = [...]int{traffic.HelloSize, traffic.CertificateSize, traffic.RequestSize, traffic.FetchSize}

// A Link is that of one subscriber on a network.
type Link struct {
	Policy     middlebox.Policy
	Seed       uint64
	Subscriber netip.Addr
}

// A fetch is one that is under way.
type fetch struct {
	index   int // among the starts
	flow    middlebox.FlowKey
	flight  int
	sent    int           // bytes of that flight that will arrive
	arrives time.Duration // when the last of those will
}

// Fetches returns the wait for each fetch, given when they begin after the link's first packet.
func (l Link) Fetches(starts []time.Duration, timeout time.Duration) []time.Duration {
	engine := middlebox.New(middlebox.Config{Policy: l.Policy.LinksAlone(), Seed: l.Seed})
	engine.Handle(epoch, middlebox.Packet{Flow: l.flow(len(starts)), SYN: true}) // the link's clock starts here
	var due agenda.Agenda[*fetch]
	for i, start := range starts {
		due.Add(start, &fetch{index: i, flow: l.flow(i)})
	}
	waits := make([]time.Duration, len(starts))
	for now, ok := due.Next(); ok; now, ok = due.Next() {
		f := due.Take()
		switch waited := now - starts[f.index]; {
		case waited > timeout:
			waits[f.index] = Never
		case f.flight == len(flights):
			waits[f.index] = waited
		default:
			due.Add(f.send(engine, now), f)
		}
	}
	return waits
}

var epoch = time.Unix(0, 0)

// flow returns the ith fetch's connection.
func (l Link) flow(i int) middlebox.FlowKey {
	server := netip.AddrFrom4([4]byte{192, 0, 2, byte(i >> 16)})
	return middlebox.FlowKey{Proto: middlebox.TCP, Client: netip.AddrPortFrom(l.Subscriber, uint16(i)), Relay: netip.AddrPortFrom(server, 443)}
}

// send offers the link what is left of a flight, and returns when the fetch can next do something.
func (f *fetch) send(engine *middlebox.Engine, now time.Duration) time.Duration {
	// On a link that loses everything and has no queue to fill, nothing else would end the loop.
	const mostAtOnce = 1000
	for range mostAtOnce {
		payload := min(flights[f.flight]-f.sent, neighbour.Payload)
		verdict := engine.Handle(epoch.Add(now), middlebox.Packet{
			Flow: f.flow, Dir: middlebox.Dir(f.flight % 2), SYN: f.flight == 0,
			Size: payload + middlebox.TCPOverhead, Payload: payload,
		})
		if verdict.Cause == middlebox.CauseLoss {
			continue
		}
		if verdict.Action != middlebox.Deliver {
			break
		}
		f.sent += payload
		f.arrives = max(f.arrives, verdict.At.Sub(epoch))
		if f.sent == flights[f.flight] {
			f.flight++
			f.sent = 0
			return max(f.arrives, now)
		}
	}
	return now + retryAfter
}
