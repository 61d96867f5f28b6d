package swarm

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"
)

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
	return m.crash(ctx, n, s)
}

// crash keeps a node down for as long as a step's fault lasts.
func (m *Machine) crash(ctx context.Context, n Node, s Step) error {
	if !m.clock.sleepUntil(ctx, s.At) {
		return nil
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
