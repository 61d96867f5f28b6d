package authority

import (
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func gateAt(name, addr string) NodeSpec {
	s := spec(fleet.RoleRelay, name, addr)
	s.Pool = "hop:h1"
	return s
}

func innerAt(name, addr string, hopAddrs ...string) NodeSpec {
	s := spec(fleet.RoleRelay, name, addr)
	s.Pool, s.Hop = "friends", "h1"
	for _, text := range hopAddrs {
		s.HopAddrs = append(s.HopAddrs, netip.MustParseAddrPort(text))
	}
	return s
}

// withHop has the exit e1 at 192.0.2.1, r1 at .2, the gate g1 at .3 and the inner relay i1 at .4.
func withHop(t *testing.T) *Authority {
	a := newNetwork(t, 1)
	testkit.Must(a.AddNode(gateAt("g1", "192.0.2.3:443"), ""))
	testkit.Must(a.AddNode(innerAt("i1", "192.0.2.4:443", "203.0.113.1:443", "203.0.113.1:8443"), ""))
	return a
}

func TestOnlyTheChosenLinksNameAHop(t *testing.T) {
	a := withHop(t)
	testkit.Check(t, a.SetMirrors([]fleet.Mirror{{URL: "https://files.example/", Addr: netip.MustParseAddrPort("192.0.2.2:8443")}}))
	for pool, want := range map[string][]string{
		"":        {"192.0.2.2:1"},
		"friends": {"203.0.113.1:443", "203.0.113.1:8443"},
		"hop:h1":  {"192.0.2.3:443"},
	} {
		link := testkit.Must(a.AddUser(fmt.Sprint("u", len(pool)), fleet.Account{Pool: pool})).String()
		invite := testkit.Must(fleet.ParseInvite(link))
		var dialled []string
		for _, r := range fleet.ByAddress(invite.Addresses()) {
			dialled = append(dialled, r.Addr.String())
		}
		if !reflect.DeepEqual(dialled, want) {
			t.Errorf("the pool %q dials %v, and not %v", pool, dialled, want)
		}
		if isHop := pool == "hop:h1"; (len(invite.Mirrors) == 0) != isHop {
			t.Errorf("the pool %q is told of the mirrors %v", pool, invite.Mirrors)
		}
	}
}

func TestNoMirrorSharesTheAddressOfAHopOrAGate(t *testing.T) {
	a := withHop(t)
	at := func(ip string) fleet.Mirror {
		return fleet.Mirror{URL: "https://" + ip + "/", Addr: netip.MustParseAddrPort(ip + ":443")}
	}
	refused := func(what string, err error) {
		if err == nil || !strings.Contains(err.Error(), "with a mirror") {
			t.Errorf("%s: %v", what, err)
		}
	}
	for _, ip := range []string{"203.0.113.1", "192.0.2.3"} {
		refused("a mirror at "+ip, a.SetMirrors([]fleet.Mirror{at(ip)}))
		refused("pages at "+ip, a.SetPages(Pages{Host: at(ip)}))
	}
	testkit.Check(t, a.SetMirrors([]fleet.Mirror{at("198.51.100.1")}))
	testkit.Check(t, a.SetPages(Pages{Host: at("198.51.100.2")}))
	for _, ip := range []string{"198.51.100.1", "198.51.100.2"} {
		_, err := a.AddNode(gateAt("g2", ip+":443"), "")
		refused("a gate at "+ip, err)
		_, err = a.AddNode(innerAt("i2", "192.0.2.5:443", ip+":9443"), "")
		refused("a hop at "+ip, err)
	}
}

func TestAHopReachesOnlyItsOwnInnerRelays(t *testing.T) {
	a := withHop(t)
	another := innerAt("i2", "192.0.2.5:443", "203.0.113.2:443")
	another.Hop = "h2"
	testkit.Must(a.AddNode(another, ""))
	innerOf := func(pool string) fleet.InnerRelays { return a.Roster().Rank(fleet.Account{Pool: pool}).Inner }
	i1 := netip.MustParseAddrPort("192.0.2.4:443")
	if got := innerOf("hop:h1"); !reflect.DeepEqual(got, fleet.InnerRelays{443: i1, 8443: i1}) {
		t.Errorf("the hop reaches %v", got)
	}
	testkit.Must(a.ChangeNode("i1", "", retire))
	if len(innerOf("hop:h1"))+len(innerOf("friends"))+len(innerOf("")) > 0 {
		t.Error("a retired relay is reached, or a person's account has inner relays")
	}
}

func TestNodesThatWouldBetrayOthersToAHopAreRefused(t *testing.T) {
	a := withHop(t)
	inPool := func(pool string, s NodeSpec) NodeSpec {
		s.Pool = pool
		return s
	}
	spareAtExit := gateAt("n", "192.0.2.9:443")
	spareAtExit.Spares = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:443")}
	for name, c := range map[string]struct {
		NodeSpec
		cause string
	}{
		"a gate at an exit":           {gateAt("n", "192.0.2.1:443"), "cannot share"},
		"a gate's spare at an exit":   {spareAtExit, "cannot share"},
		"a gate at a relay":           {gateAt("n", "192.0.2.2:443"), "cannot share"},
		"another hop's gate at one":   {inPool("hop:h2", gateAt("n", "192.0.2.3:444")), "cannot share"},
		"an exit at a gate":           {spec(fleet.RoleExit, "n", "192.0.2.3:7000"), "cannot share"},
		"an exit at an inner relay":   {spec(fleet.RoleExit, "n", "192.0.2.4:7000"), "cannot share"},
		"an inner relay at an exit":   {innerAt("n", "192.0.2.1:443", "203.0.113.1:444"), "cannot share"},
		"an inner relay at a gate":    {innerAt("n", "192.0.2.3:444", "203.0.113.1:444"), "cannot share"},
		"a relay on the hop":          {spec(fleet.RoleRelay, "n", "203.0.113.1:444"), "a server of its own"},
		"a port that is taken":        {innerAt("n", "192.0.2.9:443", "203.0.113.7:8443"), "cannot lead to both"},
		"a hop in everybody's links":  {inPool("", innerAt("n", "192.0.2.9:443", "203.0.113.1:444")), "needs a pool"},
		"a hop with no address":       {innerAt("n", "192.0.2.9:443"), "go together"},
		"a hop whose name is unfit":   {inPool("hop:Far too long", gateAt("n", "192.0.2.9:443")), "1 to 8"},
		"a hop whose name is missing": {inPool("hop:", gateAt("n", "192.0.2.9:443")), "1 to 8"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := a.AddNode(c.NodeSpec, "")
			wantError(t, err, c.cause)
		})
	}
	testkit.Must(a.AddNode(gateAt("g2", "192.0.2.3:444"), ""))
}

