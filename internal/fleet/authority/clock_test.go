package authority

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

func TestAClockThatWasOnceAheadCostsNoEnrolment(t *testing.T) {
	a := newNetwork(t, 1)
	testkit.Check(t, a.SetMirrors([]fleet.Mirror{{URL: "https://example.org/", Addr: netip.MustParseAddrPort("192.0.2.9:443")}}))
	a.lastRevision = uint64(time.Now().Add(2 * time.Hour).UnixNano())
	testkit.Must(a.Revoke(1))
	for i := range 3 {
		a.Close()
		a = testkit.Must(Open(a.dir))
		testkit.Must(a.AddUser(fmt.Sprint("u", i), fleet.Account{}))
	}
	defer a.Close()
	if n := len(ledger.New(a.PublicKey(), testkit.Must(a.Records())).Enrolments()); n != 3 {
		t.Errorf("an exit would keep %d of 3 enrolments", n)
	}
}
