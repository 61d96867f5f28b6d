package routes

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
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
	mtu int
	log *log.Logger

	held      *heldTable // nil if the kernel has no such thing
	filterWas string
	resolved  resolvedSteering

	changed chan struct{}
	stop    context.CancelFunc
	closers []func() error
	running sync.WaitGroup
}

// start sets everything up, and then watches it. Close must follow even an error.
func (g *Guard) start() error {
	ctx, stop := context.WithCancel(context.Background())
	g.stop, g.changed = stop, make(chan struct{}, 1)
	if err := errors.Join(
		g.listen(unix.NETLINK_NETFILTER, unix.NFNLGRP_NFTABLES),
		g.listen(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF,
			unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE,
			unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE),
	); err != nil {
		return explain("watching the kill switch", err)
	}
	if err := g.block(); err != nil {
		return err
	}
	g.report(eachFamily(family.abortStranded))
	g.report(g.hold())
	if err := g.steer(); err != nil {
		return err
	}
	g.running.Go(func() { g.watch(ctx) })
	return nil
}

func (g *Guard) report(err error) {
	if err != nil {
		g.log.Print(err)
	}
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
			if _, err := socket.Receive(); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			select {
			case g.changed <- struct{}{}:
			default:
			}
		}
	})
	return nil
}

// hold makes the table that only a running client has.
func (g *Guard) hold() error {
	relay, err := listenForLookUps()
	if err != nil {
		return err
	}
	if g.held, err = holdTable(append(markingChains(), inputChain(relay.port), relay.chain())...); err != nil {
		return errors.Join(err, relay.close())
	}
	g.closers = append(g.closers, relay.close)
	g.running.Go(relay.serve)
	return nil
}

func (g *Guard) block() (err error) {
	g.filterWas, err = block(g.filterWas)
	if g.held != nil {
		err = errors.Join(err, g.held.mend())
	}
	return err
}

func (g *Guard) steer() error {
	if err := steer(g.mtu); err != nil {
		return fmt.Errorf("routing through %s: %w", Device, err)
	}
	return g.resolved.steer()
}

// watch mends after each change. A mend changes only what is wrong, so it comes to rest.
func (g *Guard) watch(ctx context.Context) {
	tick := time.NewTicker(checkEvery)
	defer tick.Stop()
	for last := ""; ; time.Sleep(checkPause) {
		select {
		case <-ctx.Done():
			return
		case <-g.changed:
		case <-tick.C:
		}
		if err := errors.Join(g.block(), g.steer()); err == nil {
			last = ""
		} else if err.Error() != last {
			last = err.Error()
			g.log.Printf("another program changed the network, and mending that failed: %v", err)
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
		err = errors.Join(err, g.block(), g.held.close())
	}
	return err
}
