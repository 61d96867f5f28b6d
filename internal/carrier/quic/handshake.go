package quic

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"

	quicgo "github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	// The relay needs the client's Finished and its request, in that order, and
	// QUIC resends the second only after the first is acknowledged, with a
	// back-off for each. They are small, so the client sends them again itself.
	// A link that loses nothing never sees a repeat.
	minRepeatGap = 40 * time.Millisecond
	maxRepeatGap = 400 * time.Millisecond
	// leastRequest is less than a packet with the cookie, and more than any other that is sent with it.
	leastRequest = 80

	// maxQuiet is about the longest wait between hellos. The stack's own waits
	// are 0.2, 0.4, 0.8, 1.6 and 3.2 s.
	maxQuiet = 1100 * time.Millisecond
	// patientQuiet is how long a Patient dial waits before each repeat.
	patientQuiet = 1050 * time.Millisecond
	// helloDatagrams is how many a hello with the post-quantum share fills.
	helloDatagrams = 2

	// usualRTT stands for a round trip that a repeat has made uncertain.
	usualRTT = 100 * time.Millisecond

	// stackDelay is how long the QUIC stack gets to send what it was given.
	stackDelay = 10 * time.Millisecond

	// Our stack moves to a new connection ID as soon as it is offered one. Chrome
	// does not, and anyone on the path can see which happened. So under Chrome's
	// hello the stack hears no application data for holdFor after the request, by
	// when most carriers have been taken over. A refusal is that much later.
	holdFor = time.Second
	maxHeld = 16 // packets, well within the pipe's depth
)

// A handshake runs the client's QUIC stack until the relay has taken over.
type handshake struct {
	conn     *conn
	target   carrier.Target
	options  carrier.Options
	pipe     *pipe
	numbers  renumberer
	answered sync.Once
	repeated sync.Once
	first    sync.Once // packet

	requested   chan struct{} // closed once the conn can send
	welcomed    chan struct{} // closed once the relay has taken over
	confirmed   chan struct{} // closed once both are
	sentID      chan struct{} // has a value once id is set
	sentRequest chan struct{} // has a value once the stack has sent the request

	mu            sync.Mutex
	began         time.Time // its first datagram
	round         time.Time // when a Patient dial's latest repeat began
	lastSent      time.Time
	hello         [][]byte      // the stack's first datagrams; nil once the relay is verified
	rtt           time.Duration // a rough one, from the first answer; zero before it
	answeredAfter time.Duration // the most that it can be
	id            connID        // the relay's, as the stack last used it
	lossy         bool          // the link is known to lose packets
	partialFlight
	// finished has the stack's Handshake packets since it verified the relay, up to its request.
	finished, request []byte
	gathered          [][]byte // see flush
	verified          bool
	rejected          error // why the relay was not verified
	holding           bool
	held              [][]byte // the relay's short-header packets, while holding
}

func newHandshake(c *conn, t carrier.Target, o carrier.Options) *handshake {
	h := &handshake{
		conn: c, target: t, options: o,
		requested:   make(chan struct{}),
		welcomed:    make(chan struct{}),
		confirmed:   make(chan struct{}),
		sentID:      make(chan struct{}, 1),
		sentRequest: make(chan struct{}, 1),
		lossy:       o.Lossy,
		holding:     imitatesChrome(t, o),
	}
	h.pipe = newPipe(c.LocalAddr(), 32, h.send)
	return h
}

// run returns nil when the relay has taken over, and leaves no stack running.
func (h *handshake) run(header http.Header) error {
	ctx, cancel := context.WithTimeout(h.conn.alive, carrier.LongestHandshake)
	defer cancel()
	transport := &quicgo.Transport{Conn: h.pipe, ConnectionIDGenerator: quicgo.ZeroLengthConnectionIDGenerator{}}
	defer transport.Close()
	defer h.pipe.Close()

	go h.repeatHello(ctx)
	tlsConfig, quicConfig := h.configs()
	qc, err := transport.Dial(ctx, net.UDPAddrFromAddrPort(h.target.Addr), tlsConfig, quicConfig)
	if err != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		return cmp.Or(h.rejected, err) // the parrot keeps only the error's text
	}
	stream, err := request(ctx, qc, login.Host(h.target), header)
	if err != nil {
		return err
	}
	failed := make(chan error, 1)
	go func() {
		if err := awaitRefusal(stream); err != nil {
			failed <- err
		}
	}()
	gap, err := h.adoptFlow(ctx)
	if err != nil {
		return err
	}
	defer time.AfterFunc(holdFor, h.release).Stop()

	// The first wait is long enough for an answer; later ones know of loss.
	timer := time.NewTimer(gap + gap/4)
	defer timer.Stop()
	for gap = min(gap, 2*h.roughRTT()) / 2; ; gap = min(gap+gap/8, maxRepeatGap) {
		select {
		case <-h.welcomed:
			h.reportRepeats()
			close(h.confirmed)
			return nil
		case err := <-failed:
			_ = qc.CloseWithError(quicgo.ApplicationErrorCode(http3.ErrCodeNoError), "")
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-timer.C:
			h.repeat()
			timer.Reset(jitter(gap))
		}
	}
}

