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

// HandBack gives a file of root's to the owner of model, who would otherwise be locked out by one command under sudo.
func HandBack(path string, model fs.FileInfo) {
	owner := model.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return
	}
	var file syscall.Stat_t
	if syscall.Lstat(path, &file) == nil && file.Uid == 0 && (file.Nlink == 1 || file.Mode&syscall.S_IFMT == syscall.S_IFDIR) {
		_ = os.Lchown(path, int(owner.Uid), int(owner.Gid)) // some file systems have no owners
	}
}
