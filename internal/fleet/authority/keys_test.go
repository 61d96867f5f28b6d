package authority

import (
	"context"
	"database/sql"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// failingCommits is a logdb.Pool whose every writer breaks a constraint that is checked only at the commit.
type failingCommits struct{ *sql.DB }

func (p failingCommits) Begin(ctx context.Context, readOnly bool) (*sql.Tx, string, error) {
	tx, err := p.BeginTx(ctx, nil)
	if err == nil && !readOnly {
		_, err = tx.ExecContext(ctx, "CREATE TABLE trap (id INTEGER PRIMARY KEY, other REFERENCES trap DEFERRABLE INITIALLY DEFERRED); INSERT INTO trap VALUES (1, 2)")
	}
	return tx, "", err
}

func TestAKeyThatIsNotLoggedHasNoFile(t *testing.T) {
	a, path := newNetwork(t, 1), filepath.Join(t.TempDir(), "shop.key")
	a.db.Pool = failingCommits{testkit.Must(sql.Open("sqlite", a.db.Path+"?_pragma=foreign_keys(1)"))}
	defer a.db.Pool.Close()
	wantError(t, a.NewServiceKey("shop", time.Now().Add(time.Hour), path), "FOREIGN KEY")
	if _, err := os.Stat(path); err == nil {
		t.Error("it has")
	}
}