// repeatHello caps the stack's back-off until the relay is verified, so that a
// dial begun in an outage notices its end, even if only half of the hello gets
// through at first.
func (h *handshake) repeatHello(ctx context.Context) {
	for wait := maxQuiet / 4; ; {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		h.mu.Lock()
		if h.hello == nil { // it has yet to begin, or is over
			h.mu.Unlock()
			continue
		}
		quiet := maxQuiet
		patient := h.options.Patient && h.rtt == 0
		if patient || h.rtt == 0 && time.Since(h.began) < maxQuiet+stackDelay {
			quiet /= 5 // a patient one is held back instead, and a new client soon gives up on UDP
		}
		if wait = jitter(quiet) - time.Since(h.lastSent); wait <= 0 && h.holdsBack() {
			wait = maxQuiet / 16
		} else if wait <= 0 {
			h.writeHello()
			if patient && !h.options.Lean {
				h.writeHello() // for the repeats that it leaves out
			}
			wait = quiet * 3 / 4
		}
		h.mu.Unlock()
	}
}

func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2) }

func (h *handshake) configs() (*tls.Config, *quicgo.Config) {
	verify := login.Verifier(h.target, h.options.Roots)
	tlsConfig := &tls.Config{
		ServerName:         login.ServerName(h.target),
		NextProtos:         []string{http3.NextProtoH3},
		KeyLogWriter:       &h.numbers,
		InsecureSkipVerify: true, // the function below does it all
	}
	tlsConfig.VerifyPeerCertificate = func(chain [][]byte, _ [][]*x509.Certificate) error {
		err := verify(chain, nil)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.verified, h.rejected, h.hello = err == nil, err, nil
		return err
	}
	if h.options.Lean {
		tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519}
	}
	return tlsConfig, &quicgo.Config{
		ChromeParrot:            imitatesChrome(h.target, h.options),
		Versions:                []quicgo.Version{quicgo.Version1},
		InitialPacketSize:       1200,
		DisablePathMTUDiscovery: true,
		HandshakeIdleTimeout:    2 * carrier.LongestHandshake, // the context ends first
	}
}

// imitatesChrome reports whether the parrot can be used. It insists on the
// post-quantum share, and on 1250-byte datagrams, which are too long for a
// 1280-byte IPv6 path.
func imitatesChrome(t carrier.Target, o carrier.Options) bool {
	return !o.Lean && t.Addr.Addr().Unmap().Is4()
}

func request(ctx context.Context, qc *quicgo.Conn, host string, header http.Header) (*http3.RequestStream, error) {
	stream, err := (&http3.Transport{DisableCompression: true}).NewClientConn(qc).OpenRequestStream(ctx)
	if err != nil {
		return nil, err
	}
	r := &http.Request{Method: http.MethodGet, URL: &url.URL{Scheme: "https", Host: host, Path: "/"}, Header: header}
	return stream, errors.Join(stream.SendRequestHeader(r), stream.Close())
}

// awaitRefusal returns why the request failed. A relay that accepts it never
// responds, though its stack's polite close may slip out; that gives nil.
func awaitRefusal(stream *http3.RequestStream) error {
	_, err := stream.ReadResponse()
	if err == nil {
		return carrier.ErrRefused
	}
	if broken, ok := errors.AsType[*quicgo.TransportError](err); ok {
		return broken // such as CONNECTION_REFUSED, from a relay that is overloaded
	}
	return nil
}

// adoptFlow lets the conn send, under the connection ID that the stack uses for
// application data, so that an observer sees no change. It returns how long an
// answer should take.
func (h *handshake) adoptFlow(ctx context.Context) (time.Duration, error) {
	select {
	case <-h.sentID:
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	// The ID may change with the first packet of application data.
	select {
	case <-h.sentRequest:
	case <-time.After(minRepeatGap):
	}
	h.mu.Lock()
	h.flush()
	id, rtt := h.id, min(h.rtt, maxRepeatGap)
	if !h.lossy {
		rtt = min(h.answeredAfter, holdFor) // on a long route, it is the first hello that was answered
	}
	h.mu.Unlock()
	h.conn.mu.Lock()
	h.conn.id = id
	h.conn.mu.Unlock()
	if !h.options.Early { // or the answer to its first message does as well, and a censor may be counting packets
		h.knock()
	}
	h.reportRepeats()
	close(h.requested)
	return max(rtt, minRepeatGap), nil
}

// reportRepeats follows a step that has succeeded. Repeats that bring no answer may have met a freeze, and not loss.
func (h *handshake) reportRepeats() {
	h.mu.Lock()
	lossy := h.lossy
	h.mu.Unlock()
	if lossy && h.options.Repeated != nil {
		h.repeated.Do(h.options.Repeated)
	}
}

// copies returns how many times a repeat is sent.
func (h *handshake) copies() int {
	if h.options.Lean {
		return 1
	}
	return repeatCopies
}

func (h *handshake) writeHello() {
	for _, datagram := range h.hello {
		h.write(datagram)
	}
	h.lastSent = time.Now()
}

func (h *handshake) roughRTT() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.rtt, minRepeatGap)
}

