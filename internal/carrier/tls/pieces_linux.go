package tls

import (
	"cmp"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// piecesPerCall is enough for a bundle.
const piecesPerCall = 16

// A pieceList is the memory for one sendmmsg call.
type pieceList struct {
	headers [piecesPerCall]struct {
		unix.Msghdr
		sent uint32
	}
	data [piecesPerCall]unix.Iovec
}

var pieceLists = sync.Pool{New: func() any { return new(pieceList) }}

// writePieces writes b as a piece of first bytes and then pieces of s.piece. The
// kernel adds nothing to the segment that ends a piece, even when it resends it.
func writePieces(s *socket, b []byte, first int) (n int, err error) {
	list := pieceLists.Get().(*pieceList)
	defer pieceLists.Put(list)
	closed := s.raw.Write(func(fd uintptr) bool {
		for n < len(b) {
			// A full buffer can stop a call in the middle of a piece.
			next := s.piece - (n+s.piece-first)%s.piece
			switch sent, errno := list.send(fd, b[n:], next, s.piece); errno {
			case 0, unix.EINTR:
				n += sent
			case unix.EAGAIN:
				return false
			default:
				err = os.NewSyscallError("sendmmsg", errno)
				return true
			}
		}
		return true
	})
	return n, cmp.Or(closed, err)
}

// send returns how many bytes of b the kernel took. It stops at a piece that it took only part of.
func (l *pieceList) send(fd uintptr, b []byte, first, later int) (n int, errno unix.Errno) {
	count := 0
	for size := first; len(b) > 0 && count < piecesPerCall; count, size = count+1, later {
		size = min(size, len(b))
		l.data[count].Base = &b[0]
		l.data[count].SetLen(size)
		l.headers[count].Iov = &l.data[count]
		l.headers[count].SetIovlen(1)
		b = b[size:]
	}
	sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&l.headers)), uintptr(count), unix.MSG_EOR|unix.MSG_NOSIGNAL, 0, 0)
	clear(l.data[:]) // or the pool would keep b alive
	if errno != 0 {
		return 0, errno
	}
	for i := range sent {
		n += int(l.headers[i].sent)
	}
	return n, 0
}
