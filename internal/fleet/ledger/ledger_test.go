package ledger

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

var signer = fleet.NewSigner([32]byte{1})

func revocation(s fleet.Signer, id fleet.AccountID) []byte {
	return testkit.Must(s.SignRecord(fleet.Record{Revision: uint64(id), Revoked: []fleet.AccountID{id}})).Signed
}

func TestOrderOfArrivalDoesNotMatter(t *testing.T) {
	signed := [][]byte{revocation(signer, 1), revocation(signer, 2)}
	for revision, state := range []fleet.State{fleet.Active, fleet.Active, fleet.Retired} {
		relay := &fleet.Relay{ID: 7, Addr: netip.MustParseAddrPort("192.0.2.1:443"), ServerName: "example.org"}
		signed = append(signed, testkit.Must(signer.SignRecord(fleet.Record{Revision: uint64(revision), State: state, Relay: relay})).Signed)
	}
	want := New(signer.Public(), nil)
	testkit.Must(want.Add(signed...))
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		random.Shuffle(len(signed), func(i, j int) { signed[i], signed[j] = signed[j], signed[i] })
		l := New(signer.Public(), nil)
		testkit.Must(l.Add(signed...))
		if again := testkit.Must(l.Add(signed...)); len(again) > 0 || *l.Digests() != *want.Digests() || !l.Retired(7) || l.NumRevoked() != 2 {
			t.Fatal("the ledgers differ")
		}
	}
	if _, err := want.Add(revocation(fleet.NewSigner([32]byte{2}), 3)); !errors.Is(err, fleet.ErrSignature) || want.Revoked(3) {
		t.Errorf("a stranger's revocation: %v", err)
	}
}

// A folder restored from a backup can sign a retired node again, or give its id away.
func TestRetirementIsFinal(t *testing.T) {
	addr := netip.MustParseAddrPort("192.0.2.1:443")
	exit := &fleet.Exit{ID: 7, Addr: addr, Card: signer.SignCertificate(fleet.Certificate{Role: fleet.RoleExit, ID: 7})}
	retired := testkit.Must(signer.SignRecord(fleet.Record{Revision: 1, State: fleet.Retired, Exit: exit})).Signed
	for _, later := range []fleet.Record{
		{Revision: 2, Exit: exit},
		{Revision: 2, Relay: &fleet.Relay{ID: 7, Addr: addr, ServerName: "example.org"}},
	} {
		signed := testkit.Must(signer.SignRecord(later)).Signed
		for _, order := range [][][]byte{{retired, signed}, {signed, retired}} {
			l := New(signer.Public(), nil)
			if testkit.Must(l.Add(order...)); !l.Retired(7) {
				t.Errorf("%+v brings a retired exit back", later)
			}
		}
	}
}

func TestDisk(t *testing.T) {
	dir := t.TempDir()
	open := func(s fleet.Signer) *Ledger {
		return testkit.Must(Open(dir, &fleet.Identity{Authority: s.Public(), ID: 1}, nil, slog.New(slog.DiscardHandler)))
	}
	l := open(signer)
	testkit.Must(l.Add(revocation(signer, 1)))
	if !open(signer).Revoked(1) || open(fleet.NewSigner([32]byte{2})).Revoked(1) {
		t.Error("a revocation must outlive a restart, in its own network only")
	}

	// While the file cannot be written, records still count, and reach it later.
	path := l.disk.log.Path
	testkit.Must(0, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	if testkit.Must(l.Add(revocation(signer, 2))); !l.Revoked(2) {
		t.Error("a failed write lost a revocation")
	}
	testkit.Must(0, os.Remove(path))
	testkit.Must(l.Add(revocation(signer, 3)))
	if n := open(signer).NumRevoked(); n != 3 {
		t.Errorf("%d of 3 revocations are on the disk", n)
	}

	testkit.Must(0, os.WriteFile(path, append(testkit.Must(os.ReadFile(path)), "junk\n"...), 0o600))
	testkit.Must(open(signer).Add(revocation(signer, 4)))
	if n := open(signer).NumRevoked(); n != 4 {
		t.Errorf("%d of 4 revocations survived a damaged line", n)
	}
}
