package relay

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/carrier/endpoint"
	"larchway.example/larchway/internal/carrier/quic"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/trunk"
	"larchway.example/larchway/internal/upgrade"
)

// The frames to a successor, beside package endpoint's.
const (
	kindTrunks    = endpoint.NextKind + iota
	kindEstate    // before that
	kindTestimony // after the carriers: an advice.Testimony
)

type estate struct {
	directory.Estate
	memory
}

// memory is a mover's part of an estate.
type memory struct {
	Moves     history        `json:"moves"`
	WasBurned netip.AddrPort `json:"was_burned"`
}

func (m *mover) bequest() memory { return memory{m.pace.history, m.wasBurned} }

func (m *mover) inherit(old memory) {
	m.pace.resume(time.Now(), old.Moves)
	m.wasBurned, m.pace.At = old.WasBurned, m.cfg.Node.Addr() // which an earlier release does not note
}

// upgradable is a mover as an upgrade.Node.
type upgradable struct{ *mover }

func (m upgradable) Identity() string {
	n := m.cfg.Node
	return fmt.Sprintf("relay %d of network %x on %v", n.ID, n.Authority[:6], n.BindAddr())
}

// Prepare keeps the relay where its successor will expect it.
func (m upgradable) Prepare() {
	m.changing.Lock()
	m.cfg.Process.Leave(m.cfg.Node.Record.Signed) // a full disk may not have it
	m.current.Load().watcher.Lend()
}

func (m upgradable) Abandon() {
	m.current.Load().watcher.Reclaim()
	m.changing.Unlock()
}

func (m upgradable) Yield(to *upgrade.Link) {
	defer m.changing.Unlock()
	r := m.current.Load()
	close(m.yielded)
	m.testimony = r.forwarder.evidence.bequest()
	to.SendJSON(kindEstate, estate{r.watcher.Yield(), m.bequest()})
	to.SendJSON(kindTrunks, r.forwarder.trunks.Yield())
	go r.monitor.Close()
}

func (m upgradable) Follow(head *upgrade.Link) upgrade.Handler {
	h := m.current.Load().public.Follow(head)
	if t := m.testimony; t != nil {
		m.testimony = nil
		go head.SendJSON(kindTestimony, t) // it may be large, and packets wait
	}
	return h
}

func (m upgradable) Close() { m.current.Load().Close() }

func (m upgradable) Lead(older *upgrade.Link) upgrade.Older {
	r := m.current.Load()
	return fromOlder{r.public.Lead(older), r}
}

type fromOlder struct {
	upgrade.Older
	relay *Relay
}

func (h fromOlder) Handle(kind upgrade.Kind, body []byte) error {
	r := h.relay
	switch kind {
	case kindEstate:
		return upgrade.Decode(body, func(e estate) {
			r.watcher.Inherit(e.Estate)
			r.mover.inherit(e.memory)
		})
	case kindTrunks:
		return upgrade.Decode(body, func(channels []trunk.Channel) {
			r.forwarder.trunks.Inherit(channels)
			r.dialExits()
		})
	case kindTestimony:
		return upgrade.Decode(body, r.forwarder.evidence.inherit)
	}
	return h.Older.Handle(kind, body)
}

// dialExits begins to keep trunks. Until then a successor would take them from
// the process that still serves.
func (r *Relay) dialExits() {
	r.exitsMu.Lock()
	defer r.exitsMu.Unlock()
	r.dialling = true
	r.useExitsLocked()
}

// finish runs an older process until its carriers have ended. Once ctx has, it
// asks their clients to move, and gives them the node's DrainTime.
func (r *Relay) finish(ctx context.Context) {
	defer r.Close()
	lastHandshake := time.Now().Add(quic.HandshakeTime)
	for tick := time.Tick(watchEvery); r.public.Holds() || time.Now().Before(lastHandshake); {
		select {
		case <-tick:
		case <-r.closed:
			return
		case <-ctx.Done():
			r.public.StopAccepting()
			// A tls carrier is closed by the client that leaves it.
			for end := time.Now().Add(r.node.DrainTime); r.public.Holds() && time.Now().Before(end); {
				r.forwarder.drain(time.Until(end))
			}
			return
		}
	}
}
