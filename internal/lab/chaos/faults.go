package chaos

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/schedule"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/upgrade"
)

// A target is a node that faults can hit.
type target struct {
	*testbed.Node
	subscriber netip.Addr // a client's first address
	clock      *Clock     // a client's, if clocks are stepped

	busy    sync.Mutex   // held through a fault on the process: a drain may outlast the plan
	restore func() error // puts an old state folder back
}

// do carries a step out, and returns when it is over.
func (r *run) do(ctx context.Context, s schedule.Step) error {
	t := r.targets[s.Node]
	switch s.Action {
	case schedule.Flows:
		return r.aim(s, t)
	case schedule.Weather:
		if _, err := r.bed.Box.Fault("set " + s.Arg); err != nil {
			return err
		}
		ctxtime.Sleep(ctx, s.For)
		_, err := r.bed.Box.Fault("set " + r.Policy.Usual())
		return err
	case schedule.Rebind, schedule.Move:
		if s.For > 0 {
			if err := r.aim(schedule.Step{Arg: "blackout", For: s.For}, t); err != nil {
				return err
			}
			ctxtime.Sleep(ctx, s.For-time.Second)
		}
		return r.readdress(s, t)
	case schedule.Cut:
		return r.cut(ctx, s, t)
	case schedule.Clock:
		wrong, err := time.ParseDuration(s.Arg)
		if err != nil {
			return err
		}
		return t.clock.Set(wrong)
	}
	t.busy.Lock()
	defer t.busy.Unlock()
	if s.Action == schedule.Upgrade {
		return t.upgrade(ctx)
	}
	if s.Action == schedule.Pause {
		err := t.Pause()
		ctxtime.Sleep(ctx, s.For)
		return errors.Join(err, t.Resume())
	}
	return t.restart(ctx, s)
}

func (r *run) aim(s schedule.Step, t *target) error {
	text := s.Arg + " relay=" + t.Addr.String()
	if t.HasAccount() {
		text = s.Arg + " subscriber=" + t.subscriber.String()
	}
	if s.For > 0 {
		text += " for=" + s.For.String()
	}
	_, err := r.bed.Box.Fault(text)
	return err
}

func (r *run) readdress(s schedule.Step, t *target) error {
	r.addresses.Lock()
	defer r.addresses.Unlock()
	if s.Action == schedule.Move {
		return r.bed.Move(t.Host)
	}
	r.lastNAT = r.lastNAT.Next()
	_, err := r.bed.Box.Apply(middlebox.Fault{Kind: middlebox.FaultRebind, Subscriber: t.subscriber, To: r.lastNAT})
	return err
}

func (r *run) cut(ctx context.Context, s schedule.Step, t *target) (err error) {
	r.routes.Lock()
	defer r.routes.Unlock()
	for _, name := range s.Peers {
		peer := r.targets[name].Host
		if s.Arg != "from" {
			err = errors.Join(err, r.bed.Cut(t.Host, peer))
		}
		if s.Arg != "to" {
			err = errors.Join(err, r.bed.Cut(peer, t.Host))
		}
	}
	ctxtime.Sleep(ctx, s.For)
	return errors.Join(err, r.bed.Heal())
}

// upgrade leaves alone a node that has as many older processes as it may.
func (t *target) upgrade(ctx context.Context) error {
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var err error
	// One that has only just been started may not listen yet. The last error stands either way.
	_ = t.Process.Await(starting, func() error {
		if err = t.Upgrade(ctx, t.Binary); err != nil && strings.Contains(err.Error(), "can be upgraded in place runs") {
			return err
		}
		return nil
	})
	if err != nil && (ctx.Err() != nil || strings.Contains(err.Error(), upgrade.ErrTooMany.Error())) {
		return nil
	}
	return err
}

func (t *target) restart(ctx context.Context, s schedule.Step) (err error) {
	if err := t.Crashed(); err != nil {
		return err
	}
	if s.Action == schedule.Kill {
		t.Kill()
	} else if err := t.Stop(ctx); err != nil {
		return err
	}
	switch {
	case s.Arg == "empty":
		err = t.Wipe()
	case s.Arg == "old" && t.restore != nil:
		err = t.restore()
	case t.restore == nil:
		t.restore, err = t.Snapshot()
	}
	ctxtime.Sleep(ctx, s.For)
	if err = errors.Join(err, t.Start()); err != nil {
		return err
	}
	// A signal that came before the process could catch it would look like a crash.
	ctxtime.Sleep(ctx, 2*time.Second)
	return nil
}
