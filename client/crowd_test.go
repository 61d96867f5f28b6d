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

func TestThePoolLeavesRoomForTheFloorsOfOpenStreams(t *testing.T) {
	const limit = DefaultMemoryLimit
	for open, want := range map[int]int64{250: limit, 960: limit / 2, 1500: limit / 4} {
		if got := min(poolBesideFloors(limit, open), limit); got != want {
			t.Errorf("beside %d streams the pool has %d bytes, want %d", open, got, want)
		}
	}
}

func TestTheFloorsOfAllStreamsThatMayBeOpenStayNearTheLimit(t *testing.T) {
	floors := 0
	for open := range MaxStreams {
		floors += receiveFloor(DefaultMemoryLimit, open)
	}
	if floors > DefaultMemoryLimit*11/10 {
		t.Errorf("unread downloads can take %d bytes", floors)
	}
}
