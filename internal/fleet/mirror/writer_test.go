package mirror

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func newWriter(t testing.TB, relays, accounts int) *Writer {
	signer := fleet.NewSigner([32]byte{1})
	enrolled := make([]fleet.Account, accounts)
	for i := range enrolled {
		enrolled[i].ID = fleet.AccountID(i)
	}
	records := []*fleet.Record{testkit.Must(signer.SignRecord(fleet.Record{Enrolled: fleet.Enrol(enrolled)}))}
	for i := range relays {
		records = append(records, testkit.Must(signer.SignRecord(fleet.Record{Relay: &fleet.Relay{
			ID: fleet.NodeID(i + 1), Addr: netip.MustParseAddrPort(fmt.Sprint("192.0.2.1:", i+1)), ServerName: "example.org",
		}})))
	}
	return &Writer{Node: &nodefile.Node{Settings: nodefile.Settings{MirrorDir: t.TempDir()}}, Ledger: ledger.New(signer.Public(), records)}
}

// Files that stayed as they were would tell a mirror whose relays had not moved.
func TestEveryFileChangesInEveryRound(t *testing.T) {
	w, seen := newWriter(t, 20, 10), map[string]bool{}
	for range 2 {
		testkit.Must(w.round(t.Context()))
		for _, path := range testkit.Must(filepath.Glob(filepath.Join(w.Node.MirrorDir, "*", "*"))) {
			seen[string(testkit.Must(os.ReadFile(path)))] = true
		}
	}
	if len(seen) != 20 {
		t.Errorf("%d different files in two rounds of ten", len(seen))
	}
}

func BenchmarkRound(b *testing.B) {
	w, files := newWriter(b, 400, fleet.MaxRevokedPerRecord), 0
	for b.Loop() {
		files += testkit.Must(w.round(b.Context()))
	}
	b.ReportMetric(float64(files)/b.Elapsed().Seconds(), "files/s")
}

func TestAnAccountsFileIsEmptiedWhenItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, account := newWriter(t, 3, 2), fleet.Account{ID: 9, Expires: time.Now().Add(time.Hour)}
		w.Ready, w.Log = func() bool { return true }, slog.New(slog.DiscardHandler)
		enrolled := fleet.Record{Revision: 1, Enrolled: fleet.Enrol([]fleet.Account{account})}
		testkit.Must(w.Ledger.Add(testkit.Must(fleet.NewSigner([32]byte{1}).SignRecord(enrolled)).Signed))
		go w.Run(t.Context())
		key := fleet.MirrorKeyOf(w.Node.MirrorKey, account.ID)
		for _, expired := range []bool{false, true} {
			time.Sleep(40 * time.Minute)
			synctest.Wait()
			_, list, err := key.Open(testkit.Must(os.ReadFile(filepath.Join(w.Node.MirrorDir, key.Path()))))
			if err != nil || (len(list) == 0) != expired {
				t.Errorf("expired %t: a list of %d bytes, %v", expired, len(list), err)
			}
		}
	})
}
