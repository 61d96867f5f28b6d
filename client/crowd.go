package client

import (
	"time"

	"larchway.example/larchway/internal/pilot"
)

// A busy stream holds memory that the pool does not see: its floors, and its
// caller's stacks and buffers. So that hundreds take little more than a few fast
// ones, the pool shrinks as they multiply. Idle streams cost it nothing.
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

func (c *Conn) countLocked(now pilot.Time) {
	if client := c.client; client.crowd.add(now, &c.period) {
		limit, open := client.config.MemoryLimit, len(client.conns)
		client.pool.Resize(client.crowd.poolSize(min(limit, DefaultMemoryLimit), open))
		client.pool.Stretch(client.crowd.poolSize(limit, open))
	}
}
