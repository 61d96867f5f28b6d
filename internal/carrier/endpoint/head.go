package endpoint

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/quic"
	"larchway.example/larchway/internal/carrier/tls"
	"larchway.example/larchway/internal/sys/udpio"
	"larchway.example/larchway/internal/upgrade"
)

// guests are the carriers and the handshakes that older processes hold.
type guests struct {
	hosts atomic.Int32 // while there are none, the lock is not taken

	mu       sync.RWMutex
	carriers map[carrier.ID]guest
	callers  map[netip.AddrPort]*host
	all      map[*host]bool
}

type guest struct {
	host *host
	addr netip.AddrPort
}

// A host is an older process, as the head serves it.
type host struct {
	server *Server
	link   *upgrade.Link
}

// Lead takes on an older process's carriers as if they were this server's.
func (s *Server) Lead(older *upgrade.Link) upgrade.Older {
	s.guests.hosts.Add(1)
	if s.quic != nil {
		s.quic.Divert(s.guests.divert)
	}
	h := &host{s, older}
	s.guests.mu.Lock()
	defer s.guests.mu.Unlock()
	s.guests.all[h] = true
	return h
}

func (h *host) Handle(kind upgrade.Kind, body []byte) error {
	switch kind {
	case kindMessages:
		batch, err := parseEnvelopes(body)
		h.server.junction.Received(batch)
		return err
	case kindAccepted:
		return upgrade.Decode(body, h.accept)
	case kindEnded:
		return upgrade.Decode(body, h.end)
	case kindCarriers:
		return upgrade.Decode(body, h.inherit)
	case kindResumables:
		return upgrade.Decode(body, h.inheritResumables)
	case kindLogins:
		h.server.door.Seen.Add(body)
	case kindCallers:
		return upgrade.Decode(body, h.claim)
	}
	return nil
}

func (h *host) accept(a arrival) {
	s := h.server
	if _, known := s.guests.find(a.ID); known {
		return
	}
	s.guests.mu.Lock()
	s.guests.carriers[a.ID] = guest{h, a.Addr}
	s.guests.mu.Unlock()
	s.door.Inherit(a.ID, a.Addr.Addr())
	s.junction.relay.Accepted(a.ID)
}

// forget reports whether h had the carrier.
func (h *host) forget(id carrier.ID) bool {
	g := &h.server.guests
	g.mu.Lock()
	defer g.mu.Unlock()
	had := g.carriers[id].host == h
	if had {
		delete(g.carriers, id)
	}
	return had
}

func (h *host) end(id carrier.ID) {
	if h.forget(id) {
		h.server.junction.relay.Ended(id)
		h.server.door.Leave(id)
	}
}

func (h *host) inherit(carriers []quic.Carrier) {
	s := h.server
	for _, c := range carriers {
		if s.quic == nil {
			return // the relay is now behind a proxy
		}
		h.relieve(arrival{c.ID, c.Addr})
		s.quic.Inherit(c)
	}
}

func (h *host) inheritResumables(carriers []tls.Resumable) {
	for _, c := range carriers {
		h.relieve(arrival{c.ID, c.Addr})
		h.server.tls.Inherit(c)
	}
}

// relieve counts one of h's carriers as this process's own.
func (h *host) relieve(a arrival) {
	if !h.forget(a.ID) {
		h.server.door.Inherit(a.ID, a.Addr.Addr())
	}
	h.server.junction.Accepted(a.ID)
}

// claim has the datagrams of some addresses passed on, for as long as a handshake can take.
func (h *host) claim(callers []netip.AddrPort) {
	g := &h.server.guests
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, addr := range callers {
		g.callers[addr] = h
	}
	time.AfterFunc(quic.HandshakeTime, h.releaseCallers)
}

func (h *host) releaseCallers() {
	g := &h.server.guests
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.callers, func(_ netip.AddrPort, other *host) bool { return other == h })
}

func (h *host) Ended(moved bool) {
	g := &h.server.guests
	h.releaseCallers()
	g.mu.Lock()
	all := maps.Clone(g.carriers)
	delete(g.all, h)
	g.mu.Unlock()
	for id := range all {
		if moved {
			h.forget(id)
		} else {
			h.end(id)
		}
	}
	g.hosts.Add(-1)
}

func (g *guests) find(id carrier.ID) (c guest, ok bool) {
	if g.hosts.Load() == 0 {
		return c, false
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	c, ok = g.carriers[id]
	return c, ok
}

// send passes on those of the messages that are for guests.
func (g *guests) send(batch []carrier.Envelope) {
	if g.hosts.Load() == 0 {
		return
	}
	frames := map[*host][]byte{}
	g.mu.RLock()
	for _, e := range batch {
		if c, ok := g.carriers[e.Carrier]; ok && e.Sendable() {
			frames[c.host] = appendEnvelope(frames[c.host], e)
		}
	}
	g.mu.RUnlock()
	for h, frame := range frames {
		h.link.OfferPackets(kindMessages, frame)
	}
}

func (g *guests) divert(p udpio.Packet) bool {
	g.mu.RLock()
	h := g.callers[p.From]
	g.mu.RUnlock()
	if h != nil {
		h.link.OfferPackets(kindDatagram, appendDatagram(nil, p))
	}
	return h != nil
}

func (g *guests) listHosts() []*host {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return slices.Collect(maps.Keys(g.all))
}

// close cuts the older processes off, which ends them and their carriers.
func (g *guests) close() {
	for _, h := range g.listHosts() {
		h.link.Close()
	}
}
