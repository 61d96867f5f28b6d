package cover

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	quicgo "github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"
	"golang.org/x/net/http2"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover/h3conn"
)

const (
	// serverName is that of the common server which has the same TLS, HTTP and QUIC stacks.
	// Only a site that takes names as that server would gives it.
	serverName = "Caddy"

	// headerTimeout covers a TLS handshake, or a request's headers.
	headerTimeout = 30 * time.Second
	idleTimeout   = 75 * time.Second

	// The QUIC stack refuses a connection when 32 wait to be accepted. In a
	// storm of dials on few cores, one goroutine is not run often enough. Each
	// that is waiting takes a connection without having to run, for a few KB.
	acceptors = 256
)

// quiet is for the standard library's error logs, which name visitors' addresses.
var quiet = log.New(io.Discard, "", 0)

// An Interceptor sees each request before the site does, and reports whether it
// has dealt with it. If not, it must have left no trace.
type Interceptor func(http.ResponseWriter, *http.Request) bool

// A Server serves a Site.
type Server struct {
	site      *Site
	tcp       net.Listener
	transport *quicgo.Transport
	overTCP   *http.Server
	redirects *http.Server
	overUDP   *http3.Server
	serving   sync.WaitGroup
	visitors  *visitors
}

type tcpVisitorKey struct{}

// Serve serves the site in the background. The server owns the site, the
// listener, and the transport with its socket, and closes them if it cannot
// start. The transport must be nil exactly when the site is behind a proxy or has
// a local authority. The interceptor may be nil.
func (s *Site) Serve(tcp net.Listener, udp *quicgo.Transport, intercept Interceptor) (*Server, error) {
	mostOverTCP := maxVisitors
	if s.hasLocalAuthority() {
		mostOverTCP = maxUnlimitedVisitors
	}
	visitors := newVisitors(s.shares, mostOverTCP)
	server := &Server{site: s, tcp: tcp, transport: udp, visitors: visitors, overTCP: &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if v, ok := r.Context().Value(tcpVisitorKey{}).(*visitor); ok {
				defer visitors.request(v)()
			}
			if udp != nil {
				w.Header().Set("Alt-Svc", altSvc(r.Host))
			} else if s.hasLocalAuthority() {
				w.Header().Set("Alt-Svc", altSvc(tcp.Addr().String())) // as Caddy does in a container that has only its TCP port
			}
			if s.posesAsCaddy() {
				w.Header().Set("Server", serverName)
			}
			if intercept == nil || !intercept(w, r) {
				s.content.ServeHTTP(w, r)
			}
		}),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeader,
		ErrorLog:          quiet,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: maxFrame, MaxReceiveBufferPerConnection: maxUnread, MaxReceiveBufferPerStream: maxUnread},
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, tcpVisitorKey{}, visitors.enterTCP(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateHijacked || state == http.StateClosed {
				visitors.leaveTCP(c)
			}
		},
	}}
	server.redirects = &http.Server{
		Handler:           http.HandlerFunc(redirectToHTTPS),
		ReadHeaderTimeout: headerTimeout,
		MaxHeaderBytes:    maxHeader,
		ErrorLog:          quiet,
		ConnContext:       server.overTCP.ConnContext,
		ConnState:         server.overTCP.ConnState,
	}
	if s.hasLocalAuthority() {
		server.overTCP.MaxHeaderBytes, server.overTCP.HTTP2 = 0, nil // every visitor is told these limits
	}
	if s.certificates == nil {
		server.serving.Go(func() { _ = server.overTCP.Serve(tcp) })
	} else if err := server.serveTLS(); err != nil {
		server.Close()
		return nil, fmt.Errorf("start the site: %w", err)
	}
	return server, nil
}

