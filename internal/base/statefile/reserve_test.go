package statefile_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
)

func TestARemovedFileLeavesItsRoomButNotItsContents(t *testing.T) {
	secret := []byte("the keys of a session")
	for _, name := range []string{"state", "state.room"} { // a crash leaves the second
		dir, contents := t.TempDir(), bytes.Repeat(secret, 5000)
		testkit.Check(t, os.WriteFile(filepath.Join(dir, name), contents, 0o600))
		testkit.Check(t, statefile.RemoveReserving(filepath.Join(dir, "state")))
		room, err := os.ReadFile(filepath.Join(dir, "state.room"))
		if testkit.Check(t, err); len(room) != len(contents) || bytes.Contains(room, secret) {
			t.Errorf("%s left a room of %d bytes that begins %.30q", name, len(room), room)
		}
	}
}
