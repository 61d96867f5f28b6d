package swarm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/base/metrics"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/origin"
	"larchway.example/larchway/internal/lab/testbed"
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
	history *history.Writer // the origins'; nil if there are none
	origins []*origin.Server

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
	if err := m.startServers(); err != nil {
		return nil, err
	}
	if mirror, err := m.serveMirror(); err != nil {
		return nil, err
	} else if mirror != nil {
		defer mirror.Close()
	}
	outer := ctx
	tasks, ctx := errgroup.WithContext(ctx)
	if err := m.serveEchoes(ctx); err != nil {
		return nil, err
	}
	if m.host == m.plan.Hosts()[0] {
		board, err := openNoticeBoard(m.plan, filepath.Join(m.Dir, netDir))
		if err != nil {
			return nil, err
		}
		defer board.server.Close()
		tasks.Go(func() error { return board.keep(ctx) })
	}
	r = newResult()
	tasks.Go(func() error { return m.play(ctx, r) })
	if err := tasks.Wait(); err != nil {
		return nil, errors.Join(append(m.failures(), err)...)
	}
	m.collect(r, m.finish(outer))
	return r, outer.Err()
}

func (m *Machine) prepare() (err error) {
	// Processes run in Dir.
	for _, path := range []*string{&m.PlanDir, &m.Dir, &m.Binary} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	if m.plan, err = LoadPlan(m.PlanDir); err != nil {
		return err
	}
	if m.host, err = findHost(m.plan.Hosts()); err != nil {
		return err
	}
	if held, limit := m.plan.heldStreams(m.host), descriptorLimit(); uint64(held) > limit/10*9 {
		return fmt.Errorf("this machine's destinations would hold %d streams, and a process may have %d descriptors: use more hosts for exits", held, limit)
	}
	m.processes = map[string]*process{}
	// Each machine issues its own clients' accounts, from a copy of the authority.
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(m.Dir, netDir), 0o700); err != nil {
		return fmt.Errorf("a run needs a folder of its own: %w", err)
	}
	return os.CopyFS(filepath.Join(m.Dir, netDir), os.DirFS(filepath.Join(m.PlanDir, netDir)))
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

func (m *Machine) originHistory() string { return filepath.Join(m.Dir, "origin"+historySuffix) }

func (m *Machine) startServers() (err error) {
	var addrs []netip.AddrPort
	if m.plan.servesOrigins(m.host) {
		addrs = slices.Clone(m.plan.Origins)
	}
	if slices.Contains(m.plan.ClientHosts, m.host) {
		addrs = append(addrs, callOrigin(m.host))
	}
	if len(addrs) > 0 {
		if m.history, err = history.Create(m.originHistory()); err != nil {
			return err
		}
		for _, addr := range addrs {
			o, err := m.startOrigin(addr)
			if err != nil {
				return err
			}
			m.origins = append(m.origins, o)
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

func (m *Machine) startOrigin(addr netip.AddrPort) (*origin.Server, error) {
	config := net.ListenConfig{Control: confine}
	config.SetMultipathTCP(false)
	tcp, err := config.Listen(context.Background(), "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, errors.Join(err, tcp.Close())
	}
	return origin.Serve(tcp, udp, m.history), nil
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
		name := workerName(number)
		p, err := m.spawn(name, roleWorker, "lab", "swarm", "worker", m.PlanDir, m.Dir, strconv.Itoa(number))
		if err != nil {
			return err
		}
		if err := p.Await(ctx, func() error { _, err := metrics.ReadAddr(stateDir(m.Dir, name)); return err }); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) play(ctx context.Context, r *Result) (err error) {
	if err := m.startWorkers(ctx); err != nil {
		return err
	}
	if m.clock, err = m.plan.awaitStart(ctx); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { r.Traces = m.observe(ctx); return nil })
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
		if p.role != roleWorker {
			p.Kill()
		}
	}
	for _, o := range m.origins {
		o.Close()
		errs = append(errs, o.Counts().Err(), o.Refused())
	}
	errs = append(errs, m.history.Close(), m.handOver(ctx))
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

func (m *Machine) kill(ctx context.Context, step int) error {
	victims, err := m.plan.awaitVictims(ctx, m.clock, step)
	if err != nil {
		return err
	}
	s, n := m.plan.Steps[step], victims[0]
	if !m.has(n) || !m.clock.sleepUntil(ctx, s.At) {
		return nil
	}
	if s.Kind == PauseExit {
		return m.pause(ctx, n, s.At+s.For)
	}
	p := m.release(n.Name)
	p.Kill()
	if !p.expected || !m.clock.sleepUntil(ctx, s.At+s.For) {
		return nil
	}
	return m.startNode(n)
}

func (m *Machine) pause(ctx context.Context, n Node, until time.Duration) error {
	m.mu.Lock()
	p := m.processes[n.Name]
	m.mu.Unlock()
	if err := runFor(p, 0); err != nil {
		return err
	}
	m.clock.sleepUntil(ctx, until)
	return resume(p)
}

func (m *Machine) restart(ctx context.Context, t turn) error {
	if !m.clock.sleepUntil(ctx, t.at) {
		return nil
	}
	p := m.release(t.Name)
	if !p.expected {
		return nil
	}
	if err := p.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-p.Done():
		return m.startNode(t.Node)
	case <-ctx.Done():
		return nil
	}
}

// starvePeriod is the period of Linux's own quotas on a container's CPU.
const starvePeriod = 100 * time.Millisecond

// starve lets an exit run for only a share of each period of a step.
func (m *Machine) starve(ctx context.Context, n Node, s Step) error {
	if !m.clock.sleepUntil(ctx, s.At) {
		return nil
	}
	m.mu.Lock()
	p := m.processes[n.Name]
	m.mu.Unlock()
	turn := time.Duration(m.plan.CPUShare * float64(starvePeriod))
	for at := s.At + rand.N(starvePeriod); at < s.Until && m.clock.sleepUntil(ctx, at); at += starvePeriod {
		if err := runFor(p, turn); err != nil {
			return err
		}
	}
	m.clock.sleepUntil(ctx, s.Until)
	return resume(p)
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
	for _, o := range m.origins {
		o.Close()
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
	r.Machines = 1
}
