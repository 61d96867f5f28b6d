package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/standby"
)

// A kernel resets the link of a process that dies with a heartbeat unread, and a firewall
// resets links too. So each exit also keeps a vigil: a second connection to each other,
// on which nothing is sent after the greetings. It outlasts a pause, and ends with a FIN
// when that process does, which no firewall imitates.

// vigilRetry is the wait before a vigil is made again.
const vigilRetry = time.Second

// A vigil is kept over one process of an exit.
type vigil struct {
	boot uint64
	stop context.CancelFunc
	died atomic.Bool
}

// watchLocked has a vigil kept over the process at a new link's far end.
func (m *Mesh) watchLocked(peer standby.Peer) {
	if old := m.vigils[peer.ID]; old != nil && old.boot == peer.Boot {
		return
	} else if old != nil {
		old.stop()
	}
	ctx, stop := context.WithCancel(m.ctx)
	v := &vigil{boot: peer.Boot, stop: stop}
	m.vigils[peer.ID] = v
	m.wg.Go(func() {
		for wait := time.Duration(0); ctxtime.Sleep(ctx, wait) && !m.yielded.Load(); wait = vigilRetry {
			if _, linked := m.Neighbour(peer.ID); !linked {
				continue
			}
			v.died.Store(false)
			v.died.Store(m.keepVigil(ctx, peer))
		}
	})
}

// sawDeath reports whether the process of an exit that was last linked has ended its vigil.
func (m *Mesh) sawDeath(exit uint16) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.vigils[exit] != nil && m.vigils[exit].died.Load()
}

// WatchedBy reports whether that exit keeps a vigil over this process, and so would see it die.
func (m *Mesh) WatchedBy(exit uint16) bool {
	_, held := m.held.Load(exit)
	return held
}

// keepVigil makes the connection, and reports whether the other process ended it.
func (m *Mesh) keepVigil(ctx context.Context, peer standby.Peer) (ended bool) {
	addr, known := m.addrOf(peer.ID)
	if !known {
		return false
	}
	conn, err := directory.Dialer(m.cfg.Addr.Addr(), addr.Addr(), setupTimeout).DialContext(ctx, "tcp", addr.String())
	if err != nil {
		return false
	}
	l, err := m.hear(ctx, tls.Client(newWaitingConn(conn), m.cfg.Identity.ClientTLS(peer.ID)), appendFrame(nil, frameVigil, m.greeting().append))
	if err != nil {
		return false
	}
	defer l.close()
	defer context.AfterFunc(ctx, l.close)()
	if kind, _, err := readFrame(l.in, nil); err != nil || kind != frameVigil || l.peer.Boot != peer.Boot {
		return false
	}
	_, err = l.in.ReadByte()
	return errors.Is(err, io.EOF)
}

func (m *Mesh) addrOf(exit uint16) (netip.AddrPort, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for addr, d := range m.dialled {
		if d.exit == exit {
			return addr, true
		}
	}
	return netip.AddrPort{}, false
}

// holdVigil keeps another exit's latest open. Only the end of a Mesh with no successor closes one with a FIN.
func (m *Mesh) holdVigil(l *link) {
	defer context.AfterFunc(m.ctx, l.close)()
	if _, err := l.conn.Write(appendFrame(nil, frameVigil, func(dst []byte) []byte { return dst })); err == nil {
		if old, replaced := m.held.Swap(l.peer.ID, l); replaced {
			old.(*link).abort()
		}
		m.disownIfYielded(l)
		_, _ = l.in.ReadByte() // until it ends
	}
	l.abort()
	m.held.CompareAndDelete(l.peer.ID, l)
}
