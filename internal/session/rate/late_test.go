package rate

import (
	"testing"
	"time"
)

func TestOnlyALinkWithSeveralPathsIsLate(t *testing.T) {
	for paths, late := range map[int]bool{1: false, 2: true} {
		c := NewController(testRTT)
		c.SetPaths(paths)
		fill(c, 0)
		if c.Late(testRTT) || c.Lags(testRTT) {
			t.Errorf("with %d paths, the link was slow before a receipt was due", paths)
		}
		if c.Late(time.Second) != late || !c.Lags(time.Second) {
			t.Errorf("with %d paths and no receipt for a second: late is %t, and lags %t", paths, c.Late(time.Second), c.Lags(time.Second))
		}
	}
}

const lasting = 1e6

// faded returns a controller whose link has passed a fiftieth of its lasting rate until then.
func faded(until time.Duration) *Controller {
	c := NewController(testRTT)
	c.SetPaths(4)
	c.capacity = capacity{rate: lasting, usual: lasting, settled: true}
	c.followFades(0, reading{}, interval{})

	c.capacity.rate = lasting / 50
	step := interval{took: 100 * time.Millisecond}
	for now := step.took; now <= until; now += step.took {
		c.followFades(now, reading{Stamp: Stamp{Full: true}, queue: time.Second}, step)
	}
	return c
}

func TestTheRateReturnsWhenAFadeEnds(t *testing.T) {
	c := faded(time.Second)
	if c.capacity.rate != lasting/50 || c.leastHurriedRate() < lasting/2 {
		t.Errorf("in the fade, the rate was %.0f, and that of short flights %.0f", c.capacity.rate, c.leastHurriedRate())
	}
	c.followFades(1100*time.Millisecond, reading{}, interval{})
	if c.capacity.rate != regainStep*lasting/50 {
		t.Errorf("as the queue drained, the rate became %.0f", c.capacity.rate)
	}
	c.followFades(3*time.Second-time.Millisecond, reading{}, interval{idle: 2 * time.Second})
	if c.capacity.rate < lasting/2 || c.capacity.rate > lasting {
		t.Errorf("after a pause, it was %.0f", c.capacity.rate)
	}
}

func TestAThrottleBecomesTheLastingRate(t *testing.T) {
	if rate := faded(5 * time.Second).leastHurriedRate(); rate > lasting/25 {
		t.Errorf("after five seconds, short flights still left at %.0f", rate)
	}
}

func TestNoTrainFollowsAProbeBeyondTheWindow(t *testing.T) {
	c := NewController(testRTT)
	c.capacity.settled, c.standing.rounds = true, 1
	if c.Train(0, Unhurried) == 0 {
		t.Error("a queue that stands was not measured")
	}
	fill(c, 0)
	for range 10 {
		c.Sent(0, packet, true, Urgent)
	}
	if n := c.Train(time.Second, Unhurried); n > 0 {
		t.Errorf("%d packets followed the probe", n)
	}
}
