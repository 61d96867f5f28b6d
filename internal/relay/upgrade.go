package relay

import (
	"context"
	"fmt"
	"time"

	"larchway.example/larchway/internal/carrier/endpoint"
	"larchway.example/larchway/internal/carrier/quic"
	"larchway.example/larchway/internal/trunk"
	"larchway.example/larchway/internal/upgrade"
)

// kindTrunks is the first frame to a successor. The rest are package endpoint's.
const kindTrunks = endpoint.NextKind

// upgradable is a mover as an upgrade.Node.
type upgradable struct{ *mover }

func (m upgradable) Identity() string {
	n := m.cfg.Node
	return fmt.Sprintf("relay %d of network %x on %v", n.ID, n.Authority[:6], n.BindAddr())
}

// Prepare keeps the relay where its successor will expect it.
func (m upgradable) Prepare() { m.changing.Lock() }

func (m upgradable) Abandon() { m.changing.Unlock() }

func (m upgradable) Yield(to *upgrade.Link) {
	defer m.changing.Unlock()
	r := m.current.Load()
	close(m.yielded)
	r.watcher.Close()
	to.SendJSON(kindTrunks, r.forwarder.trunks.Yield())
	go r.monitor.Close()
}

func (m upgradable) Follow(head *upgrade.Link) upgrade.Handler {
	return m.current.Load().public.Follow(head)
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
	if kind != kindTrunks {
		return h.Older.Handle(kind, body)
	}
	return upgrade.Decode(body, func(channels []trunk.Channel) {
		h.relay.forwarder.trunks.Inherit(channels)
		h.relay.dialExits()
	})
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