func (h *handshake) repeat() {
	h.mu.Lock()
	h.lossy = true
	h.writeLastFlight()
	h.mu.Unlock()
	h.knock()
}

// write sends one of the stack's datagrams, for the first time or again.
func (h *handshake) write(datagram []byte) {
	if len(datagram) > 0 {
		h.conn.write(h.numbers.outgoing(datagram))
	}
}

func (h *handshake) knock() {
	if h.options.Lean {
		h.conn.knock(0)
	} else {
		h.conn.knock(maxFiller)
	}
}

// holdsBack reports whether a Patient dial must drop what would be sent now.
func (h *handshake) holdsBack() bool {
	if h.began.IsZero() {
		h.began = time.Now()
	}
	if time.Since(h.began) >= patientQuiet+h.options.Longer && time.Since(h.lastSent) >= patientQuiet {
		h.round = time.Now()
	}
	return h.options.Patient && h.rtt == 0 && time.Since(h.began) > stackDelay && time.Since(h.round) > stackDelay
}

// send takes a datagram from the stack.
func (h *handshake) send(datagram []byte, _ netip.AddrPort) {
	if h.options.Sent != nil {
		defer h.first.Do(h.options.Sent)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	// The hello is no repeat, however long a busy machine takes over it. A lean one fills one datagram.
	opening := h.rtt == 0 && len(h.hello) < helloDatagrams && (!h.options.Lean || h.hello == nil)
	if h.holdsBack() && !opening {
		return
	}
	if needed := h.needed(datagram); len(needed) > 0 && h.request == nil && (h.verified || h.numbers.isBareAck(needed)) {
		h.gather(needed)
	} else if len(needed) > 0 {
		h.lastSent = time.Now()
		h.write(needed)
		if opening {
			for range h.helloCopies() - 1 {
				h.write(needed)
			}
		}
	}
	if opening {
		h.hello = append(h.hello, bytes.Clone(datagram))
	}
	if id, ok := relayConnID(datagram); ok {
		h.id = id
		notify(h.sentID)
	}
	if h.verified && h.request == nil {
		long, short := cutShort(withoutInitial(datagram))
		if len(h.finished)+len(long) < carrier.MaxDatagram/2 {
			h.finished = append(h.finished, long...)
		}
		if len(short) >= leastRequest {
			h.flush()
			h.request = bytes.Clone(short)
			if h.lossy && !h.options.Lean {
				h.writeLastFlight()
			}
			notify(h.sentRequest)
		}
	}
}

// helloCopies returns how often each datagram of the first hello is sent. A Patient dial's copies stand for
// the repeats that it leaves out. It may be given up before its first repeat, with the next dial half a minute away.
func (h *handshake) helloCopies() int {
	switch o := h.options; {
	case o.Lean:
		return 1
	case o.Patient && o.Lossy && o.Lavish:
		return 6
	case o.Patient && o.Lossy:
		return 3
	case o.Patient && !o.Lossless, h.lossy:
		return 2
	}
	return 1
}

// needed returns the part of a datagram that is worth sending. An Initial packet
// is padded to a fifteenth of a freeze allowance, so a lean dial leaves out those
// that only acknowledge, and the second of the two with which the stack probes.
// Where packets are lost, nacks do the work of those that follow the relay's hello.
func (h *handshake) needed(datagram []byte) []byte {
	if h.options.Lean && (h.verified || time.Since(h.lastSent) < stackDelay) || h.lossy && (h.verified || len(h.arrived) > 0) {
		return withoutInitial(datagram)
	}
	return datagram
}

func notify(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// receive takes a datagram for the stack.
func (h *handshake) receive(datagram []byte) {
	h.mu.Lock()
	sinceHello := time.Since(h.lastSent)
	if h.rtt == 0 {
		h.answeredAfter = time.Since(h.began)
		h.rtt = max(sinceHello, min(h.answeredAfter, usualRTT), 1)
		if h.options.Patient && h.options.Early {
			h.conn.reply.hold(max(patientQuiet-sinceHello, replyWithin), h.conn.write)
		}
	}
	h.awaitRest(datagram)
	if h.holding {
		var short []byte
		if datagram, short = cutShort(datagram); len(short) > 0 && len(h.held) < maxHeld {
			h.held = append(h.held, bytes.Clone(short))
		}
	}
	h.mu.Unlock()
	h.answered.Do(func() {
		if h.options.Began != nil {
			h.options.Began(sinceHello)
		}
		if h.options.Answered != nil {
			h.options.Answered()
		}
	})
	h.deliver(datagram)
}

func (h *handshake) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, packet := range h.held {
		h.deliver(packet)
	}
	h.holding, h.held = false, nil
}

func (h *handshake) deliver(datagram []byte) {
	if len(datagram) > 0 {
		h.pipe.deliver(udpio.Packet{From: udpio.Unmap(h.target.Addr), Data: h.numbers.incoming(datagram)})
	}
}
