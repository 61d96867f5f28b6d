package distributor

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/entry"
)

type relaysOnly struct {
	world
	records []*fleet.Record
}

func (s *relaysOnly) Nodes() []*fleet.Record { return s.records }

const onlineOneIn = 5

// mirrored starts to write the files of a fleet with four addresses on each relay. The function that it returns
// burns some of those, adds others, logs how long it took for every new address to be in the files, and returns how many changed.
func mirrored(t testing.TB, accounts, relays int) func(burned, added int) int {
	source, signer, serial := new(relaysOnly), fleet.NewSigner([32]byte{1}), 0
	next := func() fleet.Relay {
		serial++
		return fleet.Relay{ID: uint16(1 + serial%relays), Addr: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(serial)), ServerName: "example.org"}
	}
	for range relays {
		source.records = append(source.records, testkit.Must(signer.SignRecord(fleet.Record{Relay: new(next())})))
	}
	d := testkit.Must(New(Config{Source: source, StateDir: t.TempDir(), MirrorDir: t.TempDir(), PerDay: 1, Cells: cells.Defaults, Log: slog.New(slog.DiscardHandler)}))
	all := make([]fleet.Account, accounts)
	for i := range all {
		all[i].ID = fleet.AccountID(i)
	}
	d.core.setAccounts(0, all, 0)
	for a := 0; a < accounts; a += onlineOneIn {
		d.core.present[cells.Account(a)] = new(presence)
	}
	d.version = entry.ID{1}
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	t.Cleanup(func() { stop(); writing.Wait() })
	start := sync.OnceFunc(func() { writing.Go(func() { d.mirror.Run(ctx) }) })

	change := func(burned, added int) int {
		began, want := time.Now(), map[fleet.AccountID]uint64{}
		d.with(func(c *core, now Time) {
			for _, a := range c.sorted()[:burned] {
				c.burn(now, a)
			}
			for range added {
				c.add(now, next())
			}
			for range cells.Defaults.Lanes {
				c.table.Assign(now, cells.Supply{})
			}
			_, joined := c.table.TakeChanged()
			for _, a := range slices.Compact(slices.Sorted(slices.Values(joined))) {
				c.changed(a)
				want[c.IDs[a]] = c.filedList(now, c.IDs[a]).Digest()
			}
		})
		start()
		var last, lastOnline time.Duration
		for id, digest := range want {
			key := fleet.MirrorKeyOf(source.Secret(""), fleet.Account{ID: id})
			path := filepath.Join(d.config.MirrorDir, key.Path())
			for deadline := time.Now().Add(20 * testkit.Patience); ; time.Sleep(10 * time.Millisecond) {
				file, _ := os.ReadFile(path) // it may be missing or half written
				_, _, sealed, _ := key.Open(file)
				if list, _ := source.AccountKey(all[id]).OpenList(sealed); list.Digest() == digest {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("the file of %s has %+v", id, list)
				}
			}
			took := testkit.Must(os.Stat(path)).ModTime().Sub(began)
			if last = max(last, took); id%onlineOneIn == 0 {
				lastOnline = max(lastOnline, took)
			}
		}
		t.Logf("%d addresses burned: %d files in %v, and those of accounts with sessions in %v", burned, len(want), last, lastOnline)
		return len(want)
	}
	change(0, 4*relays)
	return change
}

func TestANewAddressReachesTheMirrorsFiles(t *testing.T) {
	t.Parallel()
	if files := mirrored(t, 200, 5)(1, 3); files == 0 || files > 100 {
		t.Errorf("one burn changed %d files of 200", files)
	}
}

func TestTheFilesOfAccountsWithSessionsGoFirst(t *testing.T) {
	c, last := newCore(Config{MirrorDir: "m"}, state{}, rand.NewPCG(1, 1)), cells.Account(2*filesAtOnce)
	c.present[last] = new(presence)
	for a := range last + 1 {
		c.changed(c.enrol(fleet.Account{ID: fleet.AccountID(a)}, cells.Senior))
	}
	var all, some []fleet.Account
	for more := true; more; all = append(all, some...) {
		some, more = files{&Distributor{core: c}}.Changed()
	}
	if all[0].ID != c.IDs[last] || len(all) != len(c.IDs) {
		t.Errorf("%d files were to be written, and first that of %v", len(all), all[0].ID)
	}
}

// It writes 6 GB. Run it with -benchtime 1x.
func BenchmarkTheMirrorOfTheWholeFleet(b *testing.B) {
	change := mirrored(b, 1_500_000, 400)
	for _, burned := range []int{1, 1, 1, 40, 1140} {
		change(burned, min(3*burned, 400))
	}
}
