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

	mu     sync.Mutex
	unmade int       // how much of the ration has not been needed yet
	free   []*[]byte // not a sync.Pool, which would keep spares for each thread
}

// shelves are largest first. The first is only for a copy whose last read was
// long: every write wakes the application, so a fast stream wants few.
var shelves = [...]shelf{{size: 256 << 10, unmade: 2}, {size: 64 << 10, unmade: 16}}

// smallBuffers have no ration.
var smallBuffers = sync.Pool{New: func() any { return new(make([]byte, 4<<10)) }}

// takeBuffer returns the largest buffer that is to be had.
func takeBuffer(fast bool) *[]byte {
	for i := range shelves {
		if fast || i > 0 {
			if buf := shelves[i].take(); buf != nil {
				return buf
			}
		}
	}
	return smallBuffers.Get().(*[]byte)
}

func (s *shelf) take() (buf *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.free) - 1; last >= 0 {
		buf, s.free = s.free[last], s.free[:last]
	} else if s.unmade > 0 {
		s.unmade--
		buf = new(make([]byte, s.size))
	}
	return buf
}

func giveBack(buf *[]byte) {
	for i := range shelves {
		if s := &shelves[i]; s.size == len(*buf) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.free = append(s.free, buf)
			return
		}
	}
	smallBuffers.Put(buf)
}

// ErrWrite marks an error from Copy as the receiver's and not the source's.
var ErrWrite = errors.New("write failed")

// Copy copies src to dst until EOF. Before each read it calls wait, which should
// block until src is readable, so that an idle copy holds no buffer.
func Copy(dst io.Writer, src io.Reader, wait func() error) error {
	for fast := false; ; {
		_ = wait() // whatever is wrong, Read reports it after the last byte
		buf := takeBuffer(fast)
		n, err := src.Read(*buf)
		if n > 0 {
			if _, werr := dst.Write((*buf)[:n]); werr != nil {
				err = errors.Join(ErrWrite, werr)
			}
		}
		giveBack(buf)
		fast = n >= shelves[1].size/2
		if err == io.EOF { //nolint:errorlint // an error that merely wraps EOF is not a clean end
			return nil
		}
		if err != nil {
			return err
		}
	}
}
