package gossip

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
)

func numbered(serial uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, serial), "sealed"...)
}

func TestAnExitWithAnEmptyDiskGetsItsLatestDepositBack(t *testing.T) {
	r := newRig(t)
	exits := r.startFleet(3)
	owner, away, keeper := exits[0], exits[1], exits[2]
	deposit := func(serial uint64) bool { return owner.Deposit(t.Context(), numbered(serial)) }
	if !deposit(1) {
		t.Fatal("nobody stored the deposit")
	}
	away.kill()
	if !deposit(3) || deposit(2) {
		t.Fatal("the later deposit was refused, or an earlier one replaced it")
	}
	owner.kill()
	keeper.kill()

	away, _ = r.startExit(away.node, away.dir), r.startExit(keeper.node, keeper.dir)
	owner = r.startExit(owner.node, "")
	owner.Withdraw(t.Context())
	if got := [][]byte{<-owner.returned, <-owner.returned}; !slices.ContainsFunc(got, func(d []byte) bool { return bytes.Equal(d, numbered(3)) }) {
		t.Errorf("the exit got back %q", got)
	}

	away.kill()
	deposit(4)
	away = r.startExit(away.node, "")
	r.await("an exit that was away has the deposit", func() bool {
		kept, _ := os.ReadFile(filepath.Join(away.dir, "deposits", strconv.Itoa(int(owner.node.ID))))
		return bytes.Equal(kept, numbered(4))
	})
}
