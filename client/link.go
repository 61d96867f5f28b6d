package client

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/pump"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/endpoint"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/sys/uplink"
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

	unsealer pilot.Unsealer // the carrier's reader's own
}

func (c *Client) startDialLocked(out pilot.Output) {
	// The time-out starts here, because the gate has already dated the dial by it.
	ctx, cancel := context.WithTimeout(context.Background(), carrier.DialTimeout)
	l := &link{client: c, id: out.Carrier, cancel: cancel, pump: pump.New[lane](pumpQueue)}
	c.links = append(c.links, l)
	uplinks := c.uplinks
	c.busy.Go(func() {
		defer cancel()
		defer l.sent() // if no packet has left by then, none will
		switch out.Kind {
		case pilot.FindPrefix:
			l.findPrefix(ctx, &uplinks)
		case pilot.Mirror:
			l.fetchMirror(ctx, &uplinks, out)
		default:
			l.dial(ctx, &uplinks, out)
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
	l.sent() // the resolver does not say when
	prefix, err := uplinks.LookUpPrefix(ctx)
	now := l.client.lock()
	defer l.client.unlock(now)
	if l.client.uplinks.Prefix = prefix; err == nil && !prefix.IsValid() {
		l.client.uplinks.NoPrefix = time.Now()
	}
	l.client.pilot.HandleErrand(now, l.id, err == nil)
}

func (l *link) dial(ctx context.Context, uplinks *uplink.Finder, out pilot.Output) {
	c, target := l.client, *out.Target
	if via := out.Route.Via; via.IsValid() {
		target.ServerName, target.Addr = login.ServerName(target), netip.AddrPortFrom(via, target.Addr.Port())
	}
	if uplinks.Unreachable(target.Addr.Addr()) {
		l.Ended(pilot.ErrNoRoute)
	}
	if !l.start(ctx) {
		return
	}

	conn, err := endpoint.Dial(ctx, target, carrier.Options{
		Control:   uplinks.ControlFor(out.Route),
		LocalAddr: c.config.LocalAddr,
		Sent:      l.sent,
		Answered:  l.answered,
		Began:     l.began,
		Worked:    l.worked,
		Siblings:  &c.siblings,
		Lean:      out.Lean,
		Patient:   out.Patient,
		Longer:    out.Longer,
		Lossy:     out.Lossy,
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
	c.pilot.HandleUp(now, l.id)
}

func (l *link) sent() {
	l.first.Do(func() {
		now := l.client.lock()
		defer l.client.unlock(now)
		l.client.pilot.HandleSent(now, l.id)
	})
}

func (l *link) answered() {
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

func (l *link) worked(ago time.Duration) {
	now := l.client.lock()
	defer l.client.unlock(now)
	l.client.pilot.HandleWorked(now, l.id, now-ago)
}

// Received implements carrier.Handler.
func (l *link) Received(msgs []carrier.Message) {
	l.unsealer.Unseal(msgs)
	now := l.client.lock()
	defer l.client.unlock(now)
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
	l.cancel()
	if l.conn != nil {
		l.conn.Close()
	}
}
