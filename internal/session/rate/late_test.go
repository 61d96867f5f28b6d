package rate

import (
	"testing"
	"time"
)

func TestOnlyALinkThatHasFadedUnderSeveralPathsIsLate(t *testing.T) {
	for _, link := range []struct {
		paths       int
		faded, late bool
	}{{2, true, true}, {1, true, false}, {2, false, false}} {
		c, paths, late := NewController(testRTT), link.paths, link.late
		c.SetPaths(paths)
		if link.faded {
			c.followFades(0, reading{queue: time.Second}, interval{})
			c.followFades(0, reading{}, interval{})
		}
		fill(c, 0)
		if c.Late(testRTT) {
			t.Errorf("with %d paths, the link was late before a receipt was due", paths)
		}
		if c.Late(time.Second) != late {
			t.Errorf("%+v: after a second without receipts, late was %t", link, !late)
		}
	}
}

func TestTheRateReturnsWhenAFadeEnds(t *testing.T) {
	const lasting = 1e6
	c := NewController(testRTT)
	c.SetPaths(4)
	c.capacity.rate, c.capacity.settled = lasting, true
	step := interval{took: 100 * time.Millisecond}
	c.followFades(0, reading{}, step)

	c.capacity.rate = lasting / 50
	for now := step.took; now <= time.Second; now += step.took {
		c.followFades(now, reading{queue: time.Second}, step)
	}
	if c.capacity.rate != lasting/50 {
		t.Errorf("in the fade, the rate rose to %.0f", c.capacity.rate)
	}
	c.followFades(time.Second+step.took, reading{}, step)
	if c.capacity.rate < lasting/2 || c.capacity.rate > lasting {
		t.Errorf("after it, the rate was %.0f", c.capacity.rate)
	}
}
