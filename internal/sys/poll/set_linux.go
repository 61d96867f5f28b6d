package poll

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/tcpsock"
)

// A Set watches sockets. Poll and Wait are each for one goroutine at a time.
type Set struct {
	epoll  int
	events [256]unix.EpollEvent

	// The gate is a second epoll instance, on which Wait sleeps in the runtime's
	// poller. It holds the timer, and the first instance only while that is wanted.
	gate      *os.File
	gateFD    int
	gateConn  syscall.RawConn
	step      func(fd uintptr) bool // made once, because a closure allocates
	timer     int
	wait      wait // the one in progress
	listening bool // the gate may be woken by the first instance
	kicked    atomic.Bool
	yielder   *yielder

	mu      sync.Mutex
	watches []*Watch // by descriptor
}

// A wait is what Wait was asked for.
type wait struct {
	limit             time.Duration
	forSockets, begun bool
}

// NewSet returns an empty set.
func NewSet() (*Set, error) {
	y, err := newYielder()
	if err != nil {
		return nil, err
	}
	s := &Set{yielder: y}
	var errs [3]error
	s.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	s.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	s.gateFD, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = errors.Join(errors.Join(errs[:]...), unix.SetNonblock(s.gateFD, true),
		control(s.gateFD, unix.EPOLL_CTL_ADD, s.timer, unix.EPOLLIN|unix.EPOLLET),
		control(s.gateFD, unix.EPOLL_CTL_ADD, s.epoll, unix.EPOLLONESHOT))
	s.gate = os.NewFile(uintptr(s.gateFD), "epoll")
	if err == nil {
		s.gateConn, err = s.gate.SyscallConn()
	}
	if err != nil {
		s.Close()
		return nil, os.NewSyscallError("epoll", err)
	}
	s.step = s.waitStep
	return s, nil
}

func control(epoll, op, fd int, events uint32) error {
	return unix.EpollCtl(epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

func readEvents(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}

// Close must follow the last Poll and Wait.
func (s *Set) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gate.Close()
	s.yielder.event.Close()
	unix.Close(s.timer)
	unix.Close(s.epoll)
	s.epoll = -1
}

// Poll notifies the owners of the sockets that have become ready.
func (s *Set) Poll() {
	for more := true; more; {
		events := readEvents(s.epoll, s.events[:])
		for _, e := range events {
			s.mu.Lock()
			w := s.watches[e.Fd]
			s.mu.Unlock()
			if w != nil {
				w.raise(e.Events)
			}
		}
		more = len(events) == len(s.events)
	}
}

// Wait returns after d or at a Kick, and if forSockets, once Poll has work.
func (s *Set) Wait(d time.Duration, forSockets bool) {
	_ = s.gate.SetReadDeadline(time.Time{}) // it fails only after Close
	if s.kicked.Swap(false) || d <= 0 {
		return
	}
	s.wait = wait{limit: d, forSockets: forSockets}
	_ = s.gateConn.Read(s.step) // an error is a Kick
	s.kicked.Store(false)
}

// waitStep is called once the runtime is listening, and again when it has heard
// something. It reports whether the wait is over.
func (s *Set) waitStep(gate uintptr) bool {
	w := &s.wait
	var events [2]unix.EpollEvent
	if w.begun {
		if w.forSockets {
			// The sockets wake the gate once only, but that counts only when it is read.
			readEvents(int(gate), events[:])
		}
		return true
	}
	w.begun = true
	if !tcpsock.Exact() { // gVisor signals no event whose last has not been read
		readEvents(int(gate), events[:])
	}
	var when unix.ItimerSpec // zero stops the timer
	if w.limit < Forever/2 {
		when.Value = unix.NsecToTimespec(int64(w.limit))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timer), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	if w.forSockets || s.listening {
		event := unix.EpollEvent{Events: unix.EPOLLONESHOT}
		s.listening = w.forSockets
		if w.forSockets {
			event.Events |= unix.EPOLLIN
		}
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, gate, unix.EPOLL_CTL_MOD, uintptr(s.epoll), uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	return false
}

// Nap sleeps for up to d without telling the runtime, which would otherwise wake
// two more threads when the nap is over. No other goroutine can have the
// processor meanwhile, so it is for short waits.
func Nap(d time.Duration) {
	if d > 0 {
		span := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	}
}

// Kick ends the Wait that is in progress, or else the next.
func (s *Set) Kick() {
	s.kicked.Store(true)
	_ = s.gate.SetReadDeadline(time.Unix(1, 0))
}

// A Watch is a socket's place in a Set.
type Watch struct {
	set    *Set
	fd     int
	notify atomic.Pointer[func()]
	// ready has the events that have come since a call last found nothing to do.
	ready atomic.Uint32
}

// Watch adds a descriptor to the set, until it is closed after a call to Stop.
func (s *Set) Watch(fd int, events uint32, notify func()) (*Watch, error) {
	w := &Watch{set: s, fd: fd}
	w.notify.Store(&notify)
	w.ready.Store(unix.EPOLLOUT)
	s.mu.Lock()
	defer s.mu.Unlock()
	if fd >= len(s.watches) {
		s.watches = append(s.watches, make([]*Watch, fd+1-len(s.watches))...)
	}
	if err := control(s.epoll, unix.EPOLL_CTL_ADD, fd, events|unix.EPOLLET); err != nil {
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	s.watches[fd] = w
	return w, nil
}

func (w *Watch) raise(events uint32) {
	if events&^w.ready.Or(events) != 0 {
		(*w.notify.Load())()
	}
}

// Rearm must come before a read that may find nothing.
func (w *Watch) Rearm() { w.ready.And(^uint32(unix.EPOLLIN)) }

// Stop must come before the descriptor is closed.
func (w *Watch) Stop() {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	w.set.watches[w.fd] = nil
}

// Detach closes conn, and returns a descriptor for its socket of which the
// runtime knows nothing.
func Detach(conn interface {
	syscall.Conn
	Close() error
}) (fd int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	if cerr := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); cerr != nil {
		return 0, cerr
	}
	return fd, os.NewSyscallError("dup", err)
}
