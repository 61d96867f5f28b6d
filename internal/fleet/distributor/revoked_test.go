package distributor

import (
	"math/rand/v2"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
)

func TestTheFileOfAnAccountThatIsRevokedDuringAStopIsEmptied(t *testing.T) {
	config, dir := Config{MirrorDir: "m", Cells: cells.Defaults}, t.TempDir()
	ada := fleet.Account{ID: 7, Link: fleet.Link{1}}
	c := newCore(config, state{}, rand.NewPCG(1, 1))
	c.setAccounts([]fleet.Account{ada}, 0)
	testkit.Check(t, c.snapshot().save(dir))

	c = newCore(config, testkit.Must(loadState(dir)), rand.NewPCG(1, 1))
	c.setAccounts(nil, len(c.IDs))
	fileOf := func(a fleet.Account) string { return fleet.MirrorKeyOf([32]byte{7}, a).Path() }
	var emptied string
	for account, out := range (files{&Distributor{core: c}}).Accounts() {
		if out {
			emptied = fileOf(account)
		}
	}
	if emptied != fileOf(ada) {
		t.Errorf("the writer is told to empty %q, but the account's file is %q", emptied, fileOf(ada))
	}
}
