package authority

import (
	"context"
	"database/sql"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/logdb"
)

// failingCommits is a logdb.Pool whose every writer breaks a constraint that is checked only at the commit.
type failingCommits struct {
	logdb.Pool // of which no other method is called
	file       *sql.DB
}

func (p failingCommits) End(tx *sql.Tx, commit bool) error {
	if commit {
		return tx.Commit()
	}
	return tx.Rollback()
}

func (p failingCommits) Close() error { return p.file.Close() }

func (p failingCommits) Begin(ctx context.Context, readOnly bool) (*sql.Tx, string, error) {
	tx, err := p.file.BeginTx(ctx, nil)
	if err == nil && !readOnly {
		_, err = tx.ExecContext(ctx, "CREATE TABLE trap (id INTEGER PRIMARY KEY, other REFERENCES trap DEFERRABLE INITIALLY DEFERRED); INSERT INTO trap VALUES (1, 2)")
	}
	return tx, "", err
}

func TestAKeyThatIsNotLoggedHasNoFile(t *testing.T) {
	a, path := newNetwork(t, 1), filepath.Join(t.TempDir(), "shop.key")
	a.db.UsePool(failingCommits{file: testkit.Must(sql.Open("sqlite", a.db.Path+"?_pragma=foreign_keys(1)"))})
	defer a.db.Pool.Close()
	wantError(t, a.NewServiceKey("shop", time.Now().Add(time.Hour), path), "FOREIGN KEY")
	if _, err := os.Stat(path); err == nil {
		t.Error("it has")
	}
}

func TestADelegatedKeyLearnsTheMirrorsOfBothCopiesOfAFolder(t *testing.T) {
	a, path := newNetwork(t, 1), filepath.Join(t.TempDir(), "shop.key")
	testkit.Check(t, a.NewServiceKey("shop", time.Now().Add(time.Hour), path))
	restored := copyOf(t, a)
	testkit.Check(t, a.SetMirrors([]fleet.Mirror{{URL: "https://one.example/", Addr: netip.MustParseAddrPort("192.0.2.9:443")}}))
	testkit.Check(t, restored.SetMirrors([]fleet.Mirror{{URL: "https://other.example/", Addr: netip.MustParseAddrPort("192.0.2.9:443")}}))
	pull(restored, atAnExit(a))
	delegated := Registrar{sealer: restored.sealer}
	testkit.Check(t, restored.view(func(tx *logdb.Tx) error {
		if mirrors := testkit.Must(delegated.Within(tx, nil)).Mirrors(); len(mirrors) != 2 {
			t.Errorf("its links name %v", mirrors)
		}
		return nil
	}))
}
