package mirror

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
)

func newWriter(t testing.TB, relays, accounts int) *Writer {
	signer := fleet.NewSigner([32]byte{1})
	enrolled := make([]fleet.Account, accounts)
	for i := range enrolled {
		enrolled[i].ID = fleet.AccountID(i)
	}
	var records []*fleet.Record
	for i := range relays {
		records = append(records, testkit.Must(signer.SignRecord(fleet.Record{Relay: &fleet.Relay{
			ID: fleet.NodeID(i + 1), Addr: netip.MustParseAddrPort(fmt.Sprint("192.0.2.1:", i+1)), ServerName: "example.org",
		}})))
	}
	w := &Writer{Dir: t.TempDir(), Source: FromLedger(ledger.New(signer.Public(), records), func() bool { return true })}
	enrol(w, enrolled...)
	return w
}

func enrol(w *Writer, accounts ...fleet.Account) {
	var rows []entry.Row
	for _, a := range accounts {
		expiry := entry.Cell{Field: entry.Expires, Stamp: entry.Issued, Value: entry.Term(a, entry.Expires)}
		rows = append(rows, entry.Row{Key: uint64(a.ID), Cells: entry.NewCells(entry.Cell{Field: entry.Name}, expiry)})
	}
	testkit.Must(w.Source.(ledgerSource).Add(entry.Sign(fleet.NewSigner([32]byte{1}), 1, entry.ID{}, entry.Accounts, rows).Signed))
}

func TestOnlyTheFilesThatChangeAreWritten(t *testing.T) {
	const relays, accounts = 60, 200
	w, signer := newWriter(t, relays, accounts), fleet.NewSigner([32]byte{1})
	expect := func(when string, want int) {
		t.Helper()
		if files := testkit.Must(w.round(t.Context())); files != want {
			t.Errorf("%s, %d files were written and not %d", when, files, want)
		}
		for a := range w.Source.Accounts() {
			key := fleet.MirrorKeyOf(w.Key, a)
			asOf, got, _, err := key.Open(testkit.Must(os.ReadFile(filepath.Join(w.Dir, key.Path()))))
			if list, _ := w.roster.RelayList(a); err != nil || !bytes.Equal(got, list) || asOf != fleet.AsOf(w.Source.Nodes()) {
				t.Fatalf("%s, the file of %s is out of date: %v", when, a.ID, err)
			}
		}
	}
	expect("at first", accounts)
	expect("with no change", 0)

	moved := *w.Source.Nodes()[0].Relay
	moved.Addr = netip.MustParseAddrPort("198.51.100.1:443")
	leave := fleet.Delegation{Relay: moved.ID, Key: signer.Public(), Range: netip.MustParsePrefix("198.51.100.0/24"), Port: 443}
	move := testkit.Must(signer.SignMove(testkit.Must(fleet.ParseDelegation(testkit.Must(signer.SignDelegation(leave)))), 1, moved))
	users := 0
	for a := range w.Source.Accounts() {
		if active, _ := w.roster.Relays(a); slices.Contains(active, w.Source.Nodes()[0]) {
			users++
		}
	}
	testkit.Must(w.Source.(ledgerSource).Add(move.Signed))
	expect("after a move", users)

	testkit.Must(w.Source.(ledgerSource).Add(testkit.Must(signer.SignRecord(fleet.Record{Revision: 9 * fleet.RevisionStep, Relay: &moved})).Signed))
	expect("after the authority has dated every list anew", accounts)
	testkit.Check(t, os.RemoveAll(w.Dir))
	expect("after the folder was lost", accounts)
}

func BenchmarkRound(b *testing.B) {
	w, files := newWriter(b, 400, 4096), 0
	for b.Loop() {
		clear(w.written)
		files += testkit.Must(w.round(b.Context()))
	}
	b.ReportMetric(float64(files)/b.Elapsed().Seconds(), "files/s")
}

func TestAnAccountsFileIsEmptiedWhenItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, account := newWriter(t, 3, 2), fleet.Account{ID: 9, Expires: time.Now().Add(time.Hour)}
		w.Log = slog.New(slog.DiscardHandler)
		enrol(w, account)
		go w.Run(t.Context())
		key := fleet.MirrorKeyOf(w.Key, account)
		for _, expired := range []bool{false, true} {
			time.Sleep(40 * time.Minute)
			synctest.Wait()
			_, list, _, err := key.Open(testkit.Must(os.ReadFile(filepath.Join(w.Dir, key.Path()))))
			if err != nil || (len(list) == 0) != expired {
				t.Errorf("expired %t: a list of %d bytes, %v", expired, len(list), err)
			}
		}
	})
}

func TestALinkThatWasReplacedOpensNoLaterFile(t *testing.T) {
	w := newWriter(t, 3, 1)
	testkit.Must(w.round(t.Context()))
	leaked := fleet.Account{ID: 9}
	fresh := fleet.Account{ID: 9, Link: fleet.NewLink([32]byte{2}, 9)}
	testkit.Must(w.put(leaked, false, true))
	testkit.Must(w.put(fresh, false, true))
	w.asOf++
	testkit.Must(w.put(fresh, false, true))
	for account, want := range map[fleet.Account]uint64{leaked: w.asOf - 1, fresh: w.asOf} {
		key := fleet.MirrorKeyOf(w.Key, account)
		if asOf, _, _, err := key.Open(testkit.Must(os.ReadFile(filepath.Join(w.Dir, key.Path())))); asOf != want {
			t.Errorf("the link %x reads a list of %d, want %d: %v", account.Link, asOf, want, err)
		}
	}
}

func TestASuspendedAccountsFileIsEmpty(t *testing.T) {
	w := newWriter(t, 3, 1)
	testkit.Must(w.round(t.Context()))
	for _, suspended := range []bool{true, false} {
		a := fleet.Account{Suspended: suspended}
		testkit.Must(w.put(a, false, true))
		key := fleet.MirrorKeyOf(w.Key, a)
		if _, list, _, err := key.Open(testkit.Must(os.ReadFile(filepath.Join(w.Dir, key.Path())))); err != nil || (len(list) == 0) != suspended {
			t.Errorf("suspended: %v; its list has %d bytes, %v", suspended, len(list), err)
		}
	}
}

func TestAFileThatCannotBeWrittenHoldsUpNoOther(t *testing.T) {
	const accounts, blocked = 40, 20
	w := newWriter(t, 3, accounts)
	for id := range fleet.AccountID(blocked) {
		testkit.Check(t, os.MkdirAll(filepath.Join(w.Dir, fleet.MirrorKeyOf(w.Key, fleet.Account{ID: id}).Path()), 0o755))
	}
	if files, err := w.round(t.Context()); err == nil || files != accounts-blocked {
		t.Errorf("%d files were written: %v", files, err)
	}
}
