package authority

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
)

func copyOf(t *testing.T, a *Authority) *Authority {
	dir := t.TempDir()
	testkit.Check(t, a.LogNodes())
	testkit.Check(t, os.CopyFS(dir, os.DirFS(a.dir)))
	other := testkit.Must(Open(dir))
	t.Cleanup(func() { other.Close() })
	return other
}

// atAnExit returns a ledger that has been given the logs of some folders.
func atAnExit(folders ...*Authority) *ledger.Ledger {
	l := ledger.New(folders[0].PublicKey(), nil)
	for _, a := range folders {
		testkit.Must(l.Add(testkit.Must(a.Entries())...))
	}
	return l
}

func pull(a *Authority, from *ledger.Ledger) News {
	var entries []*entry.Entry
	ids := testkit.Must(from.All().IDs(entry.AllBuckets()))
	for _, signed := range testkit.Must(from.All().Items(ids, 1<<30)) {
		entries = append(entries, testkit.Must(entry.Verify(a.PublicKey(), signed)))
	}
	testkit.Must(a.db.Add(entries))
	return testkit.Must(a.CatchUp(nil))
}

func sumOf(t *testing.T, a *Authority) (sum entry.ID) {
	testkit.Check(t, a.view(func(tx *logdb.Tx) error {
		sum = tx.Digests().Sum()
		return nil
	}))
	return sum
}

func addUsers(t testing.TB, a *Authority, n int) []User {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprint("u", i)
	}
	testkit.Check(t, a.AddUsers(names, fleet.Account{QuotaMB: 1}, func(string, *fleet.Invite) error { return nil }))
	return testkit.Must(a.FindUsers(names...))
}

// Three copies of a folder change the same accounts, each through whichever of three exits it happens to reach.
func TestForksMergeWithNothingLost(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(3) {
		random, first := rand.New(rand.NewPCG(seed, 0)), newNetwork(t, 1)
		users := addUsers(t, first, 40)
		folders, want := []*Authority{first, copyOf(t, first), copyOf(t, first)}, slices.Clone(users)
		exits := []*ledger.Ledger{atAnExit(first), atAnExit(first), atAnExit(first)}
		for range 30 {
			a, exit := folders[random.IntN(3)], exits[random.IntN(3)]
			if random.IntN(2) == 0 {
				pull(a, exit)
			}
			time.Sleep(time.Millisecond) // so that the later change has the later stamp
			testkit.Check(t, a.Batch(func() error {
				for _, i := range random.Perm(len(users))[:10] {
					n := random.Uint32N(3)
					edit := []func(*fleet.Account){func(a *fleet.Account) { a.QuotaMB = n }, func(a *fleet.Account) { a.RateKbit = n }}[random.IntN(2)]
					if random.IntN(40) == 0 {
						want[i].Revoked = testkit.Must(a.Revoke(users[i].ID)) >= 0
					} else if a.Amend(users[i:i+1], edit) == nil {
						edit(&want[i].Account)
					}
				}
				return nil
			}))
			testkit.Must(exit.Add(testkit.Must(a.Entries())...))
		}
		// The folders are lost but for one, which has only what the exits have.
		for _, exit := range exits {
			pull(first, exit)
		}
		if got := testkit.Must(first.usersThat(func(User) bool { return true })); !slices.EqualFunc(got, want, func(a, b User) bool { return a.Account == b.Account && a.Revoked == b.Revoked && a.Name == b.Name }) {
			t.Fatalf("seed %d: the folder has\n%v, want\n%v", seed, got, want)
		}
		for _, exit := range exits {
			testkit.Must(exit.Add(testkit.Must(first.Entries())...))
			if s := exit.Summary(); !s.Whole || s.Sum != sumOf(t, first) {
				t.Errorf("seed %d: an exit has other entries than the folder: %+v", seed, s)
			}
			for i, u := range want {
				if got := exit.Terms(users[i].Account); got != u.Account || exit.Revoked(u.ID) != u.Revoked {
					t.Errorf("seed %d: an exit has %+v, want %+v", seed, got, u)
				}
			}
		}
	}
}

func TestAForkOrAGapShows(t *testing.T) {
	a := newNetwork(t, 1)
	b := copyOf(t, a)
	testkit.Must(a.Revoke(1))
	testkit.Must(b.Revoke(2))
	both := atAnExit(a, b)
	if !atAnExit(a).Summary().Whole || both.Summary().Whole {
		t.Error("an exit does not tell a fork from one folder's log")
	}
	if !pull(a, both).Forked || pull(a, both).Forked || !atAnExit(a, b).Summary().Whole {
		t.Error("the folder does not notice the fork, or does not end it")
	}
	entries := testkit.Must(a.Entries())
	for i := 1; i < len(entries); i++ {
		l := ledger.New(a.PublicKey(), nil)
		if testkit.Must(l.Add(slices.Delete(slices.Clone(entries), i, i+1)...)); l.Summary().Whole {
			t.Errorf("entry %d can be withheld unnoticed", i)
		}
	}
}

