package routes

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// checkEvery is for what the kernel does not announce, and for a mend that failed.
	checkEvery = 5 * time.Second
	// checkPause keeps a storm of changes from taking a whole processor.
	checkPause = 50 * time.Millisecond
)

// A Guard keeps the kill switch and the device's routes in place, whatever other
// programs do to them.
type Guard struct {
	mtu  int
	lans LANs
	log  *log.Logger

	routes    summaryCache
	held      *heldTable // nil if the kernel has no such thing
	filterWas string
	resolved  resolvedSteering
	refusals  refusals
	former    formerSubnets
	advised   []string // the layout's advice, as last logged
	// announced counts the kernel's notices of links, addresses and rules, and planned those that latest has taken in.
	announced, planned atomic.Uint64
	latest             atomic.Pointer[layout]

	changed chan struct{}
	checked chan struct{}
	stop    context.CancelFunc
	closers []func() error
	running sync.WaitGroup
}

// start sets everything up, and then watches it. Close must follow even an error.
func (g *Guard) start(fd int) error {
	ctx, stop := context.WithCancel(context.Background())
	g.stop, g.changed, g.former = stop, make(chan struct{}, 1), formerSubnets{}
	g.checked = make(chan struct{}, 1)
	if err := errors.Join(
		g.listen(unix.NETLINK_NETFILTER, unix.NFNLGRP_NFTABLES),
		g.listen(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF,
			unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_RULE),
	); err != nil {
		return explain("watching the kill switch", err)
	}
	l, err := survey(g.lans, summarize)
	if err != nil {
		return err
	}
	wasRouted := l.routes.keepsIn()
	l.rivals = g.resolved.currentRivals()
	if err := g.block(l); err != nil {
		return err
	}
	g.report(l.forgetForwarded(wasRouted))
	g.report(eachFamily(family.abortStranded))
	g.report(g.hold(l))
	g.report(eachFamily(func(f family) error { return f.forgetFlows(isLookUp) }))
	if err := g.steer(l); err != nil {
		return err
	}
	g.report(prodStranded(fd))
	emptyForwarders()
	g.advise(l)
	g.running.Go(func() { g.followRoutes(ctx) })
	g.running.Go(func() { g.watch(ctx) })
	return nil
}

func (g *Guard) report(err error) {
	if err != nil {
		g.log.Print(err)
	}
}

// advise logs each piece of advice once, for as long as it holds.
func (g *Guard) advise(l layout) {
	if leak := l.stackedLeak(); leak != "" {
		l.advice = append(slices.Clone(l.advice), leak)
	}
	for _, advice := range l.advice {
		if !slices.Contains(g.advised, advice) {
			g.log.Print(advice)
		}
	}
	g.advised = l.advice
}

// listen turns the kernel's announcements into signals on g.changed.
func (g *Guard) listen(protocol int, groups ...uint32) error {
	socket, err := netlink.Dial(protocol, nil)
	if err != nil {
		return err
	}
	g.closers = append(g.closers, socket.Close)
	for _, group := range groups {
		if err := socket.JoinGroup(group); err != nil {
			return err
		}
	}
	g.running.Go(func() {
		for {
			messages, err := socket.Receive()
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			if protocol == unix.NETLINK_ROUTE {
				g.announced.Add(1)
				g.routes.forgetIf(func(s *summary) bool { return err != nil || slices.ContainsFunc(messages, s.losesRoutesBy) })
			}
			g.signal()
		}
	})
	return nil
}

// losesRoutesBy reports whether an interface in s has gone down or lost an address. The
// kernel then removes routes of IPv4 without announcing them.
func (s *summary) losesRoutesBy(m netlink.Message) bool {
	const index, flags = 4, 8 // places in ifinfomsg; ifaddrmsg has the first too
	kind := m.Header.Type
	down := kind == unix.RTM_NEWLINK && binary.NativeEndian.Uint32(m.Data[flags:])&unix.IFF_UP == 0
	return (down || kind == unix.RTM_DELLINK || kind == unix.RTM_DELADDR) && s.usesLink(int(binary.NativeEndian.Uint32(m.Data[index:])))
}

func (g *Guard) followRoutes(ctx context.Context) {
	for pause := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		pause = checkPause
		if err := g.routes.follow(ctx, g.signal); err != nil {
			g.log.Printf("watching the routes: %v", err)
			pause = checkEvery
		}
	}
}

func (g *Guard) signal() { notify(g.changed) }

// Checked has a value whenever the machine's interfaces may have changed.
func (g *Guard) Checked() <-chan struct{} { return g.checked }

func notify(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// hold makes the table that only a running client has.
func (g *Guard) hold(l layout) error {
	relay, err := listenForLookUps()
	if err != nil {
		return err
	}
	g.held, err = holdTable(l, relay.port, inputChain(relay.port), relay.chain(), noNATChain(), hopLimitChain())
	if err != nil {
		return errors.Join(err, relay.close())
	}
	g.closers = append(g.closers, relay.close)
	g.running.Go(relay.serve)
	return nil
}

func (g *Guard) block(l layout) (err error) {
	l.near = g.former.with(l.near)
	g.latest.Store(&l)
	g.filterWas, err = block(l, g.filterWas)
	if g.held != nil {
		err = errors.Join(err, g.held.mend(l))
	}
	return err
}

func (g *Guard) steer(l layout) error {
	if err := steer(l.routes, g.mtu); err != nil {
		return fmt.Errorf("routing through %s: %w", Device, err)
	}
	return g.resolved.steer()
}

// watch mends after each change. A mend changes only what is wrong, so it comes to rest.
func (g *Guard) watch(ctx context.Context) {
	tick := time.NewTicker(checkEvery)
	defer tick.Stop()
	for last, warned := "", ""; ; time.Sleep(checkPause) {
		select {
		case <-ctx.Done():
			return
		case <-g.changed:
		case <-tick.C:
		}
		notify(g.checked)
		announced := g.announced.Load()
		l, err := survey(g.lans, g.routes.get)
		if err == nil {
			l.rivals = g.resolved.currentRivals()
			err = errors.Join(g.block(l), g.steer(l))
			g.planned.Store(announced)
			g.advise(l)
		}
		if err == nil {
			last = ""
		} else if err.Error() != last {
			last = err.Error()
			g.log.Printf("another program changed the network, and mending that failed: %v", err)
		}
		if warning := g.Warning(); warning != "" && warning != warned {
			warned = warning
			g.log.Print(warning)
		}
	}
}

// Close stops watching, and leaves the kill switch on. Call it before closing the device.
func (g *Guard) Close() (err error) {
	g.stop()
	for _, closer := range g.closers {
		err = errors.Join(err, closer())
	}
	g.running.Wait()
	if g.held != nil {
		// The lasting table may have gone this moment, and the note in it.
		l, failed := survey(g.lans, summarize)
		if failed == nil {
			failed = g.block(l)
		}
		err = errors.Join(err, failed, g.held.close())
	}
	return err
}
