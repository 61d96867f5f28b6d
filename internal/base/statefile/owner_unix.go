//go:build unix

package statefile

import (
	"cmp"
	"io/fs"
	"os"
	"syscall"
)

// ownAs gives path the owner, group and mode of model. A group that cannot be given loses its rights.
func ownAs(path string, model fs.FileInfo) error {
	stat, mode := model.Sys().(*syscall.Stat_t), model.Mode()
	if os.Chown(path, -1, int(stat.Gid)) != nil {
		mode &^= 0o070
	}
	return cmp.Or(os.Chmod(path, mode), os.Chown(path, int(stat.Uid), -1))
}
