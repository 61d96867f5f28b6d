package quic

import (
	"crypto/rand"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	quicgo "github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/cover/h3conn"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	sweepPeriod = 2 * time.Second
	// stackQueue is how many packets may wait for the QUIC stack.
	stackQueue = 2048
	// signalCopies is how many packets carry each of the relay's signals.
	signalCopies = 2
)

// A Server is the relay's end of all quic carriers. It reads the UDP sockets,
// and passes on to a web server whatever is not a carrier's.
type Server struct {
	sockets []*udpio.Conn
	door    *login.Door
	padding carrier.Padding
	handler carrier.ServerHandler
	pipe    *pipe
	lobby   *lobby
	flights *flights
	ration  ration
	closed  chan struct{}
	busy    sync.WaitGroup // all that may call the handler
	divert  atomic.Pointer[func(udpio.Packet) bool]

	mu sync.RWMutex
	// byConnID holds exactly the peers of byID that are bound.
	byID     map[carrier.ID]*peer
	byConnID map[connID]*peer
	closing  bool
}

var _ carrier.Server = (*Server)(nil)

// Serve takes over the sockets, which share one address.
func Serve(sockets []*udpio.Conn, door *login.Door, padding carrier.Padding, h carrier.ServerHandler) *Server {
	s := &Server{
		sockets: sockets, door: door, padding: padding, handler: h,
		lobby:    newLobby(),
		flights:  newFlights(),
		ration:   newRation(),
		closed:   make(chan struct{}),
		byID:     map[carrier.ID]*peer{},
		byConnID: map[connID]*peer{},
	}
	s.pipe = newPipe(sockets[0].LocalAddr(), stackQueue, s.fromStack)
	for _, socket := range sockets {
		socket.ForbidFragments() // as QUIC requires
		s.busy.Go(func() {
			var batch []carrier.Envelope
			_ = socket.Serve(func(packets []udpio.Packet) { batch = s.receive(packets, batch[:0]) })
		})
	}
	s.busy.Go(s.sweepUntilClosed)
	s.busy.Go(s.watchUntilClosed)
	return s
}

// Shares lists what clients and strangers can run short of. The latest packets
// are left out, since their table is always full.
func (s *Server) Shares() []share.Reporter {
	return []share.Reporter{s.pipe.queue, s.ration, s.flights.shares}
}

// Transport returns the transport on which the web server must serve HTTP/3.
func (s *Server) Transport() *quicgo.Transport {
	return &quicgo.Transport{Conn: s.pipe, ConnectionIDGenerator: freeConnIDs{s}}
}

// TakeOver turns r's connection into a carrier, if r asks for that with a good
// cookie. If not, it reports false and has touched nothing.
func (s *Server) TakeOver(r *http.Request) bool {
	qc := h3conn.Of(r)
	if qc == nil {
		return false
	}
	id, key, ok := s.door.Admit(r, carrier.QUIC)
	if !ok {
		return false
	}
	now, addr := time.Now(), addrPort(qc.RemoteAddr())
	p := newPeer(id, key, s.padding, addr, now)
	if from := s.lobby.caller(addr); s.padding > 0 && from.browser {
		p.opening = drawResponses()
		if from.lossy {
			p.opening.expectLoss()
		}
		p.dressing.Store(true)
	}
	p.accepted = now
	if !s.register(p) {
		s.door.Leave(id)
		return false
	}
	defer s.busy.Done()
	s.handler.Accepted(id)
	s.receive(s.lobby.enter(addr, p, now), nil)
	// The address is muted by now, so this only frees the stack's state.
	_ = qc.CloseWithError(quicgo.ApplicationErrorCode(http3.ErrCodeNoError), "")
	return true
}

// register adds p, and adds one to s.busy, unless the server is closing.
func (s *Server) register(p *peer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing {
		return false
	}
	s.byID[p.id] = p
	s.busy.Add(1)
	return true
}

// receive sorts packets between the carriers and the stack. It builds the
// handler's batch in batch, and returns that for use next time.
func (s *Server) receive(packets []udpio.Packet, batch []carrier.Envelope) []carrier.Envelope {
	var p *peer // the owner of id, since a carrier's packets tend to come in runs
	var id connID
	now := time.Since(origin)
	for _, packet := range packets {
		if !isShortHeader(packet.Data) {
			p = nil
		} else if next := connID(packet.Data[1:]); p == nil || next != id {
			id, p = next, s.bound(next)
		}
		from := p
		if from == nil {
			if s.diverted(packet) {
				continue
			}
			if from = s.lobby.claim(packet); from == nil {
				s.toStack(packet)
				continue
			}
		}
		m, ok := from.open(now, packet, s.signal)
		switch {
		case !ok, p == nil && !s.bind(from, id):
		case m.Type == carrier.Moved:
		case m.Type != carrier.Control:
			batch = append(batch, carrier.Envelope{Carrier: from.id, Message: m})
		case m.Exit == signalKnock:
			// A client that spares its own filler is spared ours.
			s.signal(from, signal(signalWelcome, 2*len(m.Payload)))
		}
	}
	if len(batch) > 0 {
		s.handler.Received(batch)
	}
	return batch
}

// toStack passes a packet on to the QUIC stack, unless it is a nack.
func (s *Server) toStack(packet udpio.Packet) {
	missing, nack := s.flights.missing(s.door, packet)
	if !nack {
		s.pipe.deliver(packet)
	}
	for _, datagram := range missing {
		s.write(datagram, packet.From, repeatCopies)
	}
}

