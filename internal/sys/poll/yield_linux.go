package poll

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A yielder wakes its own goroutine through the runtime's poller, at which
// the runtime looks only when it has nothing else to run.
type yielder struct {
	event *os.File
	conn  syscall.RawConn
	step  func(fd uintptr) bool // made once, because a closure allocates
	rung  bool
	count uint64
}

func newYielder() (*yielder, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	y := &yielder{event: os.NewFile(uintptr(fd), "eventfd")}
	y.conn, _ = y.event.SyscallConn() // it fails only for nil
	y.step = func(fd uintptr) bool {
		call, done := uintptr(unix.SYS_WRITE), y.rung
		if done {
			call = unix.SYS_READ
		}
		y.count, y.rung = 1, !done
		_, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&y.count)), unsafe.Sizeof(y.count))
		return done || errno != 0
	}
	return y, nil
}

// Yield lets the goroutines run that are ready, and those whose sockets are, and does
// not let the thread sleep. It is for one goroutine at a time, in a process with one processor.
func (s *Set) Yield() {
	_ = s.yielder.conn.Read(s.yielder.step) // it fails only after Close
	runtime.Gosched()                       // for those that the poller has woken along with this one
}

// CPUTime returns how much the process has used.
func CPUTime() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0) // every kernel has this clock
	return time.Duration(used.Nano())
}
