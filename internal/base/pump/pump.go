// Package pump lets a sender that is short of time leave work to another core.
//
// Sealing and sending are most of what a packet costs. One fast transfer is
// served by one goroutine, which would be its ceiling, so long jobs are left to
// a pump: a goroutine that lasts as long as there is a backlog.
package pump

import (
	"runtime"
	"sync/atomic"
)

// From is the number of packets whose work is several times a wake-up's.
const From = 16

var (
	// maxRunning, for the whole process, is a soft limit. Pumps help only while
	// cores are idle, and each keeps a few buffers from their pools.
	maxRunning = int32(runtime.GOMAXPROCS(0)-1) / 2
	running    atomic.Int32
)

// A Job sends some packets.
type Job interface{ Send() }

// A Pump keeps the jobs of one destination in order. Make one with New.
type Pump[J Job] struct {
	// backlog counts the jobs promised and not yet sent. The goroutine runs
	// exactly while it is above zero.
	backlog atomic.Int32
	queue   chan J
}

// New returns a Pump at which depth jobs may wait. With more, the sender waits
// for the pump, as it would have waited for itself.
func New[J Job](depth int) *Pump[J] { return &Pump[J]{queue: make(chan J, depth)} }

// Wants reports whether a job of so many packets should be given to Add, and
// not sent by the caller. While there is a backlog every job should, since a
// short one must not overtake.
func (p *Pump[J]) Wants(packets int) bool {
	return p.backlog.Load() > 0 || packets >= From && running.Load() < maxRunning
}

// Add has the job sent after those added before it.
func (p *Pump[J]) Add(job J) {
	if p.backlog.Add(1) == 1 {
		running.Add(1)
		go p.run()
	}
	p.queue <- job
}

func (p *Pump[J]) run() {
	defer running.Add(-1)
	for more := true; more; more = p.backlog.Add(-1) > 0 {
		(<-p.queue).Send()
	}
}
