package middlebox

import (
	"testing"
	"time"
)

// A client closes a carrier just before it dials, and a proxy that is late reads of both at once.
func TestOnlyAFlowsOwnEndPutsOffItsDate(t *testing.T) {
	r := newRig(t, "open")
	old, next := udpFlow(1, 1, 1), udpFlow(1, 2, 2)
	old.Proto = TCP
	r.Handle(r.now, Packet{Flow: old, Dir: Up, Size: TCPOverhead, SYN: true})
	arrived := r.now.Add(5 * time.Second)
	r.sleep(6 * time.Second)
	r.Handle(r.now, Packet{Flow: old, Dir: Up, Size: TCPOverhead, RST: true})
	for _, key := range []FlowKey{next, old} {
		r.Handle(r.now, Packet{Flow: key, Dir: Up, Size: TCPOverhead, SYN: key.Proto == TCP, Arrived: arrived})
	}
	if starts := r.logged(EventFlowStart); !starts[1].Time.Equal(arrived) || !starts[2].Time.Equal(r.now) {
		t.Errorf("the new flow was dated %v late, and the one that came back %v", starts[1].Time.Sub(arrived), starts[2].Time.Sub(arrived))
	}
}

// The client sends every 20 s. The middlebox is 15 s late in reading that, as on a machine that is overloaded.
func TestAFlowIsNotForgottenWhileItsPacketsWaitToBeRead(t *testing.T) {
	for name, c := range map[string]struct {
		gap    time.Duration
		starts int
	}{"kept alive": {20 * time.Second, 1}, "silent": {31 * time.Second, 2}} {
		t.Run(name, func(t *testing.T) {
			const behind = 15 * time.Second
			r := newRig(t, "open,udp-idle=30s")
			key, other := udpFlow(1, 1, 1), udpFlow(2, 1, 2)
			r.send(key, Up, 100)
			sent := r.now.Add(c.gap)
			for r.now.Before(sent.Add(behind)) {
				r.sleep(time.Second)
				r.Handle(r.now, Packet{Flow: other, Dir: Up, Size: 100, Arrived: r.now.Add(-min(r.now.Sub(epoch)/2, behind))})
				r.send(key, Down, 100)
			}
			r.Handle(r.now, Packet{Flow: key, Dir: Up, Size: 100, Arrived: sent})
			if got := len(r.logged(EventFlowStart)) - 1; got != c.starts {
				t.Errorf("the flow began %d times, want %d", got, c.starts)
			}
		})
	}
}
