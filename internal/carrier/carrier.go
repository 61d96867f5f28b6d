// Package carrier defines the disguised connection between a client and a relay.
//
// A carrier is a pipe for small messages and nothing more: it may lose and
// reorder them, and leaves repair, rate control and judging its health to the
// session. This package holds what all kinds share, and the table of their traits.
// The kinds are in the quic and tls packages, and package endpoint dials and serves them.
package carrier

import (
	"crypto/x509"
	"errors"
	"net/netip"
	"syscall"
	"time"
)

const (
	// DialTimeout is how long a dial may go unanswered, and how long its handshake may take on most links.
	DialTimeout = 10 * time.Second
	// LongestHandshake is how long it may take on the slowest. That is less than a NAT remembers a flow.
	LongestHandshake = 25 * time.Second
	// IdleTimeout is how long a relay keeps a carrier on which it hears nothing.
	// It outlasts a session's five-minute wait, so that a carrier can come back
	// from an outage without a dial. Carriers send no keep-alives of their own.
	IdleTimeout = 330 * time.Second
	// CrowdedTimeout replaces it while the relay is full. A client that is still there is heard more often.
	CrowdedTimeout = 35 * time.Second
)

// HandshakeTimeout returns how long after its start a dial is given up whose first answer took so long.
func HandshakeTimeout(firstAnswer time.Duration) time.Duration {
	const roundTrips = 4 // TCP, TLS, the request, and one to spare
	return min(max(roundTrips*firstAnswer, DialTimeout), LongestHandshake)
}

// Errors that callers may want to tell apart. A Dial that runs out of time
// returns one that matches context.DeadlineExceeded.
var (
	// ErrRefused means that the server answered as an ordinary web site.
	ErrRefused = errors.New("the relay did not accept the secret, or is full")
	// ErrCertificate means that the server is not the relay that was dialled.
	ErrCertificate = errors.New("the relay's certificate is not the expected one")
	// ErrClosedByRelay means that the relay ended the carrier.
	ErrClosedByRelay = errors.New("the relay closed the carrier")
	// ErrUsedUp means that a CDN wants further requests on a new connection, which is no fault of the relay's.
	ErrUsedUp = errors.New("the CDN takes no more requests on the connection")
)

// A Secret is what a client must know to use one relay.
type Secret = [16]byte

// A Target is all that a client needs to open one carrier.
type Target struct {
	Addr   netip.AddrPort
	Kind   Kind
	Secret Secret
	// Pin is the relay's public key, as PinOf gives it. With the zero Pin the
	// certificate is checked against ServerName in the ordinary way.
	Pin Pin
	// AnyCertificate skips that check, for a file that is sealed and whose name is no secret.
	AnyCertificate bool
	// ServerName goes in the hello and in the request. It is never looked up.
	ServerName string
	// CDNHost, if set, makes a tls carrier of ordinary requests for that host, in place of a WebSocket.
	CDNHost string
	// BehindProxy says that a reverse proxy or a CDN ends TLS at Addr, and so chooses the protocol.
	BehindProxy bool
	Fingerprint Fingerprint
	SmallHello  bool // as in Hello
	Padding     Padding
	// Dated is a time that the authority has seen, in Unix nanoseconds, or zero.
	Dated uint64
}

