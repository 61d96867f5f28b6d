package relay

import (
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/endpoint"
	"larchway.example/larchway/internal/fleet"
)

// An entrance is the address of one cell, as the forwarder serves it. Each has a server of its
// own, which numbers its carriers by itself. One whose number is in use at another address is refused.
type entrance struct {
	place
	entry  fleet.Relay
	leave  []byte
	server atomic.Pointer[endpoint.Server] // nil until it has been made

	names     atomic.Pointer[serverNames] // the present relay's
	forwarder atomic.Pointer[forwarder]
	moving    sync.Mutex // held while the forwarder is replaced, or told of a carrier

	mu        sync.Mutex
	witnesses advice.Witnesses
}

func (e *entrance) witness(f func(*advice.Witnesses)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f(&e.witnesses)
}

// answersTo leaves out the relay's own names, which would link its addresses.
func (e *entrance) answersTo(name string) bool { return e.names.Load().wasListed(name) }

// Accepted implements carrier.ServerHandler.
func (e *entrance) Accepted(id carrier.ID) {
	e.moving.Lock()
	defer e.moving.Unlock()
	if e.forwarder.Load().admit(id, e) {
		e.witness(func(w *advice.Witnesses) { w.Accepted(id) })
	} else if server := e.server.Load(); server != nil {
		go server.Disconnect(id)
	}
}

// Ended implements carrier.ServerHandler.
func (e *entrance) Ended(id carrier.ID) {
	e.witness(func(w *advice.Witnesses) { w.Ended(id) })
	e.moving.Lock()
	defer e.moving.Unlock()
	e.forwarder.Load().release(id, e)
}

// Received implements carrier.ServerHandler.
func (e *entrance) Received(batch []carrier.Envelope) {
	if server := e.server.Load(); server != nil && !e.forwarder.Load().passReport(batch) {
		e.witness(func(w *advice.Witnesses) { count(w, batch, w.Received) })
		e.forwarder.Load().receive(server, batch)
	}
}

func (e *entrance) send(batch []carrier.Envelope) {
	if server := e.server.Load(); server != nil {
		e.witness(func(w *advice.Witnesses) { count(w, batch, w.Sent) })
		server.Send(batch)
	}
}

// close first tells the clients who can still reach the address to leave it.
func (e *entrance) close() {
	f, server := e.forwarder.Load(), e.server.Load()
	server.StopAccepting()
	f.dismiss(e)
	for _, id := range f.openAt(e) {
		server.Disconnect(id) // an older process may hold it
	}
	server.Close()
}

// dismiss asks the clients at an entrance to leave it, or for nil those at the relay's own address.
func (f *forwarder) dismiss(e *entrance) {
	f.drainSome(farewell, func() []carrier.ID { return f.openAt(e) })
}

// openAt returns the carriers at an entrance, or for nil those at the relay's own address.
func (f *forwarder) openAt(e *entrance) []carrier.ID {
	return slices.DeleteFunc(f.open(), func(id carrier.ID) bool {
		at, _ := f.entranceOf(carrier.Envelope{Carrier: id})
		return at != e
	})
}

// entranceOf returns that of a batch's first message, which is nil for the relay's own
// address, and how many messages in a row share it.
func (f *forwarder) entranceOf(batch ...carrier.Envelope) (first *entrance, n int) {
	if f.atEntrances.Load() == 0 {
		return nil, len(batch)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; n < len(batch); n++ {
		if n > 0 && batch[n].Carrier == batch[n-1].Carrier {
			continue
		}
		var at *entrance
		if t := f.carriers[batch[n].Carrier]; t != nil {
			at = t.at
		}
		if n > 0 && at != first {
			break
		}
		first = at
	}
	return first, n
}
