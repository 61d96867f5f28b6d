package delay

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minSleep bounds the number of wake-ups at high packet rates.
const minSleep = 50 * time.Microsecond

// An alarm is a timerfd. An idle Go program rounds its own timers up to a whole
// millisecond, which is two packets' worth of jitter at 20 Mbit/s.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	buf  [8]byte
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// set replaces the last setting. It can fail only once the alarm is closed.
func (a *alarm) set(wait time.Duration) {
	_ = a.raw.Control(func(fd uintptr) {
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(wait, minSleep)))}
		_ = unix.TimerfdSettime(int(fd), 0, &spec, nil)
	})
}

// wait returns true when the alarm rings, and false when it is closed.
func (a *alarm) wait() bool {
	_, err := a.file.Read(a.buf[:])
	return err == nil
}

func (a *alarm) close() { a.file.Close() }
