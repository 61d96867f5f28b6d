package names

import (
	"container/list"
	"time"

	"larchway.example/larchway/internal/base/dest"
)

// socketLasts is how long a silent socket keeps its port.
const socketLasts = 2 * time.Minute

func (t *standIns) noteDatagram(to dest.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.byName[to.Name]; e != nil {
		s := e.Value.(*standIn)
		s.anyDatagram = time.Now()
		if to.Port >= wellKnownPorts {
			s.datagram = s.anyDatagram
		}
	}
}

// leastNeededLocked returns the stand-in that was used longest ago, but passes over some whose sockets may still be open.
func (t *standIns) leastNeededLocked() *list.Element {
	for range keptPeers {
		if time.Since(t.used.Front().Value.(*standIn).anyDatagram) >= socketLasts {
			break
		}
		t.used.MoveToBack(t.used.Front())
	}
	return t.used.Front()
}

func (t *standIns) lastDatagram(name string) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.byName[name]; e != nil {
		return e.Value.(*standIn).datagram
	}
	return time.Time{}
}

// prefersAddress reports whether a tunnelled name should have its real address. An exit keeps a name
// and an address on different ports, so one keeps its stand-in while a socket may be using that.
//
// Guests could guess a stand-in, and they keep one through the machine's reboot. Their
// queries look like the machine's own if a forwarder passes them on, so all are treated alike.
func (r *Resolver) prefersAddress(name string) bool {
	if last := r.standIns.lastDatagram(name); !last.IsZero() {
		return time.Since(last) >= socketLasts
	}
	return r.RealAddresses || r.hasGuests() || callServer.MatchString(name)
}
