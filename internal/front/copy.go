package front

import (
	"errors"
	"io"
	"sync"
)

// A shelf lends buffers of one size. A copy holds its buffer for as long as the
// receiver is stalled. So that hundreds of stalled streams cannot pin hundreds of
// large buffers, those are rationed, and a copy that finds none left makes do
// with a smaller one.
type shelf struct {
	size int
	lent chan struct{} // its capacity is the ration; nil is none
	free sync.Pool
}

// shelves are largest first. The first is only for a copy whose last read was
// long: every write wakes the application, so a fast stream wants few.
var shelves = [...]shelf{
	{size: 256 << 10, lent: make(chan struct{}, 2)},
	{size: 64 << 10, lent: make(chan struct{}, 20)},
	{size: 4 << 10},
}

// takeBuffer returns the largest buffer that is to be had.
func takeBuffer(fast bool) (*shelf, *[]byte) {
	i := 1
	if fast {
		i = 0
	}
	for !shelves[i].reserve() {
		i++
	}
	s := &shelves[i]
	if buf, ok := s.free.Get().(*[]byte); ok {
		return s, buf
	}
	return s, new(make([]byte, s.size))
}

func (s *shelf) reserve() bool {
	select {
	case s.lent <- struct{}{}:
		return true
	default:
		return s.lent == nil
	}
}

func (s *shelf) giveBack(buf *[]byte) {
	if s.free.Put(buf); s.lent != nil {
		<-s.lent
	}
}

// ErrWrite marks an error from Copy as the receiver's and not the source's.
var ErrWrite = errors.New("write failed")

// Copy copies src to dst until EOF. Before each read it calls wait, which should
// block until src is readable, so that an idle copy holds no buffer.
func Copy(dst io.Writer, src io.Reader, wait func() error) error {
	for fast := false; ; {
		_ = wait() // whatever is wrong, Read reports it after the last byte
		shelf, buf := takeBuffer(fast)
		n, err := src.Read(*buf)
		if n > 0 {
			if _, werr := dst.Write((*buf)[:n]); werr != nil {
				err = errors.Join(ErrWrite, werr)
			}
		}
		shelf.giveBack(buf)
		fast = n >= shelves[1].size/2
		if err == io.EOF { //nolint:errorlint // an error that merely wraps EOF is not a clean end
			return nil
		}
		if err != nil {
			return err
		}
	}
}
