package exit

import (
	"fmt"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/lab/netns"
)

// ranOnItsOwnMachine is testkit.RanApart in a new network namespace, whose firewall the test may set.
func ranOnItsOwnMachine(t *testing.T) (ran bool) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	machine, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(machine)
	testkit.Check(t, machine.IP("link set lo up"))
	testkit.Check(t, machine.Do(func() error { ran = testkit.RanApart(t); return nil }))
	return ran
}

func TestARestartedPrimaryDoesNotCallALiveStandbyGone(t *testing.T) {
	testkit.Long(t)
	if t.Parallel(); ranOnItsOwnMachine(t) {
		return
	}
	x, h := restartAlone(t, func(standby *Exit) {
		const wall = "table ip wall { chain in { type filter hook input priority 0; ip daddr %v meta l4proto != icmp reject; }; }"
		rules := fmt.Sprintf(wall, standby.node.Addr().Addr())
		if out, err := exec.Command("nft", rules).CombinedOutput(); err != nil {
			t.Fatalf("nft: %v: %s", err, out)
		}
	})
	time.Sleep(mesh.ReturnTime + 2*time.Second)
	if n, linked := x.mesh.Neighbour(h.Standby); linked || n.Dark {
		t.Fatalf("the firewall did not reject: %+v", n)
	}
	if w, _ := x.judge(&join.Request{Hello: h}); w.Verdict != join.NotHere || w.StandbyGone {
		t.Errorf("the primary answered %+v of a standby that holds the copy", w)
	}
	h.Primary, h.Standby = h.Standby, h.Primary
	if w, _ := x.judge(&join.Request{Hello: h}); w.Verdict != join.NotHere || w.Primary == join.Gone {
		t.Errorf("the standby answered %+v of a primary that holds the streams", w)
	}
}

// This test only asks the policy; it sends nothing to the address.
func TestAnAddressThatTheMachineGainsIsRefused(t *testing.T) {
	testkit.Long(t)
	if t.Parallel(); ranOnItsOwnMachine(t) {
		return
	}
	x, gained := newRig(t, nil).exits[0], netip.MustParseAddrPort("11.22.33.2:22")
	if !x.egress.Permits(gained) {
		t.Fatal("the address is refused from the start")
	}
	testkit.Check(t, exec.Command("ip", "addr", "add", gained.Addr().String(), "dev", "lo").Run())
	time.Sleep(sweepEvery)
	eventually(t, "the address to be refused", func() bool { return !x.egress.Permits(gained) })
}