func (s *Server) serveTLS() error {
	tlsConfig := &tls.Config{
		GetCertificate: s.site.certificate,
		NextProtos:     []string{"h2", "http/1.1"},
	}
	if s.site.posesAsCaddy() {
		negotiateAsCaddy(tlsConfig)
	}
	s.overTCP.TLSConfig = tlsConfig.Clone()
	heedCallers(s.overTCP.TLSConfig)
	if s.site.hasLocalAuthority() {
		// Caddy has this HTTP/2 in place of the standard library's, and it announces one more setting.
		if err := http2.ConfigureServer(s.overTCP, nil); err != nil { //nolint:staticcheck // its successor lacks that setting
			return err
		}
	}
	if s.transport != nil {
		if err := s.serveHTTP3(tlsConfig); err != nil {
			return err
		}
	}
	if acme, ok := s.site.certificates.(*acmeCertificates); ok {
		if err := acme.start(s.tcp.Addr(), s.overTCP.TLSConfig); err != nil {
			return err
		}
	}
	// It rides out passing errors, and returns when it is closed.
	s.serving.Go(func() { _ = s.overTCP.ServeTLS(s.tcp, "", "") })
	return nil
}

func (s *Server) serveHTTP3(tlsConfig *tls.Config) error {
	// It has no IdleTimeout, whose timer would keep each closed connection in
	// memory until it fired. QUIC's own ends a silent one after 30 s.
	s.overUDP = &http3.Server{
		Handler:        s.overTCP.Handler,
		MaxHeaderBytes: maxHeader,
		ConnContext:    h3conn.Context,
	}
	s.visitors.limitHandshakes(s.transport)
	listener, err := s.transport.ListenEarly(http3.ConfigureTLSConfig(tlsConfig), &quicgo.Config{
		HandshakeIdleTimeout:    carrier.DialTimeout,
		InitialPacketSize:       carrier.MaxDatagram,
		DisablePathMTUDiscovery: true,

		InitialStreamReceiveWindow:     maxUnread,
		MaxStreamReceiveWindow:         maxUnread,
		InitialConnectionReceiveWindow: maxUnread,
		MaxConnectionReceiveWindow:     maxUnread,
		MaxIncomingUniStreams:          maxOneWayStreams,
	})
	if err != nil {
		return err
	}
	for range acceptors {
		s.serving.Go(func() {
			for {
				c, err := listener.Accept(context.Background())
				if err != nil {
					return
				}
				go s.serveQUIC(c)
			}
		})
	}
	return nil
}

// serveQUIC does what package http3 would, but counts each request from the
// opening of its stream, since unfinished headers hold memory too.
func (s *Server) serveQUIC(c *quicgo.Conn) {
	v := &visitor{sourceOf(c.RemoteAddr()), sync.OnceFunc(func() {
		go func() { _ = c.CloseWithError(quicgo.ApplicationErrorCode(http3.ErrCodeExcessiveLoad), "") }()
	})}
	if victim, evicted := s.visitors.quic.Add(v.source, v); evicted {
		victim.close()
	}
	defer s.visitors.quic.Remove(v)
	h3, err := s.overUDP.NewRawServerConn(c)
	if err != nil {
		v.close()
		return
	}
	go func() {
		for {
			stream, err := c.AcceptUniStream(context.Background())
			if err != nil {
				return
			}
			go h3.HandleUnidirectionalStream(stream)
		}
	}()
	for {
		stream, err := c.AcceptStream(context.Background())
		if err != nil {
			return
		}
		done := s.visitors.request(v)
		go func() {
			defer done()
			h3.HandleRequestStream(stream)
		}()
	}
}

// altSvc offers HTTP/3 on the port of host. Behind a NAT, the one that the
// visitor used is not the one that the server listens on.
func altSvc(host string) string {
	_, text, _ := net.SplitHostPort(host)
	port, _ := strconv.ParseUint(text, 10, 16)
	return fmt.Sprintf(`h3=":%d"; ma=2592000`, cmp.Or(port, 443))
}

// EndKeepAlives closes each TCP connection as soon as it has no request under way.
func (s *Server) EndKeepAlives() { s.overTCP.SetKeepAlivesEnabled(false) }

// Close stops the server at once. Hijacked connections are left to their owners.
func (s *Server) Close() {
	s.overTCP.Close()
	s.redirects.Close()
	s.tcp.Close()
	if s.overUDP != nil {
		s.overUDP.Close()
		s.transport.Conn.Close()
		s.transport.Close()
	}
	s.serving.Wait()
	s.site.Close()
}