// Options are the client's own settings for a dial. The zero value works.
type Options struct {
	// Control is called on the socket before it is used, as in net.Dialer.
	Control func(network, address string, c syscall.RawConn) error
	// LocalAddr, if valid, is the source address.
	LocalAddr netip.Addr
	// Sent is called at most once, from any goroutine, as the first packet leaves.
	Sent func()
	// Answered is called at most once, from any goroutine and before Dial
	// returns, at the first sign of the peer.
	Answered func()
	// Began may be called just before that, if the peer has answered a packet that
	// left at least so long ago.
	Began func(ago time.Duration)
	// Repeated may be called once, from any goroutine, when a quic handshake has made good a lost packet.
	Repeated func()
	// Worked may be called, from any goroutine, when a tls carrier's TCP has made a
	// round trip that began at most so long ago, though messages may be held up.
	Worked func(ago time.Duration)
	// Proxied may be called once, from any goroutine, when it is plain that a proxy ends a tls carrier's TCP.
	Proxied func()
	// Siblings is the same for all of a client's dials, or nil.
	Siblings *Siblings
	// Lean leaves the post-quantum key share out of the hello, and pads nothing
	// that the client sends. That saves over 2 KB where flows freeze after a few,
	// but the hello is no longer a current browser's.
	Lean bool
	// Patient has a quic dial repeat itself only once a second until it is
	// answered, as TCP does. If a NAT changes the address meanwhile, the repeat
	// is a new flow to a censor, and should not follow the last so closely.
	Patient bool
	// Longer is added to its first second, for a link whose round trip takes about as long.
	Longer time.Duration
	// AnswerBy, if it is set, gives an unanswered dial up sooner than DialTimeout would.
	AnswerBy time.Time
	// Lossy says that the link is known to lose packets, so a quic dial sends copies
	// from the start. Otherwise it does so once it has lost one itself.
	Lossy bool
	// Lossless says that other carriers are losing nothing. A Patient dial then sends
	// its hello once, as a browser does. Otherwise it sends it twice, or three times if the link is Lossy.
	Lossless bool
	// Lavish says that much depends on the dial, and that its bytes use up no freeze allowance.
	// A Patient dial on a Lossy link then sends its hello six times.
	Lavish bool
	// Early lets a quic dial return a round trip sooner: once the relay has
	// proved who it is, and before it has accepted the secret. Messages sent at
	// once then travel with the request. A refusal or a time-out that would have
	// failed the dial ends the carrier instead.
	Early bool
	// Roots replaces the system's authorities for a Target with no Pin.
	Roots *x509.CertPool
}

// A Conn is the client's end of a carrier. It is safe for concurrent use.
type Conn interface {
	// Send sends the messages, or drops those for which there is no room. It
	// does not wait for the network and does not keep msgs.
	Send(msgs []Message)
	// Traffic counts what the flow has carried, the handshake included.
	Traffic() Traffic
	// LocalAddr is the address that the flow is sent from.
	LocalAddr() netip.AddrPort
	// Close ends the carrier without a word to the relay, if its kind allows.
	// It does not wait for the handler, which may call it.
	Close() error
}

// Traffic is a flow's UDP or TCP payload so far. For a tls carrier it leaves
// out what the kernel resent.
type Traffic struct {
	BytesSent, BytesReceived uint64
}

// A Handler receives what arrives at the client's end of one carrier. Calls
// come one at a time, may begin just before Dial returns, and never happen if
// Dial fails.
type Handler interface {
	// Received must not keep msgs or their payloads, but may overwrite them.
	Received(msgs []Message)
	// Ended is the last call. After Conn.Close, err is net.ErrClosed.
	Ended(err error)
}

// An Envelope is a message with the carrier that it came from or goes to.
type Envelope struct {
	Carrier ID
	Message
}

// A ServerHandler receives what happens at the relay's end of all carriers.
// Calls come from several goroutines at once, with no lock held, so they may
// use the Server. A carrier's Accepted returns before its first message is
// delivered. A batch already on its way can overlap or just follow its Ended.
type ServerHandler interface {
	Accepted(id ID)
	// Received must not keep the batch or its payloads, but may overwrite them.
	Received(batch []Envelope)
	Ended(id ID)
}

// A Server is the relay's end of all carriers. It is safe for concurrent use.
type Server interface {
	// Send is like Conn.Send. It drops messages for carriers that are gone.
	Send(batch []Envelope)
	// RemoteAddr is where the carrier's newest packet came from.
	RemoteAddr(id ID) (netip.AddrPort, bool)
	// Disconnect ends a carrier and tells its client.
	Disconnect(id ID)
	// Close ends every carrier, and returns after the last call to the handler.
	Close() error
}

// AnswerDeadline returns when a dial that began at that time is given up, unless it has been answered.
func (o Options) AnswerDeadline(began time.Time) time.Time {
	deadline := began.Add(DialTimeout)
	if !o.AnswerBy.IsZero() && o.AnswerBy.Before(deadline) {
		return o.AnswerBy
	}
	return deadline
}
