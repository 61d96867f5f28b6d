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
	kindTrunks   = endpoint.NextKind + iota
	kindState    // before that
	kindTally    // after the carriers: an advice.TallySnapshot
	kindEntrance // either way: one of package endpoint's, labelled with a cell's address
	kindCells    // before the carriers: a cellHandover
)

type handoverState struct {
	directory.HandoverState
	memory
}

// memory is a mover's part of a handoverState.
type memory struct {
	Moves     history        `json:"moves"`
	WasBurned netip.AddrPort `json:"was_burned"`
}

func (m *mover) snapshot() memory { return memory{m.pace.history, m.wasBurned} }

func (m *mover) inherit(old memory) {
	m.pace.resume(time.Now(), old.Moves)
	m.wasBurned = old.WasBurned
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
	m.current.Load().cells.changing.Lock()
	m.cfg.Process.Leave(m.cfg.Node.Record.Signed) // a full disk may not have it
	m.current.Load().watcher.Lend()
}

func (m upgradable) Abandon() {
	m.current.Load().watcher.Reclaim()
	m.current.Load().cells.changing.Unlock()
	m.changing.Unlock()
}

func (m upgradable) Yield(to *upgrade.Link) {
	defer m.changing.Unlock()
	r := m.current.Load()
	close(m.yielded)
	m.yieldedTally = r.forwarder.evidence.snapshot()
	to.SendJSON(kindState, handoverState{r.watcher.Yield(), m.snapshot()})
	r.zone.Close() // the successor opens the port for itself
	to.SendJSON(kindTrunks, r.forwarder.trunks.Yield())
	go r.monitor.Close()
	to.SendJSON(kindCells, r.cells.yield())
}

func (m upgradable) Follow(head *upgrade.Link) upgrade.Handler {
	r := m.current.Load()
	h := r.cells.follow(head, r.public.Follow(head))
	if t := m.yieldedTally; t != nil {
		m.yieldedTally = nil
		go head.SendJSON(kindTally, t) // it may be large, and packets wait
	}
	return h
}

func (m upgradable) Close() { m.current.Load().Close() }

func (m upgradable) Lead(older *upgrade.Link) upgrade.Older {
	r := m.current.Load()
	return fromOlder{r.cells.lead(older, r.public.Lead(older)), r}
}

type fromOlder struct {
	upgrade.Older
	relay *Relay
}

func (h fromOlder) Handle(kind upgrade.Kind, body []byte) error {
	r := h.relay
	switch kind {
	case kindState:
		return upgrade.Decode(body, func(e handoverState) {
			r.watcher.Inherit(e.HandoverState)
			r.mover.inherit(e.memory)
		})
	case kindTrunks:
		return upgrade.Decode(body, func(channels []trunk.Channel) {
			r.forwarder.trunks.Inherit(channels)
			r.dialExits()
		})
	case kindTally:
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
	for tick := time.Tick(watchEvery); r.holds() || time.Now().Before(lastHandshake); {
		select {
		case <-tick:
		case <-r.closed:
			return
		case <-ctx.Done():
			r.stopAccepting()
			// A tls carrier is closed by the client that leaves it.
			for end := time.Now().Add(r.drainTime()); r.holds() && time.Now().Before(end); {
				r.forwarder.drain(time.Until(end))
			}
			return
		}
	}
}
