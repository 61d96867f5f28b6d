package sim

import (
	"fmt"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/session"
)

// mobileLink is how the second uplink differs from the first.
const mobileLink = "rate-down=10M rate-up=3M rtt=140ms queue=400ms"

var (
	leaveGoals   = []Figure{{CallGap, 50, NoGoal}, {CallGap, 99, NoGoal}, {Back, 50, 20}, {Back, 90, 20}}
	standbyGoals = []Figure{{CallGap, 50, 0.4}, {CallGap, 99, 0.4}, {Back, 50, 20}, {Back, 90, 20}, {Dials, Mean, NoGoal}}
	meteredCost  = []Figure{{Metered, Mean, NoGoal}, {Dials, Mean, 0}}
)

// addUplink gives the machine a second uplink that works, and that the system prefers less.
func (t *trial) addUplink(standby bool) {
	t.second, t.quirks.Standby = t.newAddress(), standby
	t.uplinks = append(t.uplinks, t.second)
	if err := t.AddUplink(t.working, t.second, mobileLink); err != nil {
		t.Broke("no second uplink: %w", err)
	}
}

func (t *trial) cutUplink(uplink netip.Addr, d time.Duration) {
	t.world.censor("blackout", fmt.Sprint("subscriber=", uplink), d)
}

// losePreferred has the preferred uplink pass nothing for a while, during a call. Its route stays.
func losePreferred(standby bool, when, lasts period) func(*trial) {
	return func(t *trial) {
		t.addUplink(standby)
		t.warm(when)
		t.watchCall()
		t.Run(2 * second)
		t.begin()
		d := t.between(lasts.from, lasts.to)
		t.cutUplink(t.working, d)
		t.Run(d)
		t.awaitBack()
		t.end(20 * second)
	}
}

// awaitBack samples when the second uplink no longer carries the call.
func (t *trial) awaitBack() {
	const callBytes = 2 * 50 * callPayload // a second
	took := session.Never
	for from := t.Now; t.Now < from+patience && took == session.Never; {
		before := t.metered
		t.Run(second)
		if t.metered-before < callBytes/4 {
			took = t.Now - from
		}
	}
	t.add(Back, seconds(took))
}

func loseStandby(t *trial) {
	t.addUplink(true)
	t.warm(settled)
	t.watchCall()
	t.Run(2 * second)
	t.begin()
	t.cutUplink(t.second, t.between(5*second, 25*second))
	t.end(50 * second)
}

// standbyCost measures what the second uplink carries while nothing fails.
func standbyCost(use func(*trial)) func(*trial) {
	return func(t *trial) {
		const d = 5 * minute
		t.addUplink(true)
		t.warm(settled)()
		t.Run(30 * second)
		t.begin()
		before := t.metered
		use(t)
		t.Run(d)
		t.add(Metered, float64(t.metered-before)/1e6/d.Hours())
		t.end(0)
	}
}

// uplinkChaos has both uplinks fail, change their addresses and swap places, under a user who comes and goes.
func uplinkChaos(t *trial) {
	mode := t.Random.IntN(3)
	t.quirks.Both = mode == 2
	t.addUplink(mode > 0)
	stop := t.warm(anyAge)
	t.begin()
	for range 8 {
		switch uplink := pick(t.Random, t.working, t.working, t.second); t.Random.IntN(7) {
		case 0, 1, 2:
			t.cutUplink(uplink, t.between(second, minute))
		case 3:
			t.world.censor("rebind", fmt.Sprintf("subscriber=%v to=%v", uplink, t.newAddress()), 0)
		case 4:
			t.route = uplink
		case 5:
			t.world.censor("burn", "relay=busiest", minute)
		default:
			stop()
			stop = t.every(pick(t.Random, second, minute), t.fetch)
		}
		t.Run(t.between(second, 40*second))
	}
	t.end(minute)
}

// useBoth has a download and browsing share the uplinks, and samples how much of their sum goes unused.
func useBoth(t *trial) {
	const d = 20 * second
	t.quirks.Both = true
	t.addUplink(true)
	t.warm(early)
	download := t.download()
	t.every(second/4, t.fetch)
	t.Run(5 * second)
	t.begin()
	before := download.Read
	t.Run(d)
	sum := t.Link(t.working).Rate[middlebox.Down] + t.Link(t.second).Rate[middlebox.Down]
	t.add(Unused, 100-100*float64(download.Read-before)*8/d.Seconds()/sum)
	t.end(0)
}
