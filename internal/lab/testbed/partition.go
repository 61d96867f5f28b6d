package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox/delay"
	"larchway.example/larchway/internal/lab/middlebox/tunbox"
)

// Faults between servers are routing rules in the router, for IPv4. They need
// no firewall or queueing module in the kernel.
const (
	cutRule    = "priority 10 from %s to %s blackhole"
	detourRule = "priority 20 iif %s to %s table 100"
)

type path struct{ from, to *Host }

// Cut silently drops what one server sends to others, but not what it receives.
func (n *Network) Cut(from *Host, to ...*Host) error {
	var paths []path
	for _, h := range to {
		paths = append(paths, path{from, h})
	}
	return n.cutAll(paths)
}

// Partition cuts one server off from others, both ways.
func (n *Network) Partition(h *Host, others ...*Host) error {
	var paths []path
	for _, other := range others {
		paths = append(paths, path{h, other}, path{other, h})
	}
	return n.cutAll(paths)
}

// cutAll runs one command for all the paths. On a busy machine, one for each would spread the fault over seconds.
func (n *Network) cutAll(paths []path) error {
	r, err := n.router()
	if err != nil {
		return err
	}
	var script strings.Builder
	for _, p := range paths {
		if p.from != p.to && !r.cut[p] {
			r.cut[p] = true
			n.History.Add(p.record(false))
			fmt.Fprintf(&script, "rule add "+cutRule+"\n", p.from.Addr, p.to.Addr)
		}
	}
	return r.ns.IP("%s", &script)
}

// Heal undoes every Cut and Partition.
func (n *Network) Heal() error {
	r, err := n.router()
	if err != nil {
		return err
	}
	for p := range r.cut {
		if err := r.ns.IP("rule del "+cutRule, p.from.Addr, p.to.Addr); err != nil {
			return err
		}
		delete(r.cut, p)
		n.History.Add(p.record(true))
	}
	return nil
}

func (p path) record(over bool) history.Record {
	f := &history.Fault{Kind: history.Partition, Target: p.from.Name + ">" + p.to.Name, Over: over}
	for _, n := range []*Node{p.from.node, p.to.node} {
		switch {
		case n == nil:
			f.Exits, f.Relay, f.Outward = nil, "", false
			return history.Record{Fault: f}
		case n.Role == "exit":
			f.Exits = append(f.Exits, n.ID)
		default:
			f.Relay, f.Outward = n.Addr.String(), n == p.to.node
		}
	}
	return history.Record{Fault: f}
}

// Delay sets the round trip between two servers.
func (n *Network) Delay(a, b *Host, rtt time.Duration) error {
	r, err := n.router()
	if err != nil {
		return err
	}
	if r.detour == nil {
		r.detour, err = newDetour(r)
		if err != nil {
			return err
		}
		if err := r.ns.IP("route add default dev detour table 100"); err != nil {
			return err
		}
	}
	for _, p := range []path{{a, b}, {b, a}} {
		if _, known := r.detour.delays.Swap([2]netip.Addr{p.from.Addr, p.to.Addr}, rtt/2); !known {
			err = errors.Join(err, r.ns.IP("rule add "+detourRule, p.from.link(), p.to.Addr))
		}
	}
	return err
}

// Spread puts the origin that round trip from every exit, and the relays at even steps up to theirs.
func (b *Bed) Spread(relays, origin time.Duration) (err error) {
	if relays < 0 || origin < 0 {
		return errors.New("a round trip cannot be negative")
	}
	for _, exit := range b.Exits {
		if origin > 0 {
			err = cmp.Or(err, b.Delay(exit.Host, b.OriginHost, origin))
		}
		for i, relay := range b.Relays {
			if relays > 0 {
				err = cmp.Or(err, b.Delay(exit.Host, relay.Host, relays*time.Duration(i+1)/time.Duration(len(b.Relays))))
			}
		}
	}
	return err
}

// A detour is a device that hands every packet back to the router, later.
type detour struct {
	device tunbox.Device
	delays sync.Map // source and destination to a duration
	reader sync.WaitGroup
}

func newDetour(r *router) (*detour, error) {
	device, err := openDevice(r.ns, "detour")
	if err != nil {
		return nil, err
	}
	line, err := delay.NewLine(func(p []byte, to tunbox.Device) { _, _ = to.Write(p) })
	if err != nil {
		device.Close()
		return nil, err
	}
	d := &detour{device: device}
	d.reader.Go(func() {
		defer line.Close()
		p := make([]byte, 1<<16)
		for n, err := device.Read(p); err == nil; n, err = device.Read(p) {
			if wait, ok := d.delays.Load([2]netip.Addr{netip.AddrFrom4([4]byte(p[12:])), netip.AddrFrom4([4]byte(p[16:]))}); ok {
				line.Add(time.Now().Add(wait.(time.Duration)), p[:n], device)
			}
		}
	})
	return d, nil
}

func (d *detour) close() {
	d.device.Close()
	d.reader.Wait()
}
