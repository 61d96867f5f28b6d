package relay

import (
	"io"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/sys/loop"
)

// A change at the relay's own address restarts it within its process. Its cells' addresses stay open
// through that, and their carriers go on over the new trunks.

// keptCells is what one Relay leaves to the next.
type keptCells struct {
	loop      *loop.Loop // which reads the entrances' sockets
	entrances []*entrance
	held      holdings
	handover  cellHandover
}

// giveWay closes r for a relay that is to serve next. It returns nil if no entrance could go on as it is.
func (r *Relay) giveWay(next *nodefile.Node) (kept *keptCells) {
	h, f := r.cells, &r.forwarder
	h.stop()
	h.tasks.Wait()
	if len(h.entrances) == 0 || !sameEntrances(r.node, next) {
		r.stopAccepting()
		f.drain(farewell)
		r.Close()
		return nil
	}
	r.public.StopAccepting()
	f.dismiss(nil)
	r.parts = slices.DeleteFunc(r.parts, func(part io.Closer) bool {
		_, hasLoop := part.(*keptCells)
		return hasLoop || part == h
	})
	r.Close()
	return &keptCells{f.loop, h.entrances, h.held, cellHandover{h.status, h.orders, time.Since(h.ordered)}}
}

// sameEntrances reports whether two nodes agree in all that an entrance's server is opened with.
func sameEntrances(a, b *nodefile.Node) bool {
	sameDisguise := a.HideFromScans == b.HideFromScans && a.PlainTCP == b.PlainTCP && a.Record.Relay.Padding == b.Record.Relay.Padding
	return a.MaxCarriers == b.MaxCarriers && sameDisguise
}

// Close ends the entrances that no relay has adopted, and the loop.
func (k *keptCells) Close() error {
	for _, e := range k.entrances {
		e.server.Load().Close()
	}
	return k.loop.Close()
}

// adopt takes over the entrances and their carriers.
func (h *cellHost) adopt(k *keptCells) {
	h.inherit(k.handover)
	h.held, h.unsaved = k.held, true
	h.entrances, k.entrances = k.entrances, nil
	f := &h.relay.forwarder
	for _, e := range h.entrances {
		e.names.Store(h.relay.names)
		e.moving.Lock()
		for _, id := range e.forwarder.Load().openAt(e) {
			f.admit(id, e)
		}
		e.forwarder.Store(f)
		e.moving.Unlock()
	}
}
