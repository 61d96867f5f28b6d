package login

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover/identity"
)

var relay = carrier.Target{Addr: netip.MustParseAddrPort("192.0.2.1:443"), Kind: carrier.TLS, Secret: carrier.Secret{1}, ServerName: "relay.example"}

func request(t carrier.Target) *http.Request {
	header, _ := Header(t)
	return &http.Request{Header: header}
}

func TestCookieOpensOneCarrierOfItsKind(t *testing.T) {
	door := NewDoor(relay.Secret, 10)
	header, want := Header(relay)
	r := &http.Request{Header: header}
	if _, _, ok := door.Admit(r, carrier.QUIC); ok {
		t.Error("admitted as the other kind")
	}
	id, key, ok := door.Admit(r, carrier.TLS)
	if !ok || key != want || id.Kind() != carrier.TLS {
		t.Fatalf("got %v, %v; same key: %v", id, ok, key == want)
	}
	door.Leave(id)
	if _, _, ok := door.Admit(r, carrier.TLS); ok {
		t.Error("admitted twice")
	}
}

func TestLeavingMakesRoom(t *testing.T) {
	door := NewDoor(relay.Secret, 1)
	first, _, _ := door.Admit(request(relay), carrier.TLS)
	if _, _, ok := door.Admit(request(relay), carrier.TLS); ok {
		t.Error("admitted over the limit")
	}
	door.Leave(first)
	if id, _, ok := door.Admit(request(relay), carrier.TLS); !ok || id == first {
		t.Errorf("after %d left: %d, %v", first, id, ok)
	}
}

func TestALoginThatFindsNoRoomIsKeptFromTheSite(t *testing.T) {
	door, first := NewDoor(relay.Secret, 0), request(relay)
	first.Header.Set("Sec-Websocket-Protocol", "lossy")
	repeat := first.Clone(t.Context())
	if door.Admit(first, carrier.TLS); len(first.Header) != 1 {
		t.Errorf("the site would get %v", first.Header)
	}
	if door.Admit(repeat, carrier.TLS); len(repeat.Header) != 3 {
		t.Errorf("a repeat is not treated as a stranger's request: %v", repeat.Header)
	}
}

func TestOneAddressCannotKeepOthersOut(t *testing.T) {
	door, evicted := NewDoor(relay.Secret, 4), make(chan carrier.ID, 4)
	door.OnEvict(func(id carrier.ID) { evicted <- id })
	admit := func(from string) (carrier.ID, bool) {
		r := request(relay)
		r.RemoteAddr = from
		id, _, ok := door.Admit(r, carrier.TLS)
		return id, ok
	}
	var held []carrier.ID
	for id, ok := admit("192.0.2.66:1"); ok; id, ok = admit("192.0.2.66:2") {
		held = append(held, id)
	}
	for i, from := range []string{"192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1"} {
		if _, ok := admit(from); !ok || <-evicted != held[i] {
			t.Fatalf("%s did not take the place of the hog's oldest", from)
		}
		door.Leave(held[i])
	}
	if _, ok := admit("192.0.2.4:1"); ok || len(held) != 4 {
		t.Errorf("an address's only carrier made way, or the hog had %d of 4", len(held))
	}
}

func TestOneAddressCannotKeepOthersOutBehindAProxy(t *testing.T) {
	for _, c := range []struct {
		why         string
		behindProxy bool
		hog, other  string
		admitted    bool
	}{
		{"another client", true, "192.0.2.66", "192.0.2.1", true},
		{"the same client, with a header of its own", true, "192.0.2.66", "192.0.2.1, 192.0.2.66", false},
		{"a proxy that sets no header", true, "", "192.0.2.1", false},
		{"no proxy", false, "192.0.2.66", "192.0.2.1", false},
	} {
		door := NewDoor(relay.Secret, 4)
		door.BehindProxy = c.behindProxy
		door.OnEvict(door.Leave)
		admit := func(hops string) bool {
			r := request(relay)
			r.RemoteAddr = "127.0.0.1:1"
			r.Header.Set("X-Forwarded-For", hops)
			_, _, ok := door.Admit(r, carrier.TLS)
			return ok
		}
		for range 4 {
			admit(c.hog)
		}
		if got := admit(c.other); got != c.admitted {
			t.Errorf("%s: admitted: %v", c.why, got)
		}
	}
}

