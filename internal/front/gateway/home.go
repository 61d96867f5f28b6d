package gateway

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
)

const (
	// These say how long each kind of knowledge is trusted.
	networksLast, namesLast, routersLast = time.Second, time.Minute, 5 * time.Minute

	lookUpWait = 2 * time.Second
	// siteBits is the IPv6 prefix that a provider usually gives one home.
	siteBits = 56
)

// A home is what the gateway knows of the networks around its machine. It learns nothing until a device's traffic is to go direct.
type home struct {
	networks cached[networks]
	named    cached[[]netip.Prefix] // where the endpoints lead
	routers  cached[int]            // how many of the first routers on the way out may be the home's own

	mu        sync.Mutex
	endpoints []string
}

type networks struct {
	known   bool
	subnets []netip.Prefix // of the machine's addresses
	nearby  []netip.Prefix // the sites of those addresses, and whatever has a route other than the default one
}

func newHome() *home {
	h := new(home)
	h.networks = cached[networks]{lasts: networksLast, read: readNetworks}
	h.named = cached[[]netip.Prefix]{lasts: namesLast, read: h.lookUpEndpoints}
	h.routers = cached[int]{lasts: routersLast, read: func(before int) int { return countRouters(before, h.networks.get().subnets) }}
	return h
}

// mayHave reports whether a global address may be on the home's networks, for all that can be told without a probe.
func (h *home) mayHave(addr netip.Addr) bool {
	n := h.networks.get()
	return !n.known || dest.Covers(n.nearby, addr) || dest.MayWrapLocal(addr) || dest.Covers(h.named.get(), addr)
}

// setEndpoints takes each HOST:PORT at which devices reach the gateway. Behind a NAT, those are its router's.
func (h *home) setEndpoints(endpoints []string) {
	h.mu.Lock()
	changed := !slices.Equal(endpoints, h.endpoints)
	h.endpoints = endpoints
	h.mu.Unlock()
	if changed {
		h.named.expire()
	}
}

// lookUpEndpoints keeps the earlier answers too if a look-up fails.
func (h *home) lookUpEndpoints(before []netip.Prefix) (sites []netip.Prefix) {
	h.mu.Lock()
	endpoints := h.endpoints
	h.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), lookUpWait)
	defer cancel()
	for _, text := range endpoints {
		endpoint, err := dest.Parse(text)
		if err != nil { // no device has been added yet
			continue
		}
		addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", endpoint.Host())
		if err != nil {
			sites = append(sites, before...)
		}
		for _, addr := range addrs {
			sites = append(sites, siteOf(addr.Unmap()))
		}
	}
	slices.SortFunc(sites, netip.Prefix.Compare)
	return slices.Compact(sites)
}

func siteOf(addr netip.Addr) netip.Prefix {
	return netip.PrefixFrom(addr, min(addr.BitLen(), siteBits)).Masked()
}

func readNetworks(networks) networks {
	addrs, addrsErr := net.InterfaceAddrs()
	routed, routesErr := specificRoutes()
	n := networks{known: errors.Join(addrsErr, routesErr) == nil, nearby: routed}
	for _, addr := range addrs {
		if subnet, err := netip.ParsePrefix(addr.String()); err == nil {
			n.subnets, n.nearby = append(n.subnets, subnet), append(n.nearby, siteOf(subnet.Addr()))
		}
	}
	return n
}

// A cached value is read again when it is needed and has grown old.
type cached[T any] struct {
	lasts time.Duration
	read  func(before T) T

	mu     sync.Mutex
	value  T
	readAt time.Time
}

func (c *cached[T]) get() T {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) >= c.lasts {
		c.value, c.readAt = c.read(c.value), time.Now()
	}
	return c.value
}

func (c *cached[T]) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readAt = time.Time{}
}
