package routes

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestTheFirewallSeesWhatIsShownAndTheDeviceWhatWasSent(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest := attach(t, "box", 1)
	sent, first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	var counting []rule
	for _, addr := range []netip.Addr{sent, first, second} {
		counting = append(counting, accept(addr.String(), goesTo(netip.PrefixFrom(addr, 32)), []expr.Any{&expr.Counter{}}))
	}
	addOtherFirewall(t, filter("seen", nftables.ChainHookForward, nftables.ChainPolicyAccept, counting))
	w, client := serve(t)
	g, before := client.(crasher).guard, map[string]uint64{}
	for _, step := range []struct {
		offered []netip.Addr
		want    netip.Addr
	}{{[]netip.Addr{first}, first}, {[]netip.Addr{second, first}, first}, {[]netip.Addr{second}, second}, {nil, sent}} {
		g.Show(sent, step.offered)
		port := ft.Serve(t, ft.Echo)
		c := dialFrom(t, guest, "tcp", fmt.Sprint(sent, ":", port))
		ft.Send(t, c, "hello")
		ft.Expect(t, c, "hello")
		now := counted(&nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, "seen")
		if seen := step.want.String(); now[seen] == before[seen] || w.Asked(port).IP != sent {
			t.Errorf("with %v, the firewall saw %v, and the device %v", step.offered, now, w.Asked(port))
		}
		before = now
	}
	testkit.Check(t, client.Close())
	if _, err := new(nftables.Conn).ListTableOfFamily(shownTable.Name, shownTable.Family); err == nil {
		t.Error("its table outlasts the client")
	}
}
