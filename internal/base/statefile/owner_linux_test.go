package statefile_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
)

func TestAnOwnerUpdatesAFileOfAGroupThatItIsNotIn(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can give a file away")
	}
	if testkit.RanApart(t) {
		return
	}
	const user, group = 65534, 4321
	t.Chdir(t.TempDir())
	testkit.Check(t, statefile.Save("file", 1, "old"))
	testkit.Check(t, errors.Join(os.Chown(".", user, -1), os.Chown("file", user, group), os.Chmod("file", 0o640), syscall.Seteuid(user)))
	err := statefile.Update("file", 1, "new")
	testkit.Check(t, errors.Join(syscall.Seteuid(0), err))
	if mode := testkit.Must(os.Stat("file")).Mode(); mode != 0o600 {
		t.Errorf("its new group has the old one's rights: %v", mode)
	}
}
