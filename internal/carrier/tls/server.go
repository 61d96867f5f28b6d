package tls

import (
	"crypto/tls"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
)

var upgrader = websocket.Upgrader{
	HandshakeTimeout: carrier.DialTimeout,
	ReadBufferSize:   readBuffer,
	WriteBufferSize:  maxBundle,
	WriteBufferPool:  &writeBuffers,
}

// A Server is the relay's end of all tls carriers. It gets them from a web server.
type Server struct {
	// NeverSkips, which is set before the first carrier, has it acknowledge only what has arrived, whatever clients ask.
	NeverSkips bool

	door    *login.Door
	padding carrier.Padding
	handler carrier.ServerHandler
	// How long a carrier may be silent, and how long while the relay is full.
	idle, crowded time.Duration
	readers       sync.WaitGroup
	dropped       atomic.Uint64
	pools         pools
	resumable     sync.Map // from a cookie's nonce to the *responses of its carrier

	mu      sync.RWMutex
	streams map[carrier.ID]*stream
	closing bool
}

var _ carrier.Server = (*Server)(nil)

// NewServer returns a server with no carriers.
func NewServer(door *login.Door, padding carrier.Padding, h carrier.ServerHandler, shares *share.Registry) *Server {
	return &Server{pools: newPools(shares), door: door, padding: padding, handler: h, idle: carrier.IdleTimeout, crowded: carrier.CrowdedTimeout, streams: map[carrier.ID]*stream{}}
}

// TakeOver turns r's connection into a carrier, if r asks for that with a good
// cookie. If not, it reports false and has touched nothing.
func (s *Server) TakeOver(w http.ResponseWriter, r *http.Request) bool {
	if r.ProtoMajor != 1 {
		return false
	} else if !websocket.IsWebSocketUpgrade(r) {
		return s.takeRequest(w, r)
	}
	id, _, ok := s.door.Admit(r, carrier.TLS)
	if !ok {
		return false
	}
	keys, direct := offeredKeys(r)
	accept := http.Header{}
	lean := r.Header.Get("Accept-Language") == ""
	if !lean {
		accept = w.Header().Clone() // the web server's own
		s.door.DressAnswer(accept)
	}
	if direct {
		accept.Set("Sec-Websocket-Protocol", keys.name())
	}
	dressed := direct && !lean && s.padding > 0
	if dressed {
		login.LengthenAnswer(accept)
	}
	ws, err := upgrader.Upgrade(w, r, accept)
	if err != nil { // and the upgrader has answered
		s.door.Leave(id)
		return true
	}
	conn := ws.NetConn()
	if secure, ok := conn.(*tls.Conn); ok { // behind a proxy it is not
		conn = secure.NetConn()
	}
	c := newStream(socketOf(conn), s.padding, s.pools)
	if dressed {
		c.toDress = dressedRecords
	}
	c.framing, c.varies = newWebSocket(ws), !lean
	if direct {
		c.goDirect(keys, down, up)
		c.maySkip = !s.NeverSkips
		c.socket.expectsLoss = slices.Contains(websocket.Subprotocols(r), lossyProtocol)
		if r, known := inspect(c.socket.raw); known {
			c.leg = r.minRTT
		}
	}
	s.add(id, c)
	return true
}

func (s *Server) add(id carrier.ID, c *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing {
		c.socket.Close()
		s.door.Leave(id)
		return
	}
	c.begin(func(m carrier.Message) { s.handler.Received([]carrier.Envelope{{Carrier: id, Message: m}}) })
	s.streams[id] = c
	// A goroutine of its own lets the web server's state for the request be freed.
	s.readers.Go(func() { s.serve(id, c) })
}

func (s *Server) serve(id carrier.ID, c *stream) {
	s.handler.Accepted(id)
	heard, stop := s.watchSilence(c)
	defer stop()
	var batch []carrier.Envelope
	_ = c.read(func(msgs []carrier.Message) {
		heard()
		batch = batch[:0]
		for _, m := range msgs {
			batch = append(batch, carrier.Envelope{Carrier: id, Message: m})
		}
		s.handler.Received(batch)
		clear(batch)
	})
	s.mu.Lock()
	delete(s.streams, id)
	s.mu.Unlock()
	s.handler.Ended(id)
	s.door.Leave(id)
}

// watchSilence closes c once it has long been silent, and sooner if its place is wanted.
func (s *Server) watchSilence(c *stream) (heard, stop func()) {
	var heardAt atomic.Int64
	heard = func() { heardAt.Store(int64(clock())) }
	heard()
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(min(s.crowded, s.idle), func() {
		mu.Lock()
		defer mu.Unlock()
		switch silence := clock() - time.Duration(heardAt.Load()); {
		case timer == nil:
		case silence >= s.idle || silence >= s.crowded && s.door.Full():
			c.socket.Close()
		default:
			timer.Reset(max(min(s.crowded, s.idle)-silence, s.crowded/16))
		}
	})
	return heard, func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

func (s *Server) stream(id carrier.ID) *stream {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.streams[id]
}

// Send queues those of the messages that are for live tls carriers.
func (s *Server) Send(envelopes []carrier.Envelope) {
	for len(envelopes) > 0 {
		id, n := envelopes[0].Carrier, 1
		for n < len(envelopes) && envelopes[n].Carrier == id {
			n++
		}
		if id.Kind() == carrier.TLS {
			s.sendRun(id, envelopes[:n])
		}
		envelopes = envelopes[n:]
	}
}

// sendRun queues under one lock, so that the run leaves in as few writes as can be.
func (s *Server) sendRun(id carrier.ID, run []carrier.Envelope) {
	c := s.stream(id)
	if c == nil {
		return
	}
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range run {
		if !c.enqueueLocked(e.Message, now) {
			s.dropped.Add(1)
		}
	}
}

// Dropped counts the messages that found a carrier's queue full.
func (s *Server) Dropped() uint64 { return s.dropped.Load() }

// RemoteAddr implements carrier.Server. Behind a reverse proxy it is the proxy's.
func (s *Server) RemoteAddr(id carrier.ID) (netip.AddrPort, bool) {
	if c := s.stream(id); c != nil {
		return addrPort(c.socket.RemoteAddr()), true
	}
	return netip.AddrPort{}, false
}

// Disconnect implements carrier.Server.
func (s *Server) Disconnect(id carrier.ID) {
	if c := s.stream(id); c != nil {
		c.socket.Close()
	}
}

// Close implements carrier.Server.
func (s *Server) Close() error {
	s.mu.Lock()
	s.closing = true
	for _, c := range s.streams {
		c.socket.Close()
	}
	s.mu.Unlock()
	s.readers.Wait()
	return nil
}
