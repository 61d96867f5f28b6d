package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/sys/sockerr"
)

// SetExits names the network's exits, so that those with lower ids are dialled
// and the others watched.
func (m *Mesh) SetExits(exits []*fleet.Exit) {
	wanted, zones := map[netip.AddrPort]uint16{}, map[uint16]string{}
	for _, e := range exits {
		zones[e.ID] = e.Zone
		if e.ID != m.cfg.Self.ID {
			wanted[e.Addr] = e.ID
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !maps.Equal(m.zones, zones) {
		m.zones = zones
		m.updateLocked(func(map[uint16]*link) {})
	}
	for addr, d := range m.dialled {
		if wanted[addr] != d.exit {
			d.stop()
			delete(m.dialled, addr)
		}
	}
	for addr, exit := range wanted {
		if _, ok := m.dialled[addr]; !ok && m.ctx.Err() == nil && !m.yielded.Load() {
			ctx, stop := context.WithCancel(m.ctx)
			m.dialled[addr] = dialler{exit, stop}
			m.wg.Go(func() { m.dial(ctx, exit, addr) })
		}
	}
}

// dial keeps a link to an exit with a lower id. To one with a higher id it
// connects only while there is no link, to learn whether its port is open.
func (m *Mesh) dial(ctx context.Context, exit uint16, addr netip.AddrPort) {
	d := directory.Dialer(m.cfg.Addr.Addr(), addr.Addr(), setupTimeout)
	firstDue := time.Now().Add(ReturnTime)
	for wait := time.Duration(0); ctxtime.Sleep(ctx, wait) && !m.yielded.Load(); {
		began := time.Now()
		if l := m.view.Load().links[exit]; l != nil {
			select {
			case <-ctx.Done():
			case <-l.done:
			}
		} else {
			conn, err := d.DialContext(ctx, "tcp", addr.String())
			severed, known := m.severed.Load(exit)
			refused := errors.Is(err, sockerr.ConnRefused)
			gone := refused && (severed == false || m.sawDeath(exit))
			due, stopped := m.dueBack.Load(exit)
			status := Status{Returning: stopped && time.Now().Before(due.(time.Time)) || !known && time.Now().Before(firstDue)}
			m.absent.Store(exit, Neighbour{Status: status, Gone: gone, Refusing: refused, Dark: unanswered(err)})
			if err == nil {
				m.connected(ctx, exit, conn)
			}
		}
		wait = max(recheck, redial+rand.N(redial)-time.Since(began))
	}
}

func unanswered(err error) bool {
	var timeout net.Error
	return errors.As(err, &timeout) && timeout.Timeout() || errors.Is(err, sockerr.HostUnreachable)
}

func (m *Mesh) connected(ctx context.Context, exit uint16, conn net.Conn) {
	if exit > m.cfg.Self.ID || m.yielded.Load() {
		conn.Close()
	} else if l, err := m.greet(ctx, tls.Client(newWaitingConn(conn), m.cfg.Identity.ClientTLS(exit))); err == nil {
		m.publish(l)
		m.serve(ctx, l)
	}
}

func (m *Mesh) accept() {
	config := m.cfg.Identity.ServerTLS(fleet.RoleExit)
	for m.ctx.Err() == nil && !m.yielded.Load() {
		conn, err := m.listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // closed, or out of descriptors
			continue
		}
		from := share.Source(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
		if victim, evicted := m.handshakes.Add(from, conn); evicted {
			victim.Close()
		}
		m.wg.Go(func() {
			l, err := m.greet(m.ctx, tls.Server(newWaitingConn(conn), config))
			m.handshakes.Remove(conn)
			if err == nil && l.vigil {
				m.holdVigil(l)
			} else if err == nil {
				m.publish(l)
				m.serve(m.ctx, l)
			}
		})
	}
}
