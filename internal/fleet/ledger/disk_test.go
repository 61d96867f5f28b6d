package ledger

import (
	"log/slog"
	"net/netip"
	"os"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func openIn(dir string, records ...*fleet.Record) (*Ledger, error) {
	return Open(dir, &fleet.Identity{Authority: signer.Public(), ID: 1}, records, slog.New(slog.DiscardHandler))
}

func TestALogThatIsRemovedOrEmptiedIsWrittenAgain(t *testing.T) {
	for _, spoil := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		dir := t.TempDir()
		l := testkit.Must(openIn(dir))
		testkit.Must(l.Add(revocation(signer, 1)))
		testkit.Check(t, spoil(l.disk.log.Path))
		if testkit.Check(t, l.Saved()); !testkit.Must(openIn(dir)).Revoked(1) {
			t.Error("a revocation that counts as saved is not on the disk")
		}
	}
}

func TestAnEmptyFolderOpensOnAFullDisk(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	dir, free := t.TempDir(), testkit.FullDisk(t)
	l, err := openIn(dir, testkit.Must(fleet.ParseRecord(revocation(signer, 1))))
	if testkit.Check(t, err); l.Saved() == nil {
		t.Error("the records count as saved")
	}
	free()
	l.disk.tried = time.Time{}
	if testkit.Check(t, l.Saved()); !testkit.Must(openIn(dir)).Revoked(1) {
		t.Error("the records never reached the disk")
	}
}

func TestRecordsTakeEffectWhileTheDiskStalls(t *testing.T) {
	dir := t.TempDir()
	l, answered := testkit.Must(openIn(dir)), make(chan error)
	l.disk.mu.Lock() // as a write does
	go func() {
		testkit.Must(l.Add(revocation(signer, 1)))
		testkit.Must(l.Add(revocation(signer, 2)))
		answered <- l.Saved()
	}()
	if err := testkit.Receive(t, answered); err == nil || !l.Revoked(1) || !l.Revoked(2) {
		t.Errorf("saved: %v; revoked: %t and %t", err, l.Revoked(1), l.Revoked(2))
	}
	l.disk.mu.Unlock()
	testkit.Eventually(t, "the records to be saved", func() bool { return l.Saved() == nil })
	if stored := testkit.Must(openIn(dir)); !stored.Revoked(1) || !stored.Revoked(2) {
		t.Error("a revocation that counts as saved is not on the disk")
	}
}

func TestARecordHasItsTimeOfArrivalWhileTheDiskStalls(t *testing.T) {
	l, done := testkit.Must(openIn(t.TempDir())), make(chan struct{})
	relay := &fleet.Relay{ID: 7, Addr: netip.MustParseAddrPort("192.0.2.1:443"), ServerName: "example.org"}
	l.disk.mu.Lock()
	go func() {
		defer close(done)
		testkit.Must(l.Add(testkit.Must(signer.SignRecord(fleet.Record{Revision: 1, Relay: relay})).Signed))
	}()
	testkit.Eventually(t, "the record to take effect", func() bool { return l.Node(relay.ID) != nil })
	if l.Arrived(relay.ID).IsZero() {
		t.Error("the record is in effect, and has not arrived")
	}
	l.disk.mu.Unlock()
	<-done
	testkit.Eventually(t, "the record to be saved", func() bool { return l.Saved() == nil })
}
