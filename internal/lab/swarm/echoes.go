package swarm

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/load"
)

// Every machine echoes datagrams. That measures the lab's own network, and it also ends an invalid run
// everywhere: a machine that finds a breach stops, the first machine misses its echoes and stops, and the others miss the first's.

const (
	sampleEchoEvery = 50 * time.Millisecond
	echoPatience    = time.Second
	// A machine that has missed goneAfter echoes in a row has stopped.
	goneAfter = 5
)

// serveEchoes answers until ctx ends.
func (m *Machine) serveEchoes(ctx context.Context) error {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(m.host, echoPort)))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		for ping := make([]byte, 1); ctx.Err() == nil; {
			if n, from, err := conn.ReadFromUDPAddrPort(ping); err == nil {
				_, _ = conn.WriteToUDPAddrPort(ping[:n], from) // another follows
			}
		}
	}()
	return nil
}

func dialEchoes(from, to netip.Addr) (*net.UDPConn, error) {
	return net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, echoPort)))
}

// echo times one round trip to another machine.
func echo(from, to netip.Addr) load.Wait {
	conn, err := dialEchoes(from, to)
	if err != nil {
		return load.Failed
	}
	defer conn.Close()
	began, ping := time.Now(), []byte{0}
	_ = conn.SetDeadline(began.Add(echoPatience)) // a failure of either shows in the read
	_, _ = conn.Write(ping)
	if _, err := conn.Read(ping); err != nil {
		return load.Failed
	}
	return load.Wait(time.Since(began))
}

func (m *Machine) otherHosts() []netip.Addr {
	return slices.DeleteFunc(m.plan.Hosts(), func(h netip.Addr) bool { return h == m.host })
}

// sampleEchoes times round trips to random machines until the clients leave. Those that are to be cut off take no part.
func (m *Machine) sampleEchoes(ctx context.Context) (all Histogram) {
	hosts := slices.DeleteFunc(m.otherHosts(), m.plan.isOutsideVictim)
	if len(hosts) == 0 || m.plan.isOutsideVictim(m.host) {
		return all
	}
	var mu sync.Mutex
	var echoes sync.WaitGroup
	poor := map[time.Duration]int{} // by stretch
	for at := time.Duration(0); at < m.plan.Length && m.clock.sleepUntil(ctx, at); at += sampleEchoEvery {
		echoes.Go(func() {
			took := echo(m.host, hosts[rand.N(len(hosts))])
			mu.Lock()
			defer mu.Unlock()
			all.record(took)
			if took > maxEcho {
				poor[at/judgedOver]++
			}
			if n := poor[at/judgedOver]; float64(n) > maxPoorEchoes*float64(judgedOver/sampleEchoEvery) {
				m.referee.breach(at, "%d of its echoes in %v were lost or took over %v", n, judgedOver, maxEcho)
			}
		})
	}
	echoes.Wait()
	return all
}

// watchOthers notices a machine that stops before the baseline.
func (m *Machine) watchOthers(ctx context.Context) {
	watched := m.plan.Hosts()[:1]
	if watched[0] == m.host {
		watched = m.otherHosts()
	}
	var watches sync.WaitGroup
	for _, host := range watched {
		watches.Go(func() {
			for missed := 0; ctxtime.Sleep(ctx, pollEvery) && m.clock.now() < m.plan.baseline().from; {
				missed++
				if echo(m.host, host) != load.Failed {
					missed = 0
				} else if missed >= goneAfter {
					m.referee.breach(m.clock.now(), "%v answers no echo, and its output should say why", host)
				}
			}
		})
	}
	watches.Wait()
}
