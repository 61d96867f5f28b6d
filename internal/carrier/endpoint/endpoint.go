// Package endpoint serves carriers of either kind.
package endpoint

import (
	"cmp"
	cryptotls "crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	quicgo "github.com/apernet/quic-go"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/carrier/quic"
	"larchway.example/larchway/internal/carrier/tls"
	"larchway.example/larchway/internal/cover"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/sys/udpio"
	"larchway.example/larchway/internal/upgrade"
	"larchway.example/larchway/internal/upgrade/sockets"
)

// DefaultMaxCarriers is the limit of a Config that names none.
const DefaultMaxCarriers = 100_000

const httpPort, httpsPort = 80, 443

// readers is the number of UDP sockets, each of which has a goroutine and buffers. A relay's loop changes GOMAXPROCS later on.
var readers = min(runtime.GOMAXPROCS(0), 8)

// Config describes a relay's public side.
type Config struct {
	// Addr is for both TCP and UDP. With port 0, a free one is chosen.
	Addr netip.AddrPort
	// Public, if valid, is the address that clients dial.
	Public netip.AddrPort
	// Moves says that the relay goes from one of its machine's addresses to another, which nothing may link.
	Moves   bool
	Secret  carrier.Secret
	Padding carrier.Padding
	// MaxCarriers bounds both kinds together. Further clients get the site.
	MaxCarriers int
	// PlainTCP has tls carriers acknowledge only what has arrived, whatever clients ask.
	PlainTCP bool
	// With Site.BehindProxy, only tls carriers are served.
	Site cover.Config
	// Loop, if set, reads the UDP sockets.
	Loop    *loop.Loop
	Process *upgrade.Process // may be nil
}

// A Server is a web site on one address that also accepts carriers.
type Server struct {
	addr     netip.AddrPort
	udpHost  netip.Addr
	door     *login.Door
	site     *cover.Site
	web      *cover.Server
	closeWeb func()
	tls      *tls.Server
	quic     *quic.Server // nil behind a proxy

	junction *junction
	guests   guests
	yielded  time.Time // when this process became an older one
	yielding sync.Mutex
}

var _ carrier.Server = (*Server)(nil)

// Listen starts a server. It may call h before it returns.
func Listen(config Config, h carrier.ServerHandler) (*Server, error) {
	if config.Secret == (carrier.Secret{}) {
		return nil, errors.New("the relay has no secret")
	}
	if config.MaxCarriers <= 0 {
		config.MaxCarriers = DefaultMaxCarriers
	}
	door := login.NewDoor(config.Secret, config.MaxCarriers)
	door.BehindProxy = config.Site.BehindProxy
	if dir := config.Site.StateDir; dir != "" {
		if err := door.Seen.Load(filepath.Join(dir, "logins")); err != nil {
			return nil, err
		}
	}
	config.Site.AsHead = config.Process.AsHead
	site, err := cover.Open(config.Site)
	if err != nil {
		return nil, err
	}
	udpHost := config.udpHost()
	tcp, udp, err := bind(config.Process.Sockets(), config.tcpAddr(), udpHost, !config.Site.BehindProxy)
	if err == nil {
		if err = udpio.Join(config.Loop, udp...); err != nil {
			tcp.Close()
		}
	}
	if err != nil {
		site.Close()
		return nil, err
	}
	j := &junction{relay: h, open: map[carrier.ID]bool{}}
	s := &Server{
		junction: j,
		guests:   guests{carriers: map[carrier.ID]guest{}, callers: map[netip.AddrPort]*host{}, all: map[*host]bool{}},
		addr:     udpio.Unmap(tcp.Addr().(*net.TCPAddr).AddrPort()),
		udpHost:  udpHost,
		door:     door,
		site:     site,
		tls:      tls.NewServer(door, config.Padding, j, config.Site.Shares),
	}
	s.tls.NeverSkips = config.PlainTCP
	var transport *quicgo.Transport
	if udp != nil {
		s.quic = quic.Serve(udp, door, config.Padding, j)
		config.Site.Shares.Add(s.quic.Shares()...)
		transport = s.quic.Transport()
	}
	door.OnEvict(s.Disconnect)
	door.Seen.OnLogin(s.spreadLogin)
	config.Process.AsHead(func() { door.Seen.Store(true) })
	config.Site.Shares.Add(door)
	web, err := site.Serve(config.Process.Sockets().Hold(tls.Listener(tcp, door)), transport, s.takeOver)
	if err != nil {
		s.closeCarriers()
		return nil, err
	}
	s.web, s.closeWeb = web, sync.OnceFunc(web.Close)
	if site.Hidden() && s.addr.Port() == httpsPort {
		s.redirect(config)
	}
	return s, nil
}

// redirect opens the port for plain HTTP. Where another program has it, the machine looks ordinary already.
func (s *Server) redirect(config Config) {
	plain, err := config.Process.Sockets().Listen(netip.AddrPortFrom(config.tcpAddr().Addr(), httpPort).String())
	if err != nil {
		cmp.Or(config.Site.Log, slog.Default()).Info("the site has no redirect from plain HTTP", "error", err)
		return
	}
	s.web.Redirect(plain)
}

