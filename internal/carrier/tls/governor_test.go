package tls

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A link is a bottleneck with random loss behind it, under a TCP that resends
// a round trip after each loss and has no limit of its own.
type link struct {
	rate, buffer float64 // bytes a second, and bytes; with no buffer it is a policer
	loss         float64
}

// run writes as fast as a governor allows. It returns, for the second half of a
// minute, the shares of the link's rate that were offered to it and that passed,
// and the mean queue.
func (l link) run(seed uint64) (offered, passed float64, queue time.Duration) {
	const rtt, step, segment, length = 100 * time.Millisecond, time.Millisecond, 1400, time.Minute
	var (
		g               governor
		random          = rand.New(rand.NewPCG(seed, 0))
		r               = reading{rtt: rtt, minRTT: rtt, segment: segment}
		backlog, tokens float64
		fates           = map[time.Duration][]time.Duration{} // by when they are known; 0 is lost
	)
	send := func(now time.Duration) {
		wait := time.Duration(backlog / l.rate * float64(time.Second)).Round(step)
		fits := backlog+segment <= l.buffer
		if fits {
			backlog += segment
		} else if fits = l.buffer == 0 && tokens >= segment; fits {
			tokens -= segment
		}
		if share := segment / l.rate / (length / 2).Seconds(); now >= length/2 {
			if offered += share; fits {
				passed += share
			}
		}
		took := rtt + wait
		if !fits || random.Float64() < l.loss {
			took = 0
		}
		fates[now+rtt+wait] = append(fates[now+rtt+wait], took)
	}
	for now := step; now < length; now += step {
		backlog = max(backlog-l.rate*step.Seconds(), 0)
		tokens = min(tokens+l.rate*step.Seconds(), l.rate/20)
		for _, took := range fates[now] {
			if took == 0 {
				r.lost++
				send(now)
			} else {
				r.delivered++
				r.rtt += (took - r.rtt) / 8
			}
		}
		delete(fates, now)
		if g.due(now) {
			g.observe(now, r)
		}
		// Left alone, the kernel sends a little too much.
		for g.engaged && g.wait(now) == 0 || !g.engaged && float64(g.round.spent) < 1.2*l.rate*(now-g.round.since).Seconds() {
			g.spend(now, segment)
			send(now)
		}
		if now >= length/2 {
			queue += time.Duration(backlog/l.rate*float64(time.Second)) / (length / 2 / step)
		}
	}
	return offered, passed, queue
}

func TestGovernorFillsALossyLinkAndNoMore(t *testing.T) {
	for name, l := range map[string]link{
		"30% loss":          {rate: 2.5e6, buffer: 250e3, loss: 0.3},
		"10% loss":          {rate: 2.5e6, buffer: 250e3, loss: 0.1},
		"slow":              {rate: 125e3, buffer: 125e3, loss: 0.3},
		"fast":              {rate: 25e6, buffer: 2.5e6, loss: 0.2},
		"shallow":           {rate: 2.5e6, buffer: 12e3, loss: 0.2},
		"policer":           {rate: 1.25e6},
		"policer with loss": {rate: 1.25e6, loss: 0.3},
	} {
		for seed := range uint64(3) {
			offered, passed, queue := l.run(seed)
			t.Logf("%s: offered %.2f, passed %.2f, queue %v", name, offered, passed, queue)
			if passed < 0.7 || offered > 1.15*passed || queue > 80*time.Millisecond {
				t.Errorf("%s, seed %d: offered %.2f of the link's rate, %.2f passed, and the queue was %v", name, seed, offered, passed, queue)
			}
		}
	}
}

func TestGovernorLeavesACleanLinkAlone(t *testing.T) {
	var g governor
	r := reading{rtt: time.Millisecond, minRTT: time.Millisecond, segment: 1400}
	for now := time.Second; now < time.Minute; now += time.Second {
		r.delivered, r.lost = r.delivered+1000, r.lost+10
		g.spend(now, 1<<20)
		if g.observe(now, r); g.wait(now) > 0 {
			t.Fatalf("a write was held back at %v", now)
		}
	}
}
