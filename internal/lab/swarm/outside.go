package swarm

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/history"
)

// These faults are inflicted from outside, on a machine that runs one exit and
// nothing else, at any time in the first half of the step. The first such step is
// for the last exit, the next for the one before it, and so on. Nobody tells the
// swarm when: each worker pings that machine, and dates the fault by its last echo.
const (
	PowerLoss StepKind = "lose an exit's machine"
	Partition StepKind = "cut an exit's machine off from relays and clients"
)

const (
	echoEvery = 20 * time.Millisecond
	// Probes begin once the machine has been silent for suspectAfter. They count if it stays so for lostAfter.
	suspectAfter, lostAfter = 120 * time.Millisecond, 2 * time.Second
)

func (s Step) fromOutside() bool { return s.Kind == PowerLoss || s.Kind == Partition }

func outside(kind StepKind) func(*Plan, time.Duration) []Step {
	return func(p *Plan, at time.Duration) []Step { return []Step{p.watched(kind, at)} }
}

// outsideVictim returns the exit for a step that is fromOutside.
func (p *Plan) outsideVictim(step int) Node {
	earlier := len(slices.DeleteFunc(slices.Clone(p.Steps[:step]), func(s Step) bool { return !s.fromOutside() }))
	return p.exits()[p.Exits-1-earlier%p.Exits]
}

// checkOutsideVictims requires a machine of its own for each.
func (p *Plan) checkOutsideVictims() error {
	for step, s := range p.Steps {
		if !s.fromOutside() {
			continue
		}
		n := p.outsideVictim(step)
		host := n.Listen.Addr()
		beside := func(o Node) bool { return o != n && o.Listen.Addr() == host }
		if len(p.Hosts()) == 1 || slices.ContainsFunc(p.Nodes, beside) || slices.Contains(p.ClientHosts, host) || host == p.OriginHost {
			return fmt.Errorf("to %v, %s needs a machine to itself", s, n.Name)
		}
	}
	return nil
}

// OutsideFaults returns a line about each fault that is left to whoever runs the plan.
func (p *Plan) OutsideFaults() string {
	var b strings.Builder
	for step, s := range p.Steps {
		if s.fromOutside() {
			n := p.outsideVictim(step)
			fmt.Fprintf(&b, "From %.0f to %.0f s after the start that http://%s gives, %v: %s at %v.\n",
				s.At.Seconds(), (s.At + s.For/2).Seconds(), p.noticeAddr(), s, n.Name, n.Listen.Addr())
		}
	}
	return b.String()
}

// mostLost returns how many machines may leave no result.
func (p *Plan) mostLost() int {
	return len(slices.DeleteFunc(slices.Clone(p.Steps), func(s Step) bool { return s.Kind != PowerLoss }))
}

func (p *Plan) isOutsideVictim(host netip.Addr) bool {
	for step, s := range p.Steps {
		if s.fromOutside() && p.outsideVictim(step).Listen.Addr() == host {
			return true
		}
	}
	return false
}

// A pinger knows when a machine last answered.
type pinger struct {
	clock clock
	heard atomic.Int64 // a time.Duration of the run
}

func (w *worker) ping(ctx context.Context, host netip.Addr) (*pinger, error) {
	conn, err := dialEchoes(w.host(), host)
	if err != nil {
		return nil, err
	}
	p := &pinger{clock: w.clock}
	go func() {
		defer conn.Close()
		for ctxtime.Sleep(ctx, echoEvery) {
			_, _ = conn.Write([]byte{0}) // a failure shows as silence
		}
	}()
	go func() {
		for echo := make([]byte, 1); ctx.Err() == nil; {
			if _, err := conn.Read(echo); err == nil {
				p.heard.Store(int64(w.clock.now()))
			}
		}
	}()
	return p, nil
}

func (p *pinger) last() time.Duration { return time.Duration(p.heard.Load()) }

// awaitSilence returns the time of the last echo before one.
func (p *pinger) awaitSilence(ctx context.Context) (since time.Duration, ok bool) {
	for {
		since = p.last()
		if ok = p.clock.sleepUntil(ctx, since+suspectAfter); !ok || p.last() == since {
			return since, ok
		}
	}
}

// awaitEcho reports whether one has followed that time before ctx ends.
func (p *pinger) awaitEcho(ctx context.Context, since time.Duration) bool {
	for p.last() == since && ctxtime.Sleep(ctx, echoEvery) {
	}
	return p.last() != since
}

// witness waits for a step's fault, probes the sessions from then on, and records it.
func (w *worker) witness(ctx context.Context, s Step, n Node, p *pinger, probe func(ctx context.Context, since time.Duration)) error {
	for {
		since, ok := p.awaitSilence(ctx)
		if !ok || since < s.At-censusLead || since > s.At+s.For/2 {
			return errors.Join(fmt.Errorf("%s's machine last answered at %v, and should have been lost from %v to %v", n.Name, since, s.At, s.At+s.For/2), context.Cause(ctx))
		}
		probing, stop := context.WithCancel(ctx)
		var probes sync.WaitGroup
		probes.Go(func() { probe(probing, since) })
		back := p.awaitEcho(ctx, since)
		lost := window{since, s.Until}
		if back {
			lost.to = w.clock.now()
		}
		lasted := lost.to-lost.from >= lostAfter
		if !lasted {
			stop()
		}
		probes.Wait()
		stop()
		if lasted {
			w.recordLoss(s, n, lost)
			return nil
		}
	}
}

func (w *worker) recordLoss(s Step, n Node, lost window) {
	if s.Kind == PowerLoss {
		w.recordAbsence(history.PowerLoss, n, lost)
		return
	}
	for _, r := range w.plan.relays() {
		w.history.Add(history.Record{Time: w.clock.date(lost.from), Fault: &history.Fault{
			Kind: history.Partition, Target: n.Name + " " + r.Name, Exits: []uint16{w.plan.id(n)}, Relay: r.Public.String(), Until: w.clock.date(lost.to),
		}})
	}
}
