package authority

import (
	"maps"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// The readers run side by side, as the service's do, for the race detector.
func TestADelegatedKeyReadsTheNodesNamesFromTheLog(t *testing.T) {
	a, path := newNetwork(t, 1), filepath.Join(t.TempDir(), "shop.key")
	testkit.Check(t, a.NewServiceKey("shop", time.Now().Add(time.Hour), path))
	testkit.Check(t, a.LogNodes())
	m := testkit.Must(OpenServiceKey(path))
	m.Registrar.db.Path, m.names = a.db.Path, nil
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			if names, err := m.NodeNames(); len(names) == 0 || !maps.Equal(names, a.nodeNames()) {
				t.Errorf("it reads %v, %v", names, err)
			}
		})
	}
	readers.Wait()
}
