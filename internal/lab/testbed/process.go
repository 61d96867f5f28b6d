package testbed

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"
)

// A Process is a program that runs until it is stopped or its network closes.
type Process struct {
	PID int
	Log string // the file that holds its output

	name string
	cmd  *exec.Cmd
	done chan struct{}
	// succeeded is set once its group may have other processes of the same node.
	succeeded atomic.Bool
}

// Spawn starts cmd in the background, appending its output to NAME.log in the
// network's folder.
func (h *Host) Spawn(name string, cmd *exec.Cmd) (*Process, error) {
	p, err := spawn(h.network.Dir, name, cmd, h.Start)
	if err == nil {
		h.network.onClose(func() error { p.Kill(); return nil })
	}
	return p, err
}

// Spawn is [Host.Spawn] on the machine's own network. The caller ends the process.
func Spawn(dir, name string, cmd *exec.Cmd) (*Process, error) {
	return spawn(dir, name, cmd, (*exec.Cmd).Start)
}

func spawn(dir, name string, cmd *exec.Cmd, start func(*exec.Cmd) error) (*Process, error) {
	log, err := os.OpenFile(filepath.Join(dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	detach(cmd)
	if err := start(cmd); err != nil {
		return nil, fmt.Errorf("starting %s: %w", name, err)
	}
	p := &Process{PID: cmd.Process.Pid, Log: log.Name(), name: name, cmd: cmd, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		_ = cmd.Wait() // State has the result
	}()
	return p, nil
}

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// State returns how the process ended, or nil if it has not.
func (p *Process) State() *os.ProcessState {
	select {
	case <-p.done:
		return p.cmd.ProcessState
	default:
		return nil
	}
}

// Signal sends the process a signal.
func (p *Process) Signal(s os.Signal) error { return p.cmd.Process.Signal(s) }

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	_ = p.SignalAll(os.Kill) // it may have ended already
	<-p.done
}

// Await calls ready until it returns nil, the process ends or ctx does.
func (p *Process) Await(ctx context.Context, ready func() error) error {
	for {
		err := ready()
		if err == nil {
			return nil
		}
		select {
		case <-p.done:
			return p.ended()
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w: %w\n%s", p.name, ctx.Err(), err, p.Tail())
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (p *Process) ended() error {
	return fmt.Errorf("%s ended by itself (%v):\n%s", p.name, p.State(), p.Tail())
}

// Tail returns the end of the process's output.
func (p *Process) Tail() []byte {
	out, _ := os.ReadFile(p.Log)
	return bytes.TrimSpace(out[max(0, len(out)-4096):])
}
