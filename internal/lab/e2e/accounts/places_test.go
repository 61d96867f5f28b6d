//go:build unix

package accounts

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// exit returns the one that last accepted a session of the device's.
func (d device) exit() *testbed.Node {
	events := testkit.Must(d.Events(report.SessionStarted, report.Failover))
	id := events[len(events)-1].Exit
	return d.r.bed.Exits[slices.IndexFunc(d.r.bed.Exits, func(n *testbed.Node) bool { return n.ID == id })]
}

func (d device) count(names ...report.EventName) int { return len(testkit.Must(d.Events(names...))) }

// settles waits until the device has a standby, and its exit has had time to tell the keepers of it.
func (d device) settles() device {
	d.works()
	d.r.await("a standby", func() bool { return d.count(report.StandbyChanged) > 0 })
	time.Sleep(5 * time.Second)
	return d
}

func TestTheOlderDeviceKeepsItsPlaceHoweverItMoves(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, move := range map[string]func(*rig, *testbed.Node){
		"crash":   func(_ *rig, exit *testbed.Node) { exit.Kill() },
		"drain":   func(r *rig, exit *testbed.Node) { r.operate("node drain --name", exit.Name) },
		"upgrade": func(r *rig, exit *testbed.Node) { testkit.Check(r, exit.Upgrade(r.ctx, bedtest.Binary(r.T))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			link := r.operate("user add --name ada --devices 1")
			first := r.connect(link).settles()
			testkit.Check(t, first.Pause())
			move(r, first.exit())
			extra := r.connect(link).works() // since the first may have crashed
			testkit.Check(t, first.Resume())

			r.await("one to be refused", func() bool { return first.count(report.SessionRefused)+extra.count(report.SessionRefused) > 0 })
			if first.count(report.SessionRefused) > 0 {
				t.Fatal("the first device was cut off")
			}
			extra.shows("The exits refuse a session (the account is in use on other devices")
			if extra.fetch() == nil {
				t.Error("the second device is still served")
			}
			for _, e := range testkit.Must(extra.Events(report.StreamReset)) {
				if e.Reason == "revoked" {
					t.Errorf("the second device logged %+v", e)
				}
			}
			r.await("the first to have moved", func() bool { return first.count(report.SessionStarted, report.Failover) > 1 })
			if first.works(); first.count(report.SessionRefused) > 0 {
				t.Error("the first device was cut off later")
			}
		})
	}
}

func TestAnIdleDeviceKeepsItsPlaceAfterAFailover(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	link := r.operate("user add --name ada --devices 1")
	first := r.connect(link).settles()
	first.exit().Kill()
	r.await("a failover", func() bool { return first.count(report.Failover) > 0 })
	extra := r.connect(link)
	extra.refusedAs("in use on other devices")
	if first.works(); first.count(report.SessionRefused) > 0 {
		t.Error("the first device was cut off")
	}
}
