package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"syscall"

	"larchway.example/larchway/internal/upgrade/sockets"
)

const (
	// controlName is the control socket in the state folder. Only the node's own
	// user and root can reach it, since it runs any program that it is told to.
	controlName = "control"
	// inheritVar holds a bequest, as JSON.
	inheritVar = "LARCHWAY_INHERIT"
)

// A successor's descriptors.
const (
	fdLink = 3 + iota
	fdControl
	fdStop
	fdAlive
	fdSockets // and on
)

type bequest struct {
	Protocol int        `json:"protocol"`
	Sockets  [][]string `json:"sockets"` // the names of each
	Note     []byte     `json:"note,omitempty"`
}

// inherit takes up what a predecessor left, if there is one.
func (p *Process) inherit() error {
	text, ok := os.LookupEnv(inheritVar)
	if !ok {
		p.sockets = sockets.New()
		return nil
	}
	os.Unsetenv(inheritVar)
	file := func(fd int) *os.File {
		syscall.CloseOnExec(fd)
		return os.NewFile(uintptr(fd), "inherited")
	}
	var err error
	p.predecessor, err = linkOn(file(fdLink))
	if err != nil {
		return fmt.Errorf("%s is set, but no node started this process: %w", inheritVar, err)
	}
	var b bequest
	if json.Unmarshal([]byte(text), &b) != nil || b.Protocol != protocol {
		return fmt.Errorf("release %s cannot take over from the one that runs; restart the node instead", p.cfg.Release)
	}
	control := file(fdControl)
	defer control.Close()
	ln, err := net.FileListener(control)
	if err != nil {
		return err
	}
	p.control = ln.(*net.UnixListener)
	var files []sockets.File
	for i, names := range b.Sockets {
		files = append(files, sockets.File{Names: names, File: file(fdSockets + i)})
	}
	p.sockets, p.note = sockets.Inherit(files), b.Note
	p.lifeline.stop, p.lifeline.alive = file(fdStop), file(fdAlive)
	p.lifeline.obey(p.finish)
	return nil
}

// spawn starts a successor with this process's arguments.
func (p *Process) spawn(binary string) (*Link, *exec.Cmd, error) {
	cmd := exec.Command(binary, os.Args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	files, err := p.sockets.Files(p.control)
	for _, f := range files {
		defer f.Close()
	}
	if err = errors.Join(err, p.lifeline.make()); err != nil {
		return nil, nil, err
	}
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, nil, err
	}
	defer theirs.Close()
	l, err := linkOn(ours)
	if err != nil {
		return nil, nil, err
	}
	cmd.ExtraFiles = []*os.File{theirs, files[0].File, p.lifeline.stop, p.lifeline.alive}
	b := bequest{Protocol: protocol, Note: p.note}
	for _, f := range files[1:] {
		cmd.ExtraFiles, b.Sockets = append(cmd.ExtraFiles, f.File), append(b.Sockets, f.Names)
	}
	text, _ := json.Marshal(b) // strings and a number
	cmd.Env = append(os.Environ(), inheritVar+"="+string(text))
	if err := cmd.Start(); err != nil {
		l.Close()
		return nil, nil, err
	}
	return l, cmd, nil
}

// reap waits for every child, until there is none. As a container's process 1, a
// node's first process gets the later ones whose parents have ended.
func reap() {
	for {
		if _, err := syscall.Wait4(-1, nil, 0, nil); err != nil && !errors.Is(err, syscall.EINTR) {
			return
		}
	}
}

// make opens the lifeline, unless it is open.
func (l *lifeline) make() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stop == nil {
		l.stop, l.stopper, err = socketPair()
	}
	if l.alive == nil && err == nil {
		l.alive, l.watch, err = socketPair()
	}
	return err
}

func socketPair() (a, b *os.File, err error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(fds[0]), "pair"), os.NewFile(uintptr(fds[1]), "pair"), nil
}

// linkOn closes f.
func linkOn(f *os.File) (*Link, error) {
	defer f.Close()
	conn, err := net.FileConn(f)
	if err != nil {
		return nil, err
	}
	return NewLink(conn), nil
}

// atControl calls f with a path to the control socket. A socket's path can have
// only 107 bytes, which a state folder's may exceed.
func atControl(stateDir string, f func(path string) error) error {
	dir, err := os.Open(stateDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return f(fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), controlName))
}

func listen(stateDir string) (ln *net.UnixListener, err error) {
	err = atControl(stateDir, func(path string) error {
		if other, err := net.Dial("unix", path); err == nil {
			other.Close()
			return errors.New("another node is running with this state folder; give each its own")
		}
		os.Remove(path) // an earlier run's
		// Bind gives the file the socket's own mode, so it is never open to others.
		private := func(_, _ string, c syscall.RawConn) (err error) {
			return errors.Join(c.Control(func(fd uintptr) { err = syscall.Fchmod(int(fd), 0o600) }), err)
		}
		l, err := (&net.ListenConfig{Control: private}).Listen(context.Background(), "unix", path)
		if err == nil {
			ln = l.(*net.UnixListener)
			ln.SetUnlinkOnClose(false)
		}
		return err
	})
	return ln, err
}

func dial(stateDir string) (conn net.Conn, err error) {
	err = atControl(stateDir, func(path string) error {
		conn, err = net.Dial("unix", path)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ECONNREFUSED):
		err = fmt.Errorf("no exit or relay that can be upgraded in place runs with the state folder %s", stateDir)
	case errors.Is(err, fs.ErrPermission):
		err = fmt.Errorf("%s: only root and the node's own user can upgrade it", stateDir)
	}
	return conn, err
}

// closeWrite gives the other end of a socket pair an EOF. It fails only if that end has gone.
func closeWrite(f *os.File) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) })
	}
}