// Fault is as cover.Site's.
func (s *Server) Fault() error { return s.site.Fault() }

// Certificate is as cover.Site's.
func (s *Server) Certificate() *cryptotls.Certificate { return s.site.Certificate() }

func (s *Server) takeOver(w http.ResponseWriter, r *http.Request) bool {
	if r.ProtoMajor == 3 {
		return s.quic.TakeOver(r)
	}
	return s.tls.TakeOver(w, r)
}

// tcpAddr returns the address to bind for TCP. A relay that moves must show its
// certificate neither at its next address nor at its last.
func (c Config) tcpAddr() netip.AddrPort {
	if c.Moves && !c.Site.BehindProxy {
		return netip.AddrPortFrom(c.udpHost(), c.Addr.Port())
	}
	return c.Addr
}

// udpHost returns the address to bind for UDP. That is the public address in place of
// a wildcard, if it is this machine's, so that the machine's others show no relay.
func (c Config) udpHost() netip.Addr {
	public := c.Public.Addr()
	if c.Addr.Addr().IsUnspecified() && c.Addr.Port() == c.Public.Port() && udpio.OnALink(public) {
		return public
	}
	return c.Addr.Addr()
}

// bind opens a port for TCP, and if asked the same one at udpHost for UDP.
func bind(set *sockets.Set, addr netip.AddrPort, udpHost netip.Addr, withUDP bool) (*net.TCPListener, []*udpio.Conn, error) {
	if !addr.IsValid() {
		return nil, nil, errors.New("the relay has no address to listen on")
	}
	for tries := 1; ; tries++ {
		tcp, err := set.ListenTCP(addr.String())
		if err != nil {
			return nil, nil, err
		}
		if !withUDP {
			return tcp, nil, nil
		}
		port := tcp.Addr().(*net.TCPAddr).AddrPort().Port()
		udp, err := set.ListenUDP(netip.AddrPortFrom(udpHost, port).String(), readers)
		if err == nil {
			udpio.AnswerAsDialled(udp)
			return tcp, udp, nil
		}
		tcp.Close()
		// A port that was free for TCP need not be for UDP.
		if addr.Port() != 0 || tries == 20 {
			return nil, nil, err
		}
	}
}

// CheckMove returns why a server that replaces this one could not bind its addresses.
// It passes over what this one's own sockets are in the way of.
func (s *Server) CheckMove(next Config) error {
	addr := next.tcpAddr()
	apart := func(own, wanted netip.Addr) bool {
		own, wanted = own.Unmap().WithZone(""), wanted.Unmap().WithZone("")
		return addr.Port() != s.addr.Port() || own != wanted && !own.IsUnspecified() && !wanted.IsUnspecified()
	}
	if apart(s.addr.Addr(), addr.Addr()) {
		tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
		if err != nil {
			return err
		}
		tcp.Close()
	}
	if host := next.udpHost(); s.quic != nil && apart(s.udpHost, host) {
		udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, addr.Port())))
		if err != nil {
			return err
		}
		udp.Close()
	}
	return nil
}

// Addr is the address that the server listens on.
func (s *Server) Addr() netip.AddrPort { return s.addr }

// Send implements carrier.Server.
func (s *Server) Send(batch []carrier.Envelope) {
	if s.quic != nil {
		s.quic.Send(batch)
	}
	s.tls.Send(batch)
	s.guests.send(batch)
}

// owner returns the server that has the carrier, if any has.
func (s *Server) owner(id carrier.ID) carrier.Server {
	if id.Kind() == carrier.QUIC && s.quic != nil {
		return s.quic
	}
	return s.tls
}

// RemoteAddr implements carrier.Server.
func (s *Server) RemoteAddr(id carrier.ID) (netip.AddrPort, bool) {
	if g, ok := s.guests.find(id); ok {
		return g.addr, true
	}
	return s.owner(id).RemoteAddr(id)
}

// Disconnect implements carrier.Server.
func (s *Server) Disconnect(id carrier.ID) {
	if g, ok := s.guests.find(id); ok {
		g.host.link.SendJSON(kindDisconnect, id)
		return
	}
	s.owner(id).Disconnect(id)
}

// StopAccepting shows new clients only the site. Open carriers go on.
func (s *Server) StopAccepting() { s.door.Shut() }

// Stats are counts since the server started.
type Stats struct {
	// Refused counts clients that knew the secret, but found the server full or
	// no longer accepting, or repeated a cookie.
	Refused uint64
	// Dropped counts messages that found a tls carrier's queue full.
	Dropped uint64
}

// Stats returns the current counts.
func (s *Server) Stats() Stats { return Stats{s.door.Refused(), s.tls.Dropped()} }

// Close implements carrier.Server.
func (s *Server) Close() error {
	s.closeWeb()
	s.guests.close()
	s.closeCarriers()
	return nil
}

func (s *Server) closeCarriers() {
	if s.quic != nil {
		s.quic.Close()
	}
	s.tls.Close()
}
