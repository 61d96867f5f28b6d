package client

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchway.example/larchway/internal/base/pump"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/carrier/outgoing"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot"
)

// A link is a real carrier, or the dial for one. It is in Client.links until
// the pilot closes it.
type link struct {
	client *Client
	id     pilot.CarrierID
	cancel context.CancelFunc
	conn   carrier.Conn // nil until the dial succeeds; the pilot sends nothing before
	pump   *pump.Pump[lane]
	first  sync.Once // packet
	source netip.Addr
	socket atomic.Pointer[dialSocket]

	unsealer pilot.Unsealer // the carrier's reader's own
}

type dialSocket struct {
	syscall.RawConn
	boundUDP bool // it may be bound to an uplink, and is for UDP over IPv4
}

// Linux drops a packet that has waited longestHold for ARP. One that waits is looked for every holdPoll.
const longestHold, holdPoll = 3 * time.Second, 5 * time.Millisecond

func (c *Client) startDialLocked(out pilot.Output) {
	open, cancel := context.WithCancel(context.Background())
	// The time-out starts here, because the gate has already dated the dial by it.
	ctx, stop := context.WithTimeout(open, carrier.DialTimeout)
	l := &link{client: c, id: out.Carrier, source: out.Route.Source, cancel: cancel, pump: pump.New[lane](pumpQueue)}
	c.links = append(c.links, l)
	c.uplinks.Dialled(out.Route)
	uplinks := c.uplinks
	c.busy.Go(func() {
		defer cancel()
		defer stop()
		defer l.sent() // if no packet has left by then, none will
		switch out.Kind {
		case pilot.FindPrefix:
			l.findPrefix(ctx, &uplinks)
		case pilot.AskAdvice:
			l.askAdvice(ctx, &uplinks, out.Question)
		case pilot.Mirror:
			l.fetchMirror(ctx, &uplinks, out)
		default:
			l.dial(open, ctx, &uplinks, out)
		}
	})
}

// start saves the gate, and reports whether the first packet may leave.
func (l *link) start(ctx context.Context) bool {
	c := l.client
	if c.store != nil {
		c.logStateError(c.saveGate())
	}
	now := c.lock()
	c.pilot.HandleDialStarted(now, l.id)
	c.unlock(now)
	if ctx.Err() != nil {
		l.Ended(ctx.Err())
	}
	return ctx.Err() == nil
}

func (l *link) findPrefix(ctx context.Context, uplinks *uplink.Finder) {
	if !l.start(ctx) {
		return
	}
	prefix, err := uplinks.LookUpPrefix(ctx, func(socket syscall.RawConn) {
		if socket != nil {
			l.socket.Store(&dialSocket{RawConn: socket})
		}
		l.written()
	})
	l.sent()
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.uplinks.LearnPrefix(prefix, err)
	if prefix.IsValid() {
		l.client.saveSoonLocked(pilot.SaveMemory)
	}
	l.client.pilot.HandleErrand(now, l.id, err == nil)
}

