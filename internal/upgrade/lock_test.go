package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestASecondNodeCannotStartInAStateFolder(t *testing.T) {
	cfg, starts := Config{StateDir: t.TempDir()}, 0
	node := func(context.Context, *Process) error { starts++; return nil }
	err := Run(t.Context(), cfg, func(ctx context.Context, _ *Process) error { return Run(ctx, cfg, node) })
	if starts != 0 || err == nil || !strings.Contains(err.Error(), cfg.StateDir) {
		t.Fatalf("beside a running node, %d started, with error %v", starts, err)
	}
	if err := Run(t.Context(), cfg, node); starts != 1 || err != nil {
		t.Errorf("after it had ended, %d started, with error %v", starts, err)
	}
}

func TestANodeThatIsStoppedAsItWaitsDoesNotGoOnUnlocked(t *testing.T) {
	dir := t.TempDir()
	defer testkit.Must(lockFolder(t.Context(), dir))()
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if _, err := lockFolder(ctx, dir); err == nil {
		t.Error("it went on")
	}
}

func TestALockFileThatCannotBeOpenedLetsOnlyOneNodeIn(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("a folder cannot be locked here")
	}
	dir := t.TempDir()
	testkit.Check(t, os.Mkdir(filepath.Join(dir, "lock"), 0o700))
	defer testkit.Must(lockFolder(t.Context(), dir))()
	if _, err := lockFolder(t.Context(), dir); err == nil {
		t.Error("a second node has the folder")
	}
}

func TestARestartWaitsForTheLaterProcessesOfTheRunBefore(t *testing.T) {
	dir := t.TempDir()
	later, ended := lockAsLater(dir), make(chan struct{})
	time.AfterFunc(200*time.Millisecond, func() {
		close(ended)
		later.Close()
	})
	err := Run(t.Context(), Config{StateDir: dir}, func(context.Context, *Process) error {
		select {
		case <-ended:
		default:
			t.Error("the node started while another process had its ports")
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
