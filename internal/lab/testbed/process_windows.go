package testbed

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
)

// detach keeps a Ctrl-C from reaching cmd, so that its owner decides how it ends.
func detach(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

var errNoPause = errors.New("processes cannot be paused on Windows")

func (*Process) pause() error  { return errNoPause }
func (*Process) resume() error { return errNoPause }

// SignalAll is Signal here, where no node is upgraded.
func (p *Process) SignalAll(s os.Signal) error { return p.Signal(s) }