// fromStack sends a datagram for the QUIC stack.
func (s *Server) fromStack(datagram []byte, to netip.AddrPort) {
	if s.lobby.muted(to) {
		return
	}
	s.write(datagram, to, s.flights.keep(time.Now(), datagram, to))
}

// write sends one of the QUIC stack's datagrams. If it is of a first flight to a browser, the first copy is widened.
func (s *Server) write(datagram []byte, to netip.AddrPort, copies int) {
	if from := s.lobby.caller(to); from.browser && s.padding > 0 && copies > 0 {
		_ = s.sockets[0].WriteTo(s.flights.widen(datagram, []byte(from.firstID)), to)
		copies--
	}
	for range copies {
		_ = s.sockets[0].WriteTo(datagram, to)
	}
}

func (s *Server) bound(id connID) *peer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byConnID[id]
}

// bind gives a live peer its one connection ID, unless that is another's.
func (s *Server) bind(p *peer, id connID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID[p.id] == p && !p.bound && s.byConnID[id] == nil {
		p.connID, p.bound = id, true
		s.byConnID[id] = p
	}
	return s.byConnID[id] == p
}

func (s *Server) peer(id carrier.ID) *peer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byID[id]
}

// batch borrows a batch on a socket chosen by id, to spread the senders.
func (s *Server) batch(id carrier.ID) *udpio.Batch {
	return s.sockets[uint32(id>>1)%uint32(len(s.sockets))].Batch()
}

// Send sends those of the messages that are for live quic carriers.
func (s *Server) Send(envelopes []carrier.Envelope) {
	var batch *udpio.Batch
	var p *peer
	for _, e := range envelopes {
		if e.Carrier.Kind() != carrier.QUIC || !e.Sendable() {
			continue
		}
		if p == nil || p.id != e.Carrier {
			if p = s.peer(e.Carrier); p == nil {
				continue
			}
		}
		if batch == nil {
			batch = s.batch(p.id)
		}
		p.add(batch, e.Message, s.ration)
	}
	if batch != nil {
		_ = batch.Send() // a carrier may lose any packet
	}
}

func (s *Server) signal(p *peer, m carrier.Message) {
	batch := s.batch(p.id)
	for range signalCopies {
		p.add(batch, m, s.ration)
	}
	_ = batch.Send()
}

// RemoteAddr implements carrier.Server.
func (s *Server) RemoteAddr(id carrier.ID) (netip.AddrPort, bool) {
	if p := s.peer(id); p != nil {
		return *p.addr.Load(), true
	}
	return netip.AddrPort{}, false
}

// Disconnect implements carrier.Server.
func (s *Server) Disconnect(id carrier.ID) {
	s.mu.Lock()
	p := s.byID[id]
	if p == nil || s.closing {
		s.mu.Unlock()
		return
	}
	s.removeLocked(p)
	s.busy.Add(1)
	s.mu.Unlock()
	defer s.busy.Done()
	s.signal(p, signal(signalGoodbye, maxFiller))
	s.ended(p)
}

func (s *Server) removeLocked(p *peer) {
	delete(s.byID, p.id)
	if p.bound {
		delete(s.byConnID, p.connID)
	}
}

// removeIf removes and returns the peers that doomed picks. It calls doomed
// with s.mu held.
func (s *Server) removeIf(doomed func(*peer) bool) (removed []*peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.byID {
		if doomed(p) {
			s.removeLocked(p)
			removed = append(removed, p)
		}
	}
	return removed
}

func (s *Server) ended(p *peer) {
	s.ration.renew(p)
	s.handler.Ended(p.id)
	s.door.Leave(p.id)
}

func (s *Server) sweepUntilClosed() {
	ticker := time.NewTicker(sweepPeriod)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			s.sweep(now)
		case <-s.closed:
			return
		}
	}
}

// sweep ends silent carriers, without a word: their flows are long forgotten.
func (s *Server) sweep(now time.Time) {
	s.lobby.expire(now)
	s.flights.expire(now, s.lobby.muted)
	full := s.door.Full()
	for _, p := range s.removeIf(func(p *peer) bool {
		s.ration.renew(p)
		if p.heard.Swap(false) {
			p.expires = now.Add(carrier.IdleTimeout)
		}
		return now.After(p.expires) || full && p.bound && p.expires.Sub(now) < carrier.IdleTimeout-carrier.CrowdedTimeout
	}) {
		s.ended(p)
	}
}

// Close implements carrier.Server, and closes the sockets.
func (s *Server) Close() error {
	s.mu.Lock()
	again := s.closing
	s.closing = true
	s.mu.Unlock()
	if again {
		return net.ErrClosed
	}
	close(s.closed)
	s.pipe.Close()
	peers := s.removeIf(func(*peer) bool { return true })
	for _, p := range peers {
		s.signal(p, signal(signalGoodbye, maxFiller))
	}
	for _, socket := range s.sockets {
		socket.Close()
	}
	s.busy.Wait()
	for _, p := range peers {
		s.ended(p)
	}
	return nil
}

// freeConnIDs keeps the stack from issuing an ID that a carrier still uses.
type freeConnIDs struct{ server *Server }

func (freeConnIDs) ConnectionIDLen() int { return connIDSize }

func (f freeConnIDs) GenerateConnectionID() (quicgo.ConnectionID, error) {
	for {
		var id connID
		rand.Read(id[:])
		if f.server.bound(id) == nil {
			return quicgo.ConnectionIDFromBytes(id[:]), nil
		}
	}
}
