// Package tunbox attaches a middlebox to TUN devices, where it drops, delays and
// resets real IP packets, TCP's included. It carries TCP and UDP over IPv4 and
// IPv6, and drops ICMP, fragments and all else without counting them.
package tunbox

import (
	"net/netip"
	"os"
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/delay"
)

// A Device reads and writes one IP packet a call.
type Device = *os.File

// A write to a device does the kernel's work of delivery, so one line falls
// behind with a few hundred busy subscribers.
const shards = 2

// An Attachment forwards packets between the devices of any number of
// subscribers and one device that leads to the relays.
type Attachment struct {
	box     *middlebox.Box
	far     Device
	grain   time.Duration
	began   time.Time                       // grains count from it
	lines   [2 * shards]*delay.Line[Device] // by the subscriber's shard, then Dir
	readers [2]*watcher                     // by Dir
	streams streams

	mu      sync.RWMutex
	devices []Device
	stamps  map[Device]*Stamps
	behind  map[netip.Addr]Device // where each subscriber was last heard
}

// Attach starts forwarding to far, and owns it if it succeeds. With a grain,
// packets leave in batches, each up to that much late, for fewer wake-ups.
func Attach(box *middlebox.Box, far Device, grain time.Duration) (*Attachment, error) {
	a := &Attachment{box: box, far: far, grain: grain, began: time.Now(), stamps: map[Device]*Stamps{}, behind: make(map[netip.Addr]Device)}
	a.streams = streams{tracks: box.Tracks, watched: box.Watched, flows: map[middlebox.FlowKey]*connection{}}
	if err := a.start(); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Attachment) start() (err error) {
	for i := range a.lines {
		// A write fails only when the device is down, which is one more loss.
		a.lines[i], err = delay.NewLine(func(p []byte, to Device) { _, _ = to.Write(p) })
		if err != nil {
			return err
		}
	}
	for dir := range a.readers {
		a.readers[dir], err = newWatcher(func(b []byte, from Device) {
			if p, ok := parse(b); ok {
				a.forward(&p, middlebox.Dir(dir), from)
			}
		})
		if err != nil {
			return err
		}
	}
	return a.serve(a.far, middlebox.Down)
}

// Add takes over a device behind which there are subscribers, one for each
// source address. It owns the device if it succeeds, and its stamps in any case.
func (a *Attachment) Add(near Device, stamps *Stamps) error {
	a.mu.Lock()
	a.stamps[near] = stamps
	a.mu.Unlock()
	return a.serve(near, middlebox.Up)
}

// arrival returns when a packet that may open a flow left its subscriber, and zero for any other.
func (a *Attachment) arrival(p *packet, from Device) (at time.Time) {
	if !p.mayOpen() {
		return at
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	if stamps := a.stamps[from]; stamps != nil {
		at = stamps.of(p.ip)
	}
	return at
}

func (a *Attachment) serve(d Device, dir middlebox.Dir) error {
	if err := a.readers[dir].add(d); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.devices = append(a.devices, d)
	return nil
}

// Close closes every device.
func (a *Attachment) Close() {
	for _, w := range a.readers {
		if w != nil {
			w.close()
		}
	}
	for _, line := range a.lines {
		if line != nil {
			line.Close()
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, d := range a.devices {
		d.Close()
	}
	var closing sync.WaitGroup // each waits for the kernel
	for _, stamps := range a.stamps {
		closing.Go(func() { stamps.Close() })
	}
	closing.Wait()
	clear(a.stamps)
}

func (a *Attachment) forward(p *packet, dir middlebox.Dir, from Device) {
	key, to := middlebox.FlowKey{Proto: p.proto, Client: p.source(), Relay: p.destination()}, a.far
	if dir == middlebox.Up {
		a.learn(key.Client.Addr(), from)
	} else {
		inside, ok := a.box.Inside(p.destination().Addr())
		if to = a.lookUp(inside); !ok || to == nil {
			return
		}
		p.translate(p.dst, inside)
		key.Client, key.Relay = p.destination(), p.source()
	}
	v := a.box.Handle(middlebox.Packet{
		Flow: key, Dir: dir, Size: len(p.ip), Payload: p.payload, Data: p.ip[len(p.ip)-p.payload:], Seq: p.seq, Arrived: a.arrival(p, from),
		SYN: p.flags&(flagSYN|flagACK) == flagSYN, FIN: p.flags&flagFIN != 0, RST: p.flags&flagRST != 0,
	})
	switch v.Action {
	case middlebox.Deliver:
		if dir == middlebox.Up {
			p.translate(p.src, v.Source)
		}
		if a.grain > 0 {
			v.At = v.At.Add(a.grain - v.At.Sub(a.began)%a.grain)
		}
		shard := int(key.Client.Addr().As16()[15]) % shards
		line := a.lines[2*shard+int(dir)]
		followed := v.TCP.Reassemble || v.TCP.Check == middlebox.Strict || v.TCP.Check == middlebox.Watch
		if p.proto != middlebox.TCP || !followed {
			line.Add(v.At, p.ip, to)
			return
		}
		for _, s := range a.streams.pass(p, key, dir, v.At, v.TCP) {
			line.Add(s.at, s.ip, to)
		}
	case middlebox.Reset:
		// An end that finds the number inexact challenges it, which earns an exact one.
		onward, back := p.resets()
		_, _ = to.Write(onward)
		_, _ = from.Write(back)
	}
}

func (a *Attachment) learn(subscriber netip.Addr, d Device) {
	if a.lookUp(subscriber) != d {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.behind[subscriber] = d
	}
}

func (a *Attachment) lookUp(subscriber netip.Addr) Device {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.behind[subscriber]
}
