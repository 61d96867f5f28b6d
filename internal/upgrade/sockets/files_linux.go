package sockets

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Files returns a copy of first, and of each socket that is still open. The caller
// closes them, even after an error.
func (s *Set) Files(first syscall.Conn) (files []File, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return duplicate(append([]socket{{Conn: first}}, s.open...))
}

// Keep holds on to the open sockets until Drop, so that they can be closed and asked
// for again. Their addresses could not be bound anew while an older process has them.
func (s *Set) Keep() error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	files, err := duplicate(s.open)
	s.inherited = append(s.inherited, files...)
	return err
}

func duplicate(sockets []socket) (files []File, err error) {
	for _, o := range sockets {
		// Package net's own copy would make the socket blocking for both, once it was passed on.
		var copied int
		if o.control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil {
			continue
		} else if err != nil {
			return files, os.NewSyscallError("copy a socket", err)
		}
		files = append(files, File{o.names, os.NewFile(uintptr(copied), "socket")})
	}
	return files, nil
}
