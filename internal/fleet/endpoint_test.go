package fleet

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

var secondAddr = netip.MustParseAddrPort("[2001:db8::2]:8443")

// laterEndpoints has an unknown kind with fields of its own, and then tls at a second address and quic at the relay's.
var laterEndpoints = Endpoints{"\xc8\x05\x80zone" +
	encodeEndpoints(Endpoint{Kind: carrier.TLS, Addr: secondAddr, Proxied: true}, Endpoint{Kind: carrier.QUIC})}

// throughGob stores an entry and reads it back, as the accounts service does.
func throughGob(t *testing.T, entry any) (r Relay) {
	var b bytes.Buffer
	testkit.Check(t, gob.NewEncoder(&b).Encode(entry))
	testkit.Check(t, gob.NewDecoder(&b).Decode(&r))
	return r
}

func TestReadersSkipUnknownKindsAndKeepThem(t *testing.T) {
	inv := sampleInvite()
	want := &inv.Relays[0]
	want.Endpoints = laterEndpoints

	signed := testkit.Must(signer.SignRecord(Record{Revision: want.Revision, Relay: want})).Signed
	var stored Relay
	if err := json.Unmarshal(testkit.Must(json.Marshal(want)), &stored); err != nil {
		t.Fatal(err)
	}
	for form, got := range map[string]Relay{
		"record": *testkit.Must(network.VerifyRecord(signed)).Relay,
		"link":   testkit.Must(ParseInvite(inv.String())).Relays[0],
		"state":  stored,
		"gob":    throughGob(t, want),
	} {
		if got != *want {
			t.Errorf("from a %s: %+v, want %+v", form, got, *want)
		}
	}
	offered := []Endpoint{{Kind: carrier.TLS, Addr: secondAddr, Proxied: true}, {Kind: carrier.QUIC, Addr: want.Addr, Proxied: false}}
	if got := slices.Collect(want.Offered()); !slices.Equal(got, offered) {
		t.Errorf("it offers %v, want %v", got, offered)
	}
	if inv.format() != 4 {
		t.Errorf("the link has format %d, which an earlier client would call damaged", inv.format())
	}
}

func TestARelayHasAnEntryForEachAddress(t *testing.T) {
	plain, unknown, two := sampleInvite().Relays[0], sampleInvite().Relays[1], sampleInvite().Relays[2]
	unknown.Endpoints, two.Endpoints = ListEndpoints(Endpoint{Kind: 200}), laterEndpoints
	first, second := two, two
	first.Addr, first.Endpoints = secondAddr, UsualEndpoints(true)
	second.Endpoints = ListEndpoints(Endpoint{Kind: carrier.QUIC})
	if got := ByAddress([]Relay{plain, unknown, two}); !slices.Equal(got, []Relay{plain, first, second}) {
		t.Errorf("the entries are %+v", got)
	}
}

func TestOnlyAReverseProxyEndsATargetsTLS(t *testing.T) {
	for list, want := range map[Endpoints]bool{
		UsualEndpoints(false): false, UsualEndpoints(true): true, EndpointsAtHop("h1", []netip.AddrPort{secondAddr}, false): false,
	} {
		r := sampleInvite().Relays[0]
		r.Endpoints = list
		if got := ByAddress([]Relay{r})[0].Target(carrier.TLS); got.BehindProxy != want {
			t.Errorf("the target is %+v", got)
		}
	}
}

func TestTheUsualEndpointsTakeNoRoom(t *testing.T) {
	want := len(sampleInvite().String())
	for _, list := range []Endpoints{
		ListEndpoints(Endpoint{Kind: carrier.QUIC}, Endpoint{Kind: carrier.TLS}),
		ListEndpoints(Endpoint{Kind: carrier.TLS, Proxied: true}),
	} {
		inv := sampleInvite()
		inv.Relays[0].Endpoints = list
		if link := inv.String(); len(link) != want || inv.format() != 2 {
			t.Errorf("the link has format %d and %d characters, want 2 and %d", inv.format(), len(link), want)
		}
		if got := testkit.Must(ParseInvite(inv.String())).Relays[0]; got != inv.Relays[0] {
			t.Errorf("it reads back as %+v", got)
		}
	}
}

func TestALinkWithOnlyUnknownKindsAsksForANewerRelease(t *testing.T) {
	inv := sampleInvite()
	for i := range inv.Relays {
		inv.Relays[i].Endpoints = ListEndpoints(Endpoint{Kind: 200})
	}
	if _, err := ParseInvite(inv.String()); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Errorf("the error is %v", err)
	}
}

func TestBadEndpointsAreNotSigned(t *testing.T) {
	for name, list := range map[string]Endpoints{
		"cut short":  {laterEndpoints.encoded[:10]},
		"no port":    ListEndpoints(Endpoint{Addr: netip.AddrPortFrom(secondAddr.Addr(), 0)}),
		"too long":   {strings.Repeat(laterEndpoints.encoded, 4)},
		"no address": {"\x01\x01\x02"},
	} {
		r := sampleInvite().Relays[0]
		r.Endpoints = list
		if _, err := signer.SignRecord(Record{Relay: &r}); err == nil {
			t.Errorf("%s: it was signed", name)
		}
	}
}

func TestADelegationBoundsEveryEndpoint(t *testing.T) {
	for addr, allowed := range map[string]bool{"198.51.100.9:443": true, "203.0.113.9:443": false} {
		g := newMoveRig()
		g.entry.Addr = netip.MustParseAddrPort("198.51.100.1:443")
		g.entry.Endpoints = ListEndpoints(Endpoint{Kind: carrier.QUIC}, Endpoint{Kind: 200, Addr: netip.MustParseAddrPort(addr)})
		if _, err := g.relay.SignMove(g.delegation, 1, g.entry); (err == nil) != allowed {
			t.Errorf("a move with an endpoint at %s: %v", addr, err)
		}
		if err := g.authority.Public().VerifyCellAddress(g.entry, g.delegation.Signed); (err == nil) != allowed {
			t.Errorf("a cell with an endpoint at %s: %v", addr, err)
		}
	}
}

func TestEntriesThatWereStoredWithoutEndpointsGetThem(t *testing.T) {
	const stored = `[{"ID":3,"Addr":"192.0.2.3:443","TLSOnly":true,"Tag":{"Number":7,"Turn":1}},{"ID":4,"Addr":"192.0.2.4:443","TLSOnly":false}]`
	var got []CellAddress
	if err := json.Unmarshal([]byte(stored), &got); err != nil {
		t.Fatal(err)
	}
	want := []CellAddress{
		{Relay{ID: 3, Addr: netip.MustParseAddrPort("192.0.2.3:443"), Endpoints: UsualEndpoints(true)}, CellTag{7, 1}},
		{Relay: Relay{ID: 4, Addr: netip.MustParseAddrPort("192.0.2.4:443")}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v, want %+v", got, want)
	}
	// The service stores only cells' entries, which were never TLSOnly.
	cell := struct {
		ID      NodeID
		Addr    netip.AddrPort
		TLSOnly bool
	}{ID: 4, Addr: want[1].Addr}
	if got := throughGob(t, cell); got != want[1].Relay {
		t.Errorf("from gob: %+v", got)
	}
}
