package client

import (
	"testing"
	"time"
)

func TestOnlyManyBusyStreamsShrinkThePool(t *testing.T) {
	const limit = DefaultMemoryLimit
	var c crowd
	var streams [1000]int64
	for _, step := range []struct {
		at         time.Duration
		busy, open int
		size       int64
	}{
		{0, freeStreams, 1000, limit},
		{time.Second, freeStreams + 10, 1000, limit - 10*streamCost},
		{time.Second, 1000, 1000, limit / 4},
		{time.Second, 1000, 5, limit},
		{crowdPeriod, 1, 1000, limit / 4},
		{2 * crowdPeriod, 1, 1000, limit},
		{2 * crowdPeriod, 1000, 1000, limit / 4},
		{time.Minute, 1, 1000, limit},
	} {
		for i := range step.busy {
			c.add(step.at, &streams[i])
		}
		if size := c.poolSize(limit, step.open); size != step.size {
			t.Errorf("%+v: the pool has %d bytes", step, size)
		}
	}
}
