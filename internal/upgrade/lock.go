package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"larchway.example/larchway/internal/base/statefile"
)

// lockWait outlasts a process that has been killed and is not yet gone.
const lockWait = time.Second

// laterLock is a file on which each of a node's processes but the first has a shared lock.
const laterLock = "lock.later"

// lockAsLater is for a successor. The lock lasts until its process ends, unless it is closed.
// It does without one on a full disk.
func lockAsLater(dir string) *flock.Flock {
	lock := flock.New(filepath.Join(dir, laterLock))
	_, _ = lock.TryRLock()
	return lock
}

// awaitLater waits for the later processes of an earlier run, whose first has been killed. They
// have the node's ports until they end, and meanwhile store what this run must read.
func awaitLater(ctx context.Context, dir string) error {
	lock := flock.New(filepath.Join(dir, laterLock))
	defer lock.Close()
	locked, err := statefile.Lock(ctx, lock, hurryTime+2*lockWait)
	switch {
	case !locked && err == nil:
		return fmt.Errorf("a process of an earlier run still uses the state folder %s, and may be paused", dir)
	case errors.Is(err, context.Canceled):
		return fmt.Errorf("stopped while waiting for the state folder %s", dir)
	}
	return nil
}

// lockFolder keeps any other node out of the state folder. A node's first process
// holds the lock, since that one stays until the last has ended.
func lockFolder(ctx context.Context, dir string) (unlock func(), err error) {
	if err := statefile.MakeDir(dir); err != nil {
		return nil, fmt.Errorf("create the state folder: %w", err)
	}
	// Earlier releases and clients lock only the file. That may be another user's, or the disk too full
	// for it, which must not keep a node from starting. So the folder is locked too, where the system can.
	locks := []*flock.Flock{flock.New(dir, flock.SetFlag(os.O_RDONLY)), flock.New(filepath.Join(dir, "lock"))}
	unlock = func() {
		for _, lock := range locks {
			lock.Close()
		}
	}
	for _, lock := range locks {
		switch locked, err := statefile.Lock(ctx, lock, lockWait); {
		case !locked && err == nil:
			unlock()
			return nil, fmt.Errorf("another node or client is running with the state folder %s; give each its own", dir)
		case errors.Is(err, context.Canceled):
			unlock()
			return nil, fmt.Errorf("stopped while waiting for the state folder %s", dir)
		}
	}
	if err := awaitLater(ctx, dir); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}
