// Package datagram is the rival of the quic carrier: after the same handshake
// and request it keeps the QUIC stack, turns off its congestion control, and
// sends each message in a DATAGRAM frame (RFC 9221).
//
// It exists to be measured. No relay offers it.
package datagram

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"

	quicgo "github.com/apernet/quic-go"
	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/http3"
	"github.com/apernet/quic-go/monotime"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
)

func config() *quicgo.Config {
	return &quicgo.Config{
		EnableDatagrams:         true,
		InitialPacketSize:       carrier.MaxDatagram,
		DisablePathMTUDiscovery: true,
		MaxIdleTimeout:          carrier.IdleTimeout,
	}
}

// A link carries messages over a connection, at either end.
type link struct {
	qc      *quicgo.Conn
	padding carrier.Padding
}

func newLink(qc *quicgo.Conn, padding carrier.Padding) link {
	qc.SetCongestionControl(unlimited{})
	return link{qc, padding}
}

// send waits while 32 messages are queued; the stack has no way to drop instead.
func (l link) send(m carrier.Message) {
	var buf [carrier.MaxMessage]byte
	if m.Sendable() {
		_ = l.qc.SendDatagram(carrier.AppendMessage(buf[:0], m, l.padding.For(len(m.Payload))))
	}
}

func (l link) read(deliver func(carrier.Message)) error {
	for {
		data, err := l.qc.ReceiveDatagram(context.Background())
		if err != nil {
			return err
		}
		if m, ok := carrier.ParseMessage(data); ok && m.Type != carrier.Control {
			deliver(m)
		}
	}
}

func (l link) Send(msgs []carrier.Message) {
	for _, m := range msgs {
		l.send(m)
	}
}

func (l link) Traffic() carrier.Traffic {
	s := l.qc.ConnectionStats()
	return carrier.Traffic{BytesSent: s.BytesSent, BytesReceived: s.BytesReceived, PacketsSent: s.PacketsSent, PacketsReceived: s.PacketsReceived}
}

func (l link) LocalAddr() netip.AddrPort { return l.qc.LocalAddr().(*net.UDPAddr).AddrPort() }
func (l link) Close() error              { return l.qc.CloseWithError(0, "") }

// Dial opens a carrier to t. Of the options it heeds only Roots.
func Dial(ctx context.Context, t carrier.Target, o carrier.Options, h carrier.Handler) (carrier.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, carrier.DialTimeout)
	defer cancel()
	qc, err := quicgo.DialAddr(ctx, t.Addr.String(), &tls.Config{
		ServerName:            login.ServerName(t),
		NextProtos:            []string{http3.NextProtoH3},
		InsecureSkipVerify:    true, // the verifier does it all
		VerifyPeerCertificate: login.Verifier(t, o.Roots),
	}, config())
	if err != nil {
		return nil, err
	}
	l := newLink(qc, t.Padding)
	if err := authenticate(ctx, qc, t); err != nil {
		l.Close()
		return nil, err
	}
	go func() {
		var one [1]carrier.Message
		h.Ended(l.read(func(m carrier.Message) {
			one[0] = m
			h.Received(one[:])
		}))
	}()
	return l, nil
}

func authenticate(ctx context.Context, qc *quicgo.Conn, t carrier.Target) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+login.Host(t), nil)
	if err != nil {
		return err
	}
	r.Header, _ = login.Header(t)
	response, err := new(http3.Transport).NewClientConn(qc).RoundTrip(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return carrier.ErrRefused
	}
	return nil
}

// A Server is the relay's end. It runs until its socket is closed.
type Server struct {
	links sync.Map // carrier.ID to link
}

type connKey struct{}

// Serve gives the socket to the QUIC stack, which then uses the kernel's offloads itself.
func Serve(socket *net.UDPConn, tlsConfig *tls.Config, door *login.Door, padding carrier.Padding, h carrier.ServerHandler) *Server {
	s := new(Server)
	web := &http3.Server{
		TLSConfig:  tlsConfig,
		QUICConfig: config(),
		ConnContext: func(ctx context.Context, qc *quicgo.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, qc)
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			id, _, ok := door.Admit(r, carrier.QUIC)
			if !ok {
				http.NotFound(w, r)
				return
			}
			l := newLink(r.Context().Value(connKey{}).(*quicgo.Conn), padding)
			s.links.Store(id, l)
			h.Accepted(id)
			go func() {
				var one [1]carrier.Envelope
				_ = l.read(func(m carrier.Message) {
					one[0] = carrier.Envelope{Carrier: id, Message: m}
					h.Received(one[:])
				})
				s.links.Delete(id)
				h.Ended(id)
				door.Leave(id)
			}()
			w.WriteHeader(http.StatusNoContent)
		}),
	}
	go func() { _ = web.Serve(socket) }()
	return s
}

// Send sends the messages that are for live carriers.
func (s *Server) Send(batch []carrier.Envelope) {
	for _, e := range batch {
		if l, ok := s.links.Load(e.Carrier); ok {
			l.(link).send(e.Message)
		}
	}
}

// unlimited is no congestion control, since the session has its own.
type unlimited struct{}

type (
	bytes  = congestion.ByteCount
	number = congestion.PacketNumber
)

func (unlimited) SetRTTStatsProvider(congestion.RTTStatsProvider)        {}
func (unlimited) TimeUntilSend(bytes) monotime.Time                      { return 0 }
func (unlimited) HasPacingBudget(monotime.Time) bool                     { return true }
func (unlimited) OnPacketSent(monotime.Time, bytes, number, bytes, bool) {}
func (unlimited) CanSend(bytes) bool                                     { return true }
func (unlimited) MaybeExitSlowStart()                                    {}
func (unlimited) OnPacketAcked(number, bytes, bytes, monotime.Time)      {}
func (unlimited) OnCongestionEvent(number, bytes, bytes)                 {}
func (unlimited) OnRetransmissionTimeout(bool)                           {}
func (unlimited) SetMaxDatagramSize(bytes)                               {}
func (unlimited) InSlowStart() bool                                      { return false }
func (unlimited) InRecovery() bool                                       { return false }
func (unlimited) GetCongestionWindow() bytes                             { return 1 << 30 }
