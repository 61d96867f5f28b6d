package trunk

import (
	"runtime"
	"sync/atomic"
)

// Sealing and sending are most of what a packet costs. One fast download is
// served by one goroutine, which would be its ceiling, so long lanes are left
// to a pump: a goroutine that lasts as long as its channel has a backlog.
const (
	// pumpFrom is the length of lane whose work is several times a wake-up's.
	pumpFrom = 16
	// pumpQueue long lanes are about a millisecond of work. With more, the sender
	// waits for the pump, as it would have waited for itself.
	pumpQueue = 2
)

var (
	// maxPumps, for the whole process, is a soft limit. Pumps help only while
	// cores are idle, and each keeps a few sheets from the pool.
	maxPumps = int32(runtime.GOMAXPROCS(0)-1) / 2
	pumps    atomic.Int32
)

// handOver reports whether the channel's pump has taken the lane. While there
// is a backlog it takes every lane, since a short one must not overtake.
func (l lane) handOver() bool {
	c := l.channel
	if c.backlog.Load() == 0 && (l.length < pumpFrom || pumps.Load() >= maxPumps) {
		return false
	}
	l.sheet.hold()
	if c.backlog.Add(1) == 1 {
		pumps.Add(1)
		go c.pump()
	}
	c.queue <- l
	return true
}

func (c *channel) pump() {
	defer pumps.Add(-1)
	for {
		l, batch := <-c.queue, c.conn.Batch()
		l.sealInto(batch)
		l.sheet.release()
		_ = batch.Send()
		if c.backlog.Add(-1) == 0 {
			return
		}
	}
}
