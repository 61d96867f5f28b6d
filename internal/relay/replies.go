package relay

import (
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/carrier"
)

// replies gathers the relay's own answers to one batch.
type replies struct {
	batch []carrier.Envelope
	pongs []byte // the payloads of the batch's Pongs
}

var replyPool = sync.Pool{New: func() any { return new(replies) }}

func (r *replies) add(to *carrier.Envelope, typ carrier.Type, payload []byte) {
	r.batch = append(r.batch, carrier.Envelope{
		Carrier: to.Carrier,
		Message: carrier.Message{Type: typ, Exit: to.Exit, Payload: payload},
	})
}

// noExit answers only once for a series of packets on one way.
func (r *replies) noExit(data *carrier.Envelope) {
	if n := len(r.batch); n > 0 {
		if last := &r.batch[n-1]; last.Type == carrier.NoExit && last.Carrier == data.Carrier && last.Exit == data.Exit {
			return
		}
	}
	r.add(data, carrier.NoExit, nil)
}

func (r *replies) pong(ping *carrier.Envelope, source netip.AddrPort) {
	if len(ping.Payload) <= carrier.MaxPing {
		start := len(r.pongs)
		r.pongs = carrier.AppendPong(r.pongs, ping.Payload, source)
		full := carrier.MaxPayload
		if ping.Carrier.Kind().Ordered() && carrier.Filler(ping.Payload) > 0 {
			full -= carrier.TrimFor(uint32(ping.Carrier))
		}
		r.add(ping, carrier.Pong, r.pongs[start:min(len(r.pongs), start+full)])
		for n, filler := carrier.AfterPong(ping.Payload); n > 0; n-- {
			r.add(ping, carrier.MoreFiller, filler[:full])
		}
	}
}

func (r *replies) release() {
	clear(r.batch)
	r.batch, r.pongs = r.batch[:0], r.pongs[:0]
	replyPool.Put(r)
}
