package testbed

import (
	"context"
	"fmt"
	"io/fs"
	"os/exec"
	"slices"
)

// Upgrade has a server change to a binary, as its operator would. The history is
// not told, since an upgrade excuses nothing.
func (n *Node) Upgrade(ctx context.Context, binary string) error {
	return n.Process.Upgrade(ctx, n.Binary, "--state", n.StateDir, "--binary", binary)
}

// Upgrade runs "larchway upgrade" on a process. From then on, to pause or kill it
// is to do that to its successors too.
func (p *Process) Upgrade(ctx context.Context, larchway string, args ...string) error {
	p.succeeded.Store(true)
	if out, err := exec.CommandContext(ctx, larchway, append([]string{"upgrade"}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("upgrading %s: %w: %s", p.name, err, out)
	}
	return nil
}

// withoutSockets is a folder as a backup has it.
type withoutSockets struct{ fs.FS }

func (f withoutSockets) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Type() == fs.ModeSocket }), err
}
