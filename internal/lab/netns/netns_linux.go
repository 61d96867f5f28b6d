package netns

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const threadNamespace = "/proc/thread-self/ns/net"

// New makes an empty namespace. It needs root.
func New() (*Namespace, error) {
	n := new(Namespace)
	err := visit(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("making a network namespace, which needs root: %w", err)
		}
		return nil
	}, func() (err error) {
		n.file, err = os.Open(threadNamespace)
		return err
	})
	return n, err
}

// Do calls f on a thread that is in the namespace. Sockets that f opens stay
// there; goroutines that it starts are not there.
func (n *Namespace) Do(f func() error) error {
	if n == nil {
		return f()
	}
	return visit(func() error { return enter(n.file) }, f)
}

// visit calls f after leave has moved the thread elsewhere, and moves it back.
func visit(leave, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(threadNamespace)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := leave(); err != nil {
		return err
	}
	defer func() {
		if err := enter(home); err != nil {
			panic(err) // any goroutine might next run on this thread
		}
	}()
	return f()
}

func enter(namespace *os.File) error {
	raw, err := namespace.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) }); closed != nil {
		return closed
	}
	return os.NewSyscallError("setns", err)
}

// launcher runs functions on a thread that never ends, because the kernel sends
// a child its Pdeathsig when the thread that started it ends.
var launcher = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// Start starts cmd in the namespace. It is killed if this process dies.
func (n *Namespace) Start(cmd *exec.Cmd) error {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	started := make(chan error)
	launcher() <- func() { started <- n.Do(cmd.Start) }
	return <-started
}

// Close lets go of namespaces, and kills what was left running in them.
func Close(namespaces ...*Namespace) {
	ours := make(map[string]bool)
	for _, n := range namespaces {
		if id, err := os.Readlink(n.Path()); err == nil {
			ours[id] = true
			defer n.file.Close() // not before the search: a new namespace could take its number
		}
	}
	links, _ := filepath.Glob("/proc/[0-9]*/ns/net")
	for _, link := range links {
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(filepath.Dir(link))))
		if id, _ := os.Readlink(link); ours[id] && pid != os.Getpid() {
			_ = syscall.Kill(pid, syscall.SIGKILL) // it may have just ended
		}
	}
}
