//go:build unix

package testbed

import (
	"os/exec"
	"syscall"
)

// detach keeps a Ctrl-C from reaching cmd, so that its owner decides how it ends.
func detach(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} }

func (p *Process) pause() error  { return p.Signal(syscall.SIGSTOP) }
func (p *Process) resume() error { return p.Signal(syscall.SIGCONT) }