// dial must have its first answer before unanswered ends. The handshake may then go on until ctx does.
func (l *link) dial(ctx, unanswered context.Context, uplinks *uplink.Finder, out pilot.Output) {
	c, target := l.client, *out.Target
	if via := out.Route.Via; via.IsValid() {
		target.ServerName, target.Addr = login.ServerName(target), netip.AddrPortFrom(via, target.Addr.Port())
	}
	if uplinks.Unreachable(target.Addr.Addr()) {
		l.Ended(pilot.ErrNoRoute)
	}
	if !l.start(unanswered) {
		return
	}

	answerBy, _ := unanswered.Deadline()
	conn, err := outgoing.Dial(ctx, target, carrier.Options{
		Control:   l.notingSocket(uplinks.ControlFor(out.Route)),
		LocalAddr: c.config.LocalAddr,
		Sent:      l.written,
		Answered:  l.answered,
		Began:     l.began,
		Repeated:  l.repeated,
		Worked:    l.worked,
		Proxied:   l.proxied,
		Siblings:  &c.siblings,
		Lean:      out.Lean,
		Patient:   out.Patient,
		Longer:    out.Longer,
		AnswerBy:  answerBy,
		Lossy:     out.Lossy,
		Lavish:    out.Lavish,
		Lossless:  out.Lossless,
		Early:     true,
	}, l)
	if err != nil {
		l.Ended(err)
		return
	}
	now := c.lock()
	defer c.unlock(now)
	if !slices.Contains(c.links, l) {
		conn.Close()
		return
	}
	l.conn = conn
	maySkip := !c.config.PlainTCP && !out.Lean && c.pilot.MaySkip(now) // a lean carrier has no bytes to spare
	if skipper, ok := conn.(carrier.Skipper); ok && maySkip {
		skipper.AllowSkipping(l)
	}
	c.pilot.HandleUp(now, l.id)
}

func (l *link) notingSocket(control uplink.Control) uplink.Control {
	return func(network, address string, socket syscall.RawConn) error {
		l.socket.Store(&dialSocket{socket, control != nil && network == "udp4"})
		if control == nil {
			return nil
		}
		return control(network, address, socket)
	}
}

// written follows the first packet into the kernel. A censor counts it only once it has left the machine.
func (l *link) written() {
	socket, deadline := l.socket.Load(), time.Now().Add(longestHold)
	var look func()
	look = func() {
		if socket != nil && uplink.Holds(socket) && time.Now().Before(deadline) {
			time.AfterFunc(holdPoll, look)
		} else {
			l.sent()
		}
	}
	look()
}

func (l *link) sent() {
	l.first.Do(func() {
		now := l.client.lock()
		defer l.client.unlock(now)
		l.client.pilot.HandleSent(now, l.id)
	})
}

func (l *link) answered() {
	l.sent()
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleAnswered(now, l.id)
}

func (l *link) began(ago time.Duration) {
	left := time.Now().Add(-ago)
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleBegan(l.id, now-time.Since(left))
}

func (l *link) repeated() {
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleRepeated(l.id)
}

func (l *link) worked(ago time.Duration) {
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleWorked(now, l.id, now-ago)
}

func (l *link) proxied() {
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleProxied(l.id)
}

// Expendable implements carrier.SkipHandler. A session repairs its own packets, but not its joins.
func (l *link) Expendable(payload []byte) bool {
	kind, _, ok := join.Peek(payload)
	return ok && kind == join.TypeData
}

// SkippingChanged implements carrier.SkipHandler.
func (l *link) SkippingChanged(state carrier.Skipping) {
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleSkipping(now, l.id, state)
	if l.client.pilot.MaySkip(now) {
		return
	}
	for _, other := range l.client.links {
		if skipper, ok := other.conn.(carrier.Skipper); ok {
			skipper.StopSkipping()
		}
	}
}

// Blocked implements carrier.SkipHandler.
func (l *link) Blocked(blocked bool) {
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleBlocked(l.id, blocked)
}

// Received implements carrier.Handler.
func (l *link) Received(msgs []carrier.Message) {
	l.unsealer.Unseal(msgs)
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.uplinks.Heard()
	l.client.pilot.HandleUnsealed(now, l.id, &l.unsealer)
}

// Ended implements carrier.Handler.
func (l *link) Ended(err error) {
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleEnded(now, l.id, err)
}

func (c *Client) closeLinkLocked(id pilot.CarrierID) {
	i := slices.IndexFunc(c.links, func(l *link) bool { return l.id == id })
	l := c.links[i]
	c.links = slices.Delete(c.links, i, i+1)
	if socket := l.socket.Load(); socket != nil && socket.boundUDP {
		c.uplinks.HoldPort(socket, l.source)
	}
	l.cancel()
	if l.conn != nil {
		l.conn.Close()
	}
}