func TestTheLogGrowsWithAccountsAndNotWithTheirHistory(t *testing.T) {
	testkit.Slow(t)
	a, random := newNetwork(t, 1), rand.New(rand.NewPCG(1, 2))
	users := addUsers(t, a, 1500)
	testkit.Check(t, a.Amend(users, func(a *fleet.Account) { a.Expires = time.Unix(2e9, 0) }))
	size := func() int { return len(slices.Concat(testkit.Must(a.Entries())...)) }
	exit, before := atAnExit(a), size()
	for range 4 {
		testkit.Check(t, a.Batch(func() error {
			for range len(users) {
				i := random.IntN(1 + random.IntN(len(users))) // some are renewed far more often
				testkit.Check(t, a.Amend(users[i:i+1], func(a *fleet.Account) { a.Expires = a.Expires.Add(time.Hour) }))
			}
			return nil
		}))
		entries := testkit.Must(a.Entries())
		testkit.Must(exit.Add(entries...))
		if size() > 2*before || len(entries) > 120 || exit.Summary().Sum != sumOf(t, a) {
			t.Fatalf("the log has grown from %d to %d bytes, in %d entries, or an exit keeps others", before, size(), len(entries))
		}
	}
}

func TestAClockThatWasOnceAheadUndoesNoChange(t *testing.T) {
	a := newNetwork(t, 1)
	users := addUsers(t, a, 1)
	ahead := entry.Cell{Field: entry.Quota, Stamp: entry.StampAt(uint64(time.Now().Add(time.Hour).UnixNano())), Value: []byte{5}}
	testkit.Check(t, a.update(func(tx *logdb.Tx) error {
		tx.Write(entry.Accounts, []entry.Row{{Key: uint64(users[0].ID), Cells: entry.NewCells(ahead)}})
		return nil
	}))
	exit := atAnExit(a)
	testkit.Check(t, a.Amend(users, func(a *fleet.Account) { a.QuotaMB = 3 }))
	if testkit.Must(exit.Add(testkit.Must(a.Entries())...)); exit.Terms(users[0].Account).QuotaMB != 3 {
		t.Errorf("the exit has %+v", exit.Terms(users[0].Account))
	}
}

func TestTheLogShowsNodesNoNameOrSeed(t *testing.T) {
	a := newNetwork(t, 1)
	testkit.Must(a.AddUser("a-rather-telling-name", fleet.Account{}))
	log, seed := string(slices.Concat(testkit.Must(a.Entries())...)), testkit.Must(a.Node("r1")).facts()["seed"]
	for _, secret := range []string{"telling", `"r1"`, seed} {
		if strings.Contains(log, secret) {
			t.Errorf("the log shows %s", secret)
		}
	}
}

func TestAFolderThatHasLostItsLogGetsItBack(t *testing.T) {
	a := newNetwork(t, 1)
	users, exit := addUsers(t, a, 3), atAnExit(a)
	testkit.Check(t, os.Remove(a.db.Path))
	testkit.Check(t, a.Close())
	b := testkit.Must(Open(a.dir))
	defer b.Close()
	if news := pull(b, exit); len(news.Merged)+len(news.IDConflicts) > 0 || !slices.Equal(testkit.Must(b.UsersInService()), users) {
		t.Errorf("it has %v, after %+v", testkit.Must(b.UsersInService()), news)
	}
}

func BenchmarkSingleRenewals(b *testing.B) {
	a, random := newNetwork(b, 1), rand.New(rand.NewPCG(1, 2))
	users := addUsers(b, a, 20_000)
	testkit.Check(b, a.Batch(func() error {
		for b.Loop() {
			i := random.IntN(len(users))
			testkit.Check(b, a.Amend(users[i:i+1], func(a *fleet.Account) { a.Expires = time.Unix(2e9, 0) }))
		}
		return nil
	}))
}

func TestAMirrorThatAnEarlierReleaseRemovedDoesNotReturnWithABackup(t *testing.T) {
	restoreAfterRemovingAMirror(t, 1e9)
}

// Release 0.2 signed nothing when the mirrors changed, so both copies are of one revision.
func TestAMirrorThatTheSecondReleaseRemovedDoesNotReturnWithABackup(t *testing.T) {
	testkit.KnownLimit(t, `^the removed mirror is back$`, "a mirror that release 0.2 removed can come back with a backup from before that")
	restoreAfterRemovingAMirror(t, 0)
}

func restoreAfterRemovingAMirror(t *testing.T, later uint64) {
	seed := randomSeed()
	earlier := func(revision uint64, mirrors ...fleet.Mirror) *Authority {
		dir := t.TempDir()
		mark := append(binary.BigEndian.AppendUint64([]byte{5}, revision), make([]byte, 1+15+8)...) // amends the account 0
		signed := fleet.NewSigner(fleet.DeriveKey(seed, "authority")).SignEntry(mark)
		testkit.Check(t, errors.Join(
			statefile.Save(filepath.Join(dir, keyFile), folderVersion, hex.EncodeToString(seed[:])),
			statefile.Save(filepath.Join(dir, mirrorsFile), folderVersion, mirrors),
			statefile.Log{Path: filepath.Join(dir, "amendments.log"), Version: folderVersion}.Append(base64.StdEncoding.AppendEncode(nil, signed))))
		a := testkit.Must(Open(dir))
		t.Cleanup(func() { a.Close() })
		return a
	}
	kept, removed := fleet.Mirror{URL: "https://kept.example/"}, fleet.Mirror{URL: "https://removed.example/"}
	backup, latest := earlier(1e18, kept, removed), earlier(1e18+later, kept)
	pull(backup, atAnExit(latest))
	if got := backup.Mirrors(); slices.Equal(got, []fleet.Mirror{kept, removed}) {
		t.Error("the removed mirror is back")
	} else if !slices.Equal(got, []fleet.Mirror{kept}) {
		t.Errorf("links name %v", got)
	}
}
