package relay

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/trunk"
)

// evidence feeds the relay's Tally, and publishes what it finds.
type evidence struct {
	// blind says that carriers come through a reverse proxy or a hop's exit, whose address is all
	// that the relay sees. Exits then say where they are from.
	blind bool
	stop  context.CancelFunc
	done  chan struct{}

	mu    sync.Mutex
	tally *advice.Tally
	began time.Time
}

func (r *Relay) newEvidence(last netip.AddrPort) *evidence {
	tally := advice.NewTally(advice.TagOf(r.node.Addr()), r.node.MaxCarriers, &r.shares)
	if last == r.node.Addr() {
		tally.Restarted()
	} else if !last.IsValid() {
		tally.Forgetful()
	}
	hop, _, _ := r.node.Record.Relay.Hop()
	return &evidence{began: time.Now(), blind: r.node.BehindProxy || hop != "", tally: tally, done: make(chan struct{})}
}

// Burned reports whether the relay's address is blocked for many of its users.
func (r *Relay) Burned() (burned bool) {
	r.forwarder.evidence.with(func(t *advice.Tally) { burned = t.Burned() })
	return burned
}

func (e *evidence) with(f func(*advice.Tally)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f(e.tally)
}

func (e *evidence) snapshot() (old *advice.TallySnapshot) {
	e.with(func(t *advice.Tally) { old = t.Snapshot(time.Since(e.began)) })
	return old
}

func (e *evidence) inherit(old advice.TallySnapshot) {
	e.with(func(t *advice.Tally) {
		if t.Inherit(&old) {
			e.began = time.Now().Add(-old.Now)
		}
	})
}

// adopt has the carriers that came from an older process count as users'.
func (f *forwarder) adopt() {
	for _, id := range f.openAt(nil) {
		f.evidence.locate(*f.server.Load(), id)
		f.evidence.with(func(t *advice.Tally) { t.Adopt(id) })
	}
}

// publish sends bulletins until Close.
func (e *evidence) publish(trunks *trunk.Dialer) {
	var ctx context.Context
	ctx, e.stop = context.WithCancel(context.Background())
	go func() {
		defer close(e.done)
		for linked := false; ctxtime.Sleep(ctx, advice.ReviewEvery); {
			if linked = linked || trunks.Stats().Trunks > 0; !linked {
				e.with(func(t *advice.Tally) { t.Unheard(time.Since(e.began)) })
			}
			var b *advice.Bulletin
			e.with(func(t *advice.Tally) { b = t.Review(time.Since(e.began)) })
			if b != nil {
				trunks.Notify(b.Marshal())
			}
		}
	}()
}

func (e *evidence) Close() error {
	e.stop()
	<-e.done
	return nil
}

func (e *evidence) vote(exit uint16, id carrier.ID, notice []byte) {
	if v, err := advice.ParseVote(notice); err == nil {
		e.with(func(t *advice.Tally) { t.Vote(time.Since(e.began), exit, id, v) })
	}
}

// locate returns a carrier's network or zero, and whether it was in another before.
func (e *evidence) locate(server carrier.Server, id carrier.ID) (n advice.Network, changed bool) {
	if source, ok := server.RemoteAddr(id); ok && !e.blind {
		n = advice.NetworkOf(source.Addr())
		e.with(func(t *advice.Tally) { changed = t.Locate(id, n) })
	}
	return n, changed
}

// count gives add the bytes of each run of messages of one carrier.
func count(tally interface{ Sent(carrier.ID, int) }, batch []carrier.Envelope, add func(carrier.ID, int)) {
	bytes := 0
	for i := range batch {
		m := &batch[i]
		if bytes += len(m.Payload); m.Type == carrier.Ping {
			bytes += len(m.Payload)                          // its Pong
			tally.Sent(m.Carrier, carrier.Filler(m.Payload)) // which costs the client nothing to ask for
		}
		if i == len(batch)-1 || batch[i+1].Carrier != m.Carrier {
			add(m.Carrier, bytes)
			bytes = 0
		}
	}
}

// label tells an exit which network a Hello comes from, so that its Welcome has advice.
func (f *forwarder) label(e *carrier.Envelope) uint32 {
	if kind, _, ok := join.Peek(e.Payload); !ok || kind != join.TypeHello {
		return 0
	}
	if at, _ := f.entranceOf(*e); at != nil && at.server.Load() != nil {
		source, _ := at.server.Load().RemoteAddr(e.Carrier)
		return uint32(advice.NetworkOf(source.Addr()))
	}
	n, _ := f.evidence.locate(*f.server.Load(), e.Carrier)
	return uint32(n)
}

// relocate tells a carrier's exits if it has come to another network.
func (f *forwarder) relocate(server carrier.Server, id carrier.ID) {
	n, changed := f.evidence.locate(server, id)
	if !changed {
		return
	}
	var known tenant
	f.mu.Lock()
	if t := f.carriers[id]; t != nil {
		known.exits = t.exits
	}
	f.mu.Unlock()
	for _, exit := range known.exits {
		f.trunks.Relabel(exit, id, uint32(n))
	}
}
