package swarm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/metrics"
)

// A Machine is one host's part in a run.
type Machine struct {
	PlanDir string
	// Dir gets logs, state and histories. It must not have been used before.
	Dir    string
	Binary string // the larchway to run

	plan    *Plan
	host    netip.Addr
	clock   clock
	calls   *origins
	referee *referee

	mu        sync.Mutex
	processes map[string]*process // the latest of each name
}

// A process is an exit, a relay or a worker.
type process struct {
	*testbed.Process
	role     string
	expected bool // it may have ended. Guarded by Machine.mu.
}

// Run plays this machine's part, and returns what it saw. If a process fails the
// run goes on, and the result says so.
func (m *Machine) Run(ctx context.Context) (r *Result, err error) {
	if err := m.prepare(); err != nil {
		return nil, err
	}
	defer m.stop()
	if err := m.startServers(ctx); err != nil {
		return nil, err
	}
	if mirror, err := m.serveMirror(); err != nil {
		return nil, err
	} else if mirror != nil {
		defer mirror.Close()
	}
	outer := ctx
	r = newResult()
	judged, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	m.referee = &referee{plan: m.plan, name: m.host.String(), abort: abort}
	tasks, ctx := errgroup.WithContext(judged)
	if m.host == m.plan.Hosts()[0] {
		board, err := openNoticeBoard(m.plan, filepath.Join(m.Dir, netDir))
		if err != nil {
			return nil, err
		}
		defer board.server.Close()
		tasks.Go(func() error {
			err := board.keep(ctx)
			r.Siege.Cells = board.cells
			return err
		})
	}
	tasks.Go(func() error { return m.play(ctx, r) })
	if err := tasks.Wait(); judged.Err() != nil {
		return nil, context.Cause(judged)
	} else if err != nil {
		return nil, errors.Join(append(m.failures(), err)...)
	}
	m.collect(r, m.finish(outer))
	return r, outer.Err()
}

func (m *Machine) prepare() (err error) {
	// Processes run in Dir.
	for _, path := range []*string{&m.PlanDir, &m.Dir, &m.Binary} {
		*path, err = filepath.Abs(*path)
		if err != nil {
			return err
		}
	}
	m.plan, err = LoadPlan(m.PlanDir)
	if err != nil {
		return err
	}
	m.host, err = findHost(m.plan.Hosts())
	if err != nil {
		return err
	}
	m.processes = map[string]*process{}
	// Each machine issues its own clients' accounts, from a copy of the authority.
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(m.Dir, netDir), 0o700); err != nil {
		return fmt.Errorf("a run needs a folder of its own: %w", err)
	}
	return errors.Join(os.CopyFS(filepath.Join(m.Dir, netDir), os.DirFS(filepath.Join(m.PlanDir, netDir))), m.copyAgedState())
}

// findHost returns the first of the addresses that is this machine's.
func findHost(hosts []netip.Addr) (netip.Addr, error) {
	for _, h := range hosts {
		if probe, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(h, 0))); err == nil {
			return h, probe.Close()
		}
	}
	return netip.Addr{}, fmt.Errorf("this machine has none of the plan's %d addresses, such as %v", len(hosts), hosts[0])
}

