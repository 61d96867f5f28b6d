package directory

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func TestASlowDiskHoldsUpNeitherCallsNorAnUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeTime = time.Second
		var written atomic.Int64
		d := newDepot("")
		d.write = func(string, []byte) error {
			time.Sleep(writeTime)
			written.Add(1)
			return nil
		}
		for b := range ledger.Buckets {
			d.replace(bucketParcel{Bucket: uint8(b)}, parcel{1})
		}
		go d.keep(t.Context())

		began := time.Now()
		d.saveSoon()
		time.Sleep(writeTime / 2)
		d.saveSoon()
		d.saveSoon()
		if d.lend(); time.Since(began) > writeTime {
			t.Errorf("the folder was lent after %s", time.Since(began))
		}
		if time.Sleep(time.Hour); written.Load() != 1 {
			t.Errorf("%d parcels were written before it came back", written.Load())
		}
		d.reclaim()
		if time.Sleep(time.Hour); written.Load() != ledger.Buckets {
			t.Errorf("%d parcels were written in all", written.Load())
		}
	})
}

func TestATestimonyIsNotWrittenWhileTheFolderIsLent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		w := &Watcher{config: WatchConfig{Node: &nodefile.Node{Identity: new(fleet.Identity)}}, depot: newDepot(dir), ledger: ledger.New(fleet.PublicKey{}, nil)}
		go w.depot.keep(t.Context())
		w.depot.lend()
		testkit.Check(t, w.take(0, announceReply{Testimony: testimony("news")}, nil))
		if synctest.Wait(); len(testkit.Must(os.ReadDir(dir))) > 0 {
			t.Error("an upgrade would wait for that write with its sockets stopped")
		}
		w.depot.reclaim()
		if synctest.Wait(); string(newDepot(dir).carried()) != "news" {
			t.Error("it was never stored")
		}
	})
}

func TestATestimonyThatTheDiskRefusesIsTriedOnceACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t.TempDir())
		var tries atomic.Int64
		d.write = func(string, []byte) error {
			tries.Add(1)
			return os.ErrPermission
		}
		go d.keep(t.Context())
		for call := range int64(3) {
			d.carry(testimony("news"))
			if synctest.Wait(); tries.Load() != call+1 {
				t.Fatalf("%d tries in %d calls", tries.Load(), call+1)
			}
		}
	})
}
