package statefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestOnlyAKilledWritersTemporaryFileIsRemoved(t *testing.T) {
	dir := t.TempDir()
	left := filepath.Join(dir, tempPrefix+"1")
	testkit.Check(t, os.WriteFile(left, []byte("a key"), 0o600))
	testkit.Check(t, WriteWith(filepath.Join(dir, "slow"), []byte("a"), func() error {
		swept.Delete(dir) // as in another process
		return Write(filepath.Join(dir, "quick"), []byte("b"))
	}))
	if _, err := os.Stat(left); !errors.Is(err, fs.ErrNotExist) {
		t.Error("the key is still there:", err)
	}
}

func TestAFileIsCreatedOnceWhereThereAreNoHardLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	place := func(text string) error {
		testkit.Check(t, os.WriteFile("from", []byte(text), 0o600))
		return placeNew(func(_, _ string) error { return syscall.EPERM }, "from", "to")
	}
	testkit.Check(t, place("first"))
	if err := place("second"); !errors.Is(err, fs.ErrExist) || string(testkit.Must(os.ReadFile("to"))) != "first" {
		t.Error("the file was replaced:", err)
	}
}

func TestAFolderThatTakesNoSyncIsNoFailure(t *testing.T) { testkit.Check(t, SyncDir("/proc")) }
