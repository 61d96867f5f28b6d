package client

import (
	"time"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// A busy stream holds memory that the pool does not see: its floors, and its
// caller's stacks and buffers. So that hundreds take little more than a few fast
// ones, the pool shrinks as they multiply. Idle streams cost it nothing, until there are many hundreds.
const (
	freeStreams = 32
	// streamCost is for each further one. A session can borrow half of the pool,
	// so this takes 48 KiB from it.
	streamCost = 96 << 10
	// A stream is busy if it was read or written in this period or the last.
	crowdPeriod = 2 * time.Second
)

// A crowd counts the busy streams.
type crowd struct {
	period        int64 // from 1
	count, before int
}

// add counts a stream once in each period. It reports whether that changed anything.
func (c *crowd) add(now pilot.Time, counted *int64) bool {
	period := 1 + int64(now/crowdPeriod)
	if *counted == period {
		return false
	}
	switch period - c.period {
	case 0:
	case 1:
		*c = crowd{period: period, before: c.count}
	default:
		*c = crowd{period: period}
	}
	*counted = period
	c.count++
	return true
}

// poolSize returns what is left of limit. Streams that came and went do not count.
func (c *crowd) poolSize(limit int64, open int) int64 {
	busy := min(max(c.count, c.before), open)
	return max(limit/4, limit-int64(max(0, busy-freeStreams))*streamCost)
}

// poolBesideFloors keeps the half of the pool that a session can borrow within what the open streams' floors leave of
// limit. Idle streams count here, since each fills its floor without asking once a download comes that nobody reads.
func poolBesideFloors(limit int64, open int) int64 {
	return max(limit/4, 2*(limit-int64(open)*session.StreamFloor))
}

// receiveFloor is halved for a stream that opens when the others' floors could fill half of the limit, as an exit's is.
func receiveFloor(limit int64, open int) int {
	if int64(open)*session.StreamFloor > max(limit, DefaultMemoryLimit)/2 {
		return session.StreamFloor / 2
	}
	return session.StreamFloor
}

func (c *Conn) countLocked(now pilot.Time) {
	if client := c.client; client.crowd.add(now, &c.period) {
		limit, open := client.config.MemoryLimit, len(client.conns)
		most := poolBesideFloors(limit, open)
		client.pool.Resize(min(client.crowd.poolSize(min(limit, DefaultMemoryLimit), open), most))
		client.pool.Stretch(min(client.crowd.poolSize(limit, open), most))
	}
}