func (m *Machine) startServers(ctx context.Context) (err error) {
	var addrs []netip.AddrPort
	if slices.Contains(m.plan.ClientHosts, m.host) {
		addrs = append(addrs, callOrigin(m.host))
	}
	m.calls, err = startOrigins(addrs, m.originHistories()[0])
	if err != nil {
		return err
	}
	for _, name := range m.originNames() {
		if err := m.spawnReady(ctx, name, roleOrigin, name); err != nil {
			return err
		}
	}
	for _, n := range m.plan.Nodes {
		if m.has(n) {
			if err := m.startNode(n); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Machine) has(n Node) bool { return n.Listen.Addr() == m.host || len(m.plan.Hosts()) == 1 }

func (m *Machine) startNode(n Node) error {
	_, err := m.spawn(n.Name, n.Role, n.Role, "--config", n.file(m.PlanDir), "--state", stateDir(m.Dir, n.Name))
	return err
}

func stateDir(dir, name string) string { return filepath.Join(dir, name+".state") }

func (m *Machine) spawn(name, role string, args ...string) (*process, error) {
	p, cmd := m.plan, exec.Command(m.Binary, args...)
	if cores := map[string]int{roleExit: p.ExitCores, roleRelay: p.RelayCores, roleWorker: p.WorkerCores}[role]; cores > 0 {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
	}
	cmd.Dir = m.Dir
	started, err := testbed.Spawn(m.Dir, name, cmd)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.processes[name] = &process{Process: started, role: role}
	return m.processes[name], nil
}

func (m *Machine) workers() []int { return m.plan.workersOn(m.host) }

// startWorkers goes one by one, as the shards of a proxy must bind in order.
func (m *Machine) startWorkers(ctx context.Context) error {
	for _, number := range m.workers() {
		if err := m.spawnReady(ctx, workerName(number), roleWorker, strconv.Itoa(number)); err != nil {
			return err
		}
	}
	return nil
}

// spawnReady starts one of the lab's own processes, and waits for its announceStart.
func (m *Machine) spawnReady(ctx context.Context, name, role, arg string) error {
	p, err := m.spawn(name, role, "lab", "swarm", role, m.PlanDir, m.Dir, arg)
	if err != nil {
		return err
	}
	return p.Await(ctx, func() error { _, err := metrics.ReadAddr(stateDir(m.Dir, name)); return err })
}

func (m *Machine) play(ctx context.Context, r *Result) (err error) {
	if err := m.startWorkers(ctx); err != nil {
		return err
	}
	if err := m.startService(); err != nil {
		return err
	}
	// The echoes tell the first machine that this one is ready.
	if err := m.serveEchoes(ctx); err != nil {
		return err
	}
	m.clock, err = m.plan.awaitStart(ctx)
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { r.Traces = m.observe(ctx); return nil })
	tasks.Go(func() error { r.Echoes = m.sampleEchoes(ctx); return nil })
	tasks.Go(func() error { m.watchLimits(ctx); return nil })
	tasks.Go(func() error { m.watchOthers(ctx); return nil })
	for i, s := range m.plan.Steps {
		if s.Kind == Abuse && m.host == m.plan.ExitHosts[0] {
			tasks.Go(func() error { return m.abuse(ctx, s, r) })
		}
		if s.Kind == Upgrade {
			tasks.Go(func() error { return m.upgrade(ctx, s) })
		}
		if s.stopsExit() && slices.Contains(m.plan.ExitHosts, m.host) {
			tasks.Go(func() error { return m.kill(ctx, i) })
		}
		for _, n := range m.plan.crashed(s) {
			if m.has(n) {
				tasks.Go(func() error { return m.crash(ctx, n, s) })
			}
		}
		for _, n := range m.plan.starved(s) {
			if m.has(n) {
				tasks.Go(func() error { return m.starve(ctx, n, s) })
			}
		}
		for _, t := range m.plan.turns(s) {
			if m.has(t.Node) {
				tasks.Go(func() error { return m.restart(ctx, t) })
			}
		}
	}
	tasks.Go(func() error {
		m.clock.sleepUntil(ctx, m.plan.end())
		return ctx.Err()
	})
	return tasks.Wait()
}

// finish stops the fleet, gives the workers the destinations' records, and waits for their verdicts.
func (m *Machine) finish(ctx context.Context) (errs []error) {
	errs = m.failures()
	for _, p := range m.processes {
		if p.role != roleWorker && p.role != roleOrigin {
			p.Kill()
		}
	}
	errs = append(errs, m.stopOrigins(ctx)...)
	errs = append(errs, m.handOver(ctx))
	for _, number := range m.workers() {
		select {
		case <-m.processes[workerName(number)].Done():
		case <-ctx.Done():
		}
	}
	return errs
}

// release returns a process whose end is no failure from now on, unless it has
// failed already.
func (m *Machine) release(name string) *process {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.processes[name]
	p.expected = p.State() == nil || p.State().Success()
	return p
}

// failures names the processes that ended unasked.
func (m *Machine) failures() (errs []error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, p := range m.processes {
		if state := p.State(); state != nil && !p.expected {
			errs = append(errs, fmt.Errorf("%s ended by itself (%v):\n%s", name, state, p.Tail()))
		}
	}
	return errs
}

// stop may be called twice.
func (m *Machine) stop() {
	for _, p := range m.processes {
		p.Kill()
	}
	if m.calls != nil {
		_ = m.calls.close() // finish has reported on them, or the run has failed
	}
}

// collect adds the workers' results to r.
func (m *Machine) collect(r *Result, errs []error) {
	for _, number := range m.workers() {
		name := workerName(number)
		if part, err := ReadResult(filepath.Join(m.Dir, name+resultSuffix)); err != nil {
			errs = append(errs, fmt.Errorf("%w:\n%s", err, m.processes[name].Tail()))
		} else {
			r.add(part)
		}
	}
	for _, err := range errs {
		if err != nil {
			r.Failures = append(r.Failures, err.Error())
		}
	}
	r.Machines, r.Breaches = 1, append(r.Breaches, m.referee.found()...)
}