// In each arrangement U is the user's address, N a number of his, and E the address of whichever server of the CDN he has reached.
// F is what he has put in the header himself, which a proxy that appends leaves there.
func TestOneAddressCannotKeepOthersOutBehindAnyChainOfProxies(t *testing.T) {
	for _, headers := range [][]string{
		{"X-Forwarded-For: FU"},
		{"X-Forwarded-For: FU, E"},
		{"X-Forwarded-For: FU,E, 10.0.0.1"},
		{"X-Forwarded-For: FU", "X-Forwarded-For: E"},
		{"X-Forwarded-For: FU:PORT, E:PORT"},
		{"X-Forwarded-For: F[2001:db8:N::PORT]:PORT, E"},
		{"X-Forwarded-For: F::ffff:U"},
		{"X-Forwarded-For: E", "CF-Connecting-IP: U"},
		{"X-Forwarded-For: E", "CloudFront-Viewer-Address: 2001:db8:N:0:0:0:0:PORT:PORT"},
		{"X-Forwarded-For: F", "X-Real-IP: U"},
		{`Forwarded: Fproto=https;For="U:PORT", for=E;by=_hidden`},
	} {
		for _, forges := range []bool{false, true} {
			door := NewDoor(relay.Secret, 4)
			door.BehindProxy = true
			door.OnEvict(door.Leave)
			dials := 0
			admit := func(user int, forges bool) bool {
				dials++
				r, forged := request(relay), ""
				r.RemoteAddr = "127.0.0.1:1"
				if forges {
					forged = fmt.Sprintf("203.0.113.%d, ", dials)
					r.Header.Set("True-Client-IP", fmt.Sprint("203.0.113.", dials))
				}
				fill := strings.NewReplacer("For=", "For=", "PORT", fmt.Sprint(1000+dials), "F", forged,
					"U", fmt.Sprint("192.0.2.", user), "N", fmt.Sprint(user), "E", fmt.Sprint("198.51.100.", dials))
				for _, line := range headers {
					name, value, _ := strings.Cut(line, ": ")
					r.Header.Add(name, strings.TrimSuffix(fill.Replace(value), ", "))
				}
				_, _, ok := door.Admit(r, carrier.TLS)
				return ok
			}
			for range 4 {
				admit(66, forges)
			}
			if !admit(1, false) || admit(66, forges) {
				t.Errorf("with %q and a hog that forges (%t), another was refused or the hog got more", headers, forges)
			}
		}
	}
}

func TestMemoryOfCookiesIsBounded(t *testing.T) {
	door := NewDoor(relay.Secret, 1)
	numbered := func(i int) Nonce { return Nonce{byte(i), byte(i >> 8), byte(i >> 16)} }
	const total = 2*remembered + 1
	for i := range total {
		id, _ := door.enter(door.Seen.first(numbered(i)), carrier.TLS, originAt(netip.Addr{}))
		door.Leave(id)
	}
	if _, ok := door.enter(door.Seen.first(numbered(total-remembered)), carrier.TLS, originAt(netip.Addr{})); ok {
		t.Error("forgot a cookie too soon")
	}
	if n := door.Seen.nonces.Len(); n > 2*remembered {
		t.Errorf("holds %d cookies", n)
	}
}

func FuzzDoor(f *testing.F) {
	stranger := relay
	stranger.Secret[1]++
	f.Add(request(stranger).Header.Get("Cookie"))
	f.Add(cookieName(relay.Secret) + "=AAAA")
	f.Fuzz(func(t *testing.T, cookie string) {
		if _, _, ok := NewDoor(relay.Secret, 1).Admit(&http.Request{Header: http.Header{"Cookie": {cookie}}}, carrier.TLS); ok {
			t.Fatal("admitted without the secret")
		}
	})
}

func TestOnlyAClockThatIsAheadOfAnUnpinnedCertificateMatters(t *testing.T) {
	key := identity.Seed{1}.Key()
	for year, unpinned := range map[int]error{1999: carrier.ErrCertificate, 2200: nil} {
		start := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{relay.ServerName}, NotBefore: start, NotAfter: start.AddDate(0, 3, 0)}
		der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		cert, _ := x509.ParseCertificate(der)
		trusting := x509.NewCertPool()
		trusting.AddCert(cert)
		for _, c := range []struct {
			name  string
			pin   carrier.Pin
			roots *x509.CertPool
			want  error
		}{
			{relay.ServerName, carrier.Pin{}, trusting, unpinned},
			{"other.example", identity.Seed{1}.Pin(), x509.NewCertPool(), nil},
			{"other.example", carrier.Pin{}, trusting, carrier.ErrCertificate},
			{relay.ServerName, carrier.Pin{}, x509.NewCertPool(), carrier.ErrCertificate},
			{relay.ServerName, identity.Seed{2}.Pin(), trusting, carrier.ErrCertificate},
		} {
			err := Verifier(carrier.Target{ServerName: c.name, Pin: c.pin}, c.roots)([][]byte{der}, nil)
			if !errors.Is(err, c.want) {
				t.Errorf("year %d, %s, pin %x: got %v, want %v", year, c.name, c.pin, err, c.want)
			}
		}
	}
}
