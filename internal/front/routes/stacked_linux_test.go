package routes

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/google/nftables"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

// withRouter gives the machine an uplink, and skips the test on a kernel that cannot guard one.
func withRouter(t *testing.T) (router *netns.Namespace) {
	router = leadOut(t, attach(t, "wan", 2))
	ip(t, "route replace default via 172.20.2.2")
	testkit.Check(t, router.IP("addr add 192.0.2.1/32 dev eth0"))
	if replace(new(nftables.Conn), stackedFirewall, testkit.Must(interfaces()).stackedChains()) != nil {
		t.Skip("the kernel has no hook for frames that leave")
	}
	testkit.Check(t, lowerFirewall())
	return router
}

func stackOnTheUplink(t *testing.T, mode string) *netns.Namespace {
	guest := testkit.Must(netns.New())
	t.Cleanup(func() { netns.Close(guest) })
	ip(t, "link add stacked link wan type macvlan mode "+mode)
	ip(t, fmt.Sprint("link set stacked netns ", guest.Path()))
	testkit.Check(t, guest.IP("link set stacked up\naddr add 172.20.2.3/24 dev stacked\nroute add default via 172.20.2.2"))
	return guest
}

func TestAGuestOnAMacvlanIsKeptIn(t *testing.T) {
	if !isolate(t) {
		return
	}
	router := withRouter(t)
	_, client := serve(t)
	guest := stackOnTheUplink(t, "bridge")
	testkit.Check(t, flushRuleset())
	expectFirstOut(t, guest, router, ":631")
	testkit.Check(t, client.Close())
	expectFirstOut(t, guest, router, ":631")
	if on, caveat := InForce(); !on {
		t.Error("it is off:", caveat)
	}
	testkit.Check(t, replace(new(nftables.Conn), stackedFirewall, nil))
	if on, caveat := InForce(); on || !strings.Contains(caveat, "macvlan of wan") {
		t.Errorf("with the guest outside, it is on: %v, and says %q", on, caveat)
	}
	testkit.Eventually(t, "the switch goes off", func() bool { return errors.Join(Block(), Unblock()) == nil })
	expectFirstOut(t, guest, router, ":443")
}

// Such a guest has the uplink's own hardware address, as one on an ipvlan has.
func TestAGuestThatIsGivenTheWholeUplinkWithNoClientIsKeptIn(t *testing.T) {
	if !isolate(t) {
		return
	}
	router := withRouter(t)
	testkit.Check(t, Block())
	expectFirstOut(t, stackOnTheUplink(t, "passthru"), router, ":631")
}
