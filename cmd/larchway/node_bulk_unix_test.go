//go:build unix

package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
)

func TestNodeBulkUnderSudoLeavesTheOwnerItsScript(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const owner = 1000
	t.Chdir(t.TempDir())
	testkit.Check(t, testkit.Must(authority.Init("net")).Close())
	testkit.Check(t, addFromList(t, nodeList))
	testkit.Check(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chown(path, owner, owner))
	}))
	testkit.Check(t, addFromList(t, nodeList+"r2 relay 203.0.113.9:443"))
	for _, path := range []string{"servers/deploy.sh", "servers/r2.toml"} {
		equal(t, "the owner of "+path, testkit.Must(os.Stat(path)).Sys().(*syscall.Stat_t).Uid, owner)
	}
}
