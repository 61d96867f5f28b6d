package trunk

import (
	"encoding/binary"

	"larchway.example/larchway/internal/carrier"
)

// Beside packets, the two ends tell each other short notices, which mean nothing
// to the trunk and may be lost like anything else on it.

// Notify sends a notice of at most MaxPacket bytes to the relay of a route.
func (l *Listener) Notify(to Route, notice []byte) {
	if c := (*l.current.Load())[to.Relay]; c != nil && !c.unfit.Load() {
		c.signal(kindNotice, to.Carrier, notice...)
	}
}

// Notify sends a notice of at most MaxPacket bytes to every exit.
func (d *Dialer) Notify(notice []byte) {
	out := newOutbox(d.cfg.Loop)
	for _, l := range *d.links.Load() {
		if c := l.channel(); c != nil {
			out.add(c, record{kind: kindNotice, body: notice})
		}
	}
	out.send()
}

// Relabel tells an exit that a carrier's label has changed.
func (d *Dialer) Relabel(exit uint16, id carrier.ID, label uint32) {
	if c := (*d.links.Load())[exit].channel(); c != nil {
		c.signal(kindRelabel, uint32(id), binary.BigEndian.AppendUint32(nil, label)...)
	}
}
