package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
)

func TestLearnedRelaysOfALaterVersionAreLeftAlone(t *testing.T) {
	const later = `{"version":99,"data":{}}`
	path := filepath.Join(t.TempDir(), "relays.json")
	testkit.Check(t, os.WriteFile(path, []byte(later), 0o600))
	c := start(t, client.Config{StateDir: filepath.Dir(path)})
	near, far := pipe(t, c)
	testkit.Must(far.Write(make([]byte, 1)))
	testkit.Must(near.Read(make([]byte, 1)))
	if c.Close(); string(testkit.Must(os.ReadFile(path))) != later {
		t.Error("it was written over")
	}
}
