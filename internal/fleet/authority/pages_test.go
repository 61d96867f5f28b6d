package authority

import (
	"encoding/json"
	"net/netip"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

func mirrorAt(ip string) fleet.Mirror {
	return fleet.Mirror{URL: "https://" + ip + "/", Addr: netip.MustParseAddrPort(ip + ":443")}
}

func TestALinkNamesItsAddressFirstUnlessThatFallsWithItsRelay(t *testing.T) {
	a := testkit.Must(Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	testkit.Must(a.AddNode(NodeSpec{Role: fleet.RoleExit, Name: "e", Addr: netip.MustParseAddrPort("192.0.2.1:7000")}, ""))
	testkit.Must(a.AddNode(NodeSpec{Role: fleet.RoleRelay, Name: "r", Addr: netip.MustParseAddrPort("192.0.2.2:443")}, ""))
	testkit.Must(a.AddUser("ada", fleet.Account{}))
	expect := func(host, want string) {
		t.Helper()
		testkit.Check(t, a.SetPages(Pages{Host: mirrorAt(host)}))
		var got []string
		for _, m := range testkit.Must(fleet.ParseInvite(testkit.Must(a.Invite("ada")).String())).Mirrors {
			got = append(got, strings.TrimPrefix(m.Addr.Addr().String(), "192.0.2."))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("with pages at %s, the link names %v", host, got)
		}
	}
	expect("192.0.2.2", "2")
	testkit.Check(t, a.SetMirrors([]fleet.Mirror{mirrorAt("192.0.2.7"), mirrorAt("192.0.2.8"), mirrorAt("192.0.2.9")}))
	expect("192.0.2.2", "7 8 9")
	expect("192.0.2.3", "3 8 9")
}

func TestAPageLinksOnlyToTheWebAndToMail(t *testing.T) {
	for _, bad := range []string{"javascript:alert(1)", "data:text/html,x", "example.org", "https://", "https://example.org/a b", "mailto:"} {
		for _, p := range []Pages{{Support: bad}, {Renew: bad}, {Downloads: []Download{{"App", bad}}}} {
			if p.Validate() == nil {
				t.Errorf("%+v is taken", p)
			}
		}
	}
}

func TestACopyOfTheFolderChangesOnlyThePagesSettingThatItIsGiven(t *testing.T) {
	asInRelease05 := func(a *Authority, p Pages, _ ...string) error {
		return a.update(func(tx *logdb.Tx) error {
			a.setCell(tx, entry.Keys, 0, sharedMirrors+2, a.sealer.sealDetails(testkit.Must(json.Marshal(p))))
			return nil
		})
	}
	for name, move := range map[string]func(*Authority, Pages, ...string) error{"now": (*Authority).SetPages, "in release 0.5": asInRelease05} {
		a := testkit.Must(Init(filepath.Join(t.TempDir(), "net")))
		defer a.Close()
		old := Pages{Host: mirrorAt("192.0.2.1"), Downloads: []Download{{"App", "https://example.org/app"}}}
		old.Host.Pin[0] = 1
		testkit.Check(t, a.SetPages(old))
		backup := copyOf(t, a)
		testkit.Check(t, move(a, Pages{Host: mirrorAt("192.0.2.2"), Renew: "https://t.me/bot"}))
		old.Support = "https://t.me/help"
		testkit.Check(t, backup.SetPages(old, "support", "download"))
		pull(backup, atAnExit(a))
		want := Pages{Host: mirrorAt("192.0.2.2"), Support: old.Support, Renew: "https://t.me/bot", Downloads: old.Downloads}
		var whole Pages
		testkit.Check(t, backup.view(func(tx *logdb.Tx) error {
			c, _ := tx.Row(entry.Keys, 0).Get(sharedMirrors + 2)
			return json.Unmarshal(a.sealer.openDetails(c.Value), &whole)
		}))
		if got := backup.Pages(); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(whole, want) {
			t.Errorf("after a move %s they are %+v, and for release 0.5 %+v", name, got, whole)
		}
	}
}
