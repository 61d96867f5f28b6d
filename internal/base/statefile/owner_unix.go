//go:build unix

package statefile

import (
	"io/fs"
	"os"
	"syscall"
)

func ownAs(path string, model fs.FileInfo) error {
	stat := model.Sys().(*syscall.Stat_t)
	return os.Chown(path, int(stat.Uid), int(stat.Gid))
}
