package directory

import (
	"encoding/binary"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
)

func TestAStalledDepositHoldsUpNoHello(t *testing.T) {
	ds, begun, stall := &Deposits{Dir: t.TempDir()}, make(chan bool, 2), make(chan struct{})
	put := func(serial uint64) Receipt {
		return ds.put(1, binary.BigEndian.AppendUint64(nil, serial), func(path string, data []byte) error {
			begun <- true
			<-stall
			return statefile.Write(path, data)
		})
	}
	receipts, serials := make(chan Receipt), make(chan uint64)
	go func() { receipts <- put(1) }()
	testkit.Receive(t, begun)
	go func() { serials <- ds.serial(1) }()
	if testkit.Receive(t, serials) != 0 || testkit.Receive(t, receipts).Stored {
		t.Error("it vouches for a deposit that the disk lacks")
	}
	if asked := time.Now(); put(0).Previous.Serial() != 1 || time.Since(asked) >= DepositWait {
		t.Error("it does not give the deposit back in time")
	}
	if put(2).Stored {
		t.Error("it vouches for a second deposit")
	}
	close(stall)
	testkit.Eventually(t, "the write", func() bool { return ds.serial(1) == 2 })
	if got := (&Deposits{Dir: ds.Dir}).serial(1); got != 2 {
		t.Errorf("the disk has deposit %d", got)
	}
}