func TestAnAccountStaysAHopsOrAPersons(t *testing.T) {
	a := withHop(t)
	testkit.Must(a.AddUser("hop", fleet.Account{Pool: "hop:h1"}))
	testkit.Must(a.AddUser("ada", fleet.Account{}))
	for name, pool := range map[string]string{"hop": "", "ada": "hop:h1"} {
		wantError(t, a.Amend(testkit.Must(a.FindUsers(name)), func(terms *fleet.Account) { terms.Pool = pool }), "into or out of")
	}
	testkit.Check(t, a.Amend(testkit.Must(a.FindUsers("ada")), func(terms *fleet.Account) { terms.Pool = "friends" }))
}

func TestAnotherCopyOfTheFolderKeepsARelayBehindItsHop(t *testing.T) {
	a := newNetwork(t, 1)
	older := copyOf(t, a)
	testkit.Must(a.AddNode(innerAt("i1", "192.0.2.4:443", "203.0.113.1:443"), ""))
	testkit.Check(t, a.LogNodes())
	pull(older, atAnExit(a))
	file := testkit.Must(older.ChangeNode("i1", "", func(*NodeSpec, *fleet.State) error { return nil }))
	if hop, addrs, _ := file.Record.Relay.Hop(); hop != "h1" || len(addrs) != 1 {
		t.Errorf("signed again, the relay is behind %q at %v", hop, addrs)
	}
}

func TestARelayStaysAGateOrAnOrdinaryOne(t *testing.T) {
	a := withHop(t)
	for _, move := range [][2]string{{"r1", "hop:h1"}, {"g1", ""}, {"g1", "hop:h2"}} {
		_, err := a.ChangeNode(move[0], "", func(s *NodeSpec, _ *fleet.State) error {
			s.Pool = move[1]
			return nil
		})
		if err == nil || !strings.Contains(err.Error(), "into or out of a hop's pool") {
			t.Errorf("moving %s to the pool %q gave: %v", move[0], move[1], err)
		}
	}
}

func TestAReplacedLinkStillSaysWhetherItIsAHops(t *testing.T) {
	a := withHop(t)
	for name, pool := range map[string]string{"hop": "hop:h1", "ada": ""} {
		testkit.Must(a.AddUser(name, fleet.Account{Pool: pool}))
		testkit.Check(t, a.ReplaceLink(testkit.Must(a.FindUsers(name))[0]))
		link := a.InviteTo(testkit.Must(a.FindUsers(name))[0]).String()
		invite := testkit.Must(fleet.ParseInvite("larchway:// links are secret: " + link))
		if invite.IsHop() != (name == "hop") || invite.String() != link {
			t.Errorf("%s's link is a hop's: %t; it is written as it was read: %t", name, invite.IsHop(), invite.String() == link)
		}
	}
}
