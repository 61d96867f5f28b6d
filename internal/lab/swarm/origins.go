package swarm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"syscall"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/origin"
)

// Every session holds a stream open, and one process has too few descriptors for those of several exits.
// So a machine's destinations are served by as many processes as it needs, which share their ports.

// origins are servers, and the history of what reached them.
type origins struct {
	servers []*origin.Server
	history *history.Writer
}

func startOrigins(addrs []netip.AddrPort, historyPath string) (o *origins, err error) {
	o = new(origins)
	o.history, err = history.Create(historyPath)
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: confine}
	config.SetMultipathTCP(false)
	for _, addr := range addrs {
		tcp, err := config.Listen(context.Background(), "tcp", addr.String())
		if err != nil {
			return nil, errors.Join(err, o.close())
		}
		udp, err := config.ListenPacket(context.Background(), "udp", addr.String())
		if err != nil {
			return nil, errors.Join(err, tcp.Close(), o.close())
		}
		o.servers = append(o.servers, origin.Serve(tcp, udp.(*net.UDPConn), o.history))
	}
	return o, nil
}

// close returns what went wrong at any of the servers. It may be called twice.
func (o *origins) close() (err error) {
	for _, s := range o.servers {
		s.Close()
		err = errors.Join(err, s.Counts().Err(), s.Refused())
	}
	err = errors.Join(err, o.history.Close())
	*o = origins{}
	return err
}

// originNames returns those of this machine's processes of destinations. Each is left two
// thirds of its descriptors, for other streams and for sessions that its exits take over.
func (m *Machine) originNames() (names []string) {
	if !m.plan.servesOrigins(m.host) {
		return nil
	}
	for i := range 1 + uint64(m.plan.heldStreams(m.host))/(descriptorLimit()/3) {
		names = append(names, fmt.Sprint("origin", i+1))
	}
	return names
}

// ServeOrigins is the whole life of a process of destinations, which a Machine starts.
func ServeOrigins(ctx context.Context, planDir, dir, name string) error {
	plan, err := LoadPlan(planDir)
	if err != nil {
		return err
	}
	o, err := startOrigins(plan.Origins, filepath.Join(dir, name+historySuffix))
	if err != nil {
		return err
	}
	server, err := announceStart(dir, name)
	if err == nil {
		defer server.Close()
		<-ctx.Done()
	}
	return errors.Join(err, o.close())
}

// stopOrigins returns once their histories are whole.
func (m *Machine) stopOrigins(ctx context.Context) (errs []error) {
	for _, name := range m.originNames() {
		p := m.release(name)
		_ = p.Signal(syscall.SIGTERM) // one that has ended is among the failures already
		select {
		case <-p.Done():
			if !p.State().Success() {
				errs = append(errs, fmt.Errorf("%s failed:\n%s", name, p.Tail()))
			}
		case <-ctx.Done():
		}
	}
	return append(errs, m.calls.close())
}

// originHistories returns the files that have what reached this machine's destinations.
func (m *Machine) originHistories() []string {
	paths := []string{filepath.Join(m.Dir, "origin"+historySuffix)} // that of the calls
	for _, name := range m.originNames() {
		paths = append(paths, filepath.Join(m.Dir, name+historySuffix))
	}
	return paths
}
