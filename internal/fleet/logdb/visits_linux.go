package logdb

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// visits tells of other programs that open a file for writing and close it again. If the kernel has no watch to spare, it tells of none.
type visits struct{ fd int }

func watchVisits(path string) *visits {
	fd, _ := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	_, _ = unix.InotifyAddWatch(fd, path, unix.IN_OPEN|unix.IN_CLOSE_WRITE)
	return &visits{fd}
}

// take reports whether a visit has both begun and ended since the last call.
func (v *visits) take() (visited bool) {
	var events [64 * unix.SizeofInotifyEvent]byte // those of a file have no names
	opened := false
	for {
		n, err := unix.Read(v.fd, events[:])
		if err != nil {
			return visited
		}
		for at := 0; at < n; at += unix.SizeofInotifyEvent {
			mask := binary.NativeEndian.Uint32(events[at+4:])
			opened = opened || mask&unix.IN_OPEN != 0
			visited = visited || opened && mask&unix.IN_CLOSE_WRITE != 0
		}
	}
}

func (v *visits) close() { _ = unix.Close(v.fd) }
