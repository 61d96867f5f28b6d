package swarm

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/sockbox"
)

func TestOnlyAStrictRunIsStoppedAndOnlyBeforeItsBaseline(t *testing.T) {
	for _, strict := range []bool{false, true} {
		p := newPlan(Defaults())
		p.Strict = strict
		for _, at := range []time.Duration{p.Ramp, p.baseline().to} {
			stopped := false
			r := referee{plan: p, name: "w1", abort: func(error) { stopped = true }}
			r.breach(at, "a timer was %v late", time.Second)
			r.breach(at, "a timer was %v late", time.Minute)
			if stopped != (strict && at == p.Ramp) || len(r.found()) != 1 {
				t.Errorf("strict: %v; at %v stopped: %v, for %q", strict, at, stopped, r.found())
			}
		}
	}
}

func TestASummarySaysWhetherTheRunIsValid(t *testing.T) {
	for want, spoil := range map[string]func(*Result){
		"The run is valid": func(*Result) {},
		"late at p99":      func(r *Result) { entry(r.Bins, 3).Lag.record(2 * maxLag) },
		"had been lost":    func(r *Result) { r.Echoes.Failed = 2 },
		"an echo's p99": func(r *Result) {
			for range 20 {
				r.Echoes.record(2 * maxEcho)
			}
		},
		"shed 5": func(r *Result) { r.Breaches = []string{"shed 5"} },
	} {
		p, r := newPlan(Defaults()), newResult()
		p.Strict, p.Length, r.Machines = true, time.Minute, 1
		for range 1000 {
			r.Echoes.record(load.Wait(10 * time.Millisecond))
		}
		spoil(r)
		var out strings.Builder
		s := Summarize(p, r)
		if s.writeValidity(&out); !strings.Contains(out.String(), want) || (s.Err() == nil) != (want == "The run is valid") {
			t.Errorf("got %q and %v, want %q", &out, s.Err(), want)
		}
	}
}

func TestARunIsInvalidIfItsMiddleboxAloneFallsBehind(t *testing.T) {
	needLinux(t)
	p := newPlan(Defaults())
	p.Length = time.Hour
	box := middlebox.Start(middlebox.Config{Policy: testkit.Must(middlebox.Parse("open")), Log: func(e middlebox.Event) {
		if e.Record().Flow != nil {
			time.Sleep(2 * time.Duration(worstLag)) // the flow's first datagram waits for this
		}
	}})
	t.Cleanup(box.Close)
	w := &worker{plan: p, clock: clock{time.Now()}, wire: sockbox.New(box, sockbox.Shard{}), result: newResult(), referee: &referee{plan: p}}
	t.Cleanup(func() { w.wire.Close() })
	here := p.ClientHosts[0]
	route := sockbox.Route{Public: netip.AddrPortFrom(here, 4440), Real: netip.AddrPortFrom(here, 4450), From: here}
	testkit.Check(t, w.wire.Add(route))
	go w.watchLag(t.Context())

	client := testkit.Must(net.Dial("udp", route.Public.String()))
	defer client.Close()
	testkit.Must(client.Write([]byte("hello")))
	testkit.Eventually(t, "the referee blames the middlebox", func() bool {
		return slices.ContainsFunc(w.referee.found(), func(text string) bool { return strings.Contains(text, "the middlebox held") })
	})
}

func TestAMachineThatStopsInTheRampStopsTheOthers(t *testing.T) {
	testkit.Slow(t)
	needLinux(t)
	t.Parallel()
	p := newPlan(Defaults())
	first, second := p.ClientHosts[0], p.ClientHosts[0].Next()
	p.Strict, p.Ramp, p.RelayHosts = true, time.Hour, []netip.Addr{second}
	stopped := make(chan string, 2)
	for here, gone := range map[netip.Addr]netip.Addr{first: second, second: first} {
		ctx, abort := context.WithCancelCause(t.Context())
		m := Machine{plan: p, host: here, clock: clock{time.Now()}, referee: &referee{plan: p, abort: abort}}
		go func() {
			m.watchOthers(ctx)
			_, named, _ := strings.Cut(context.Cause(ctx).Error(), gone.String())
			stopped <- named
		}()
	}
	for range 2 {
		if why := testkit.Receive(t, stopped); !strings.HasPrefix(why, " answers no echo") {
			t.Errorf("it stopped because %q", why)
		}
	}
}
