package front

import (
	"errors"
	"io"
	"sync"
)

// A copy holds its buffer for as long as the receiver is stalled. So that
// hundreds of stalled streams cannot pin hundreds of large buffers, those are
// rationed, and a copy that finds none left makes do with a small one.
const (
	largeBuffer  = 64 << 10
	largeBuffers = 24
	smallBuffer  = 4 << 10
)

var (
	largeInUse = make(chan struct{}, largeBuffers)
	largePool  = sync.Pool{New: func() any { return new([largeBuffer]byte) }}
	smallPool  = sync.Pool{New: func() any { return new([smallBuffer]byte) }}
)

func takeBuffer() []byte {
	select {
	case largeInUse <- struct{}{}:
		return largePool.Get().(*[largeBuffer]byte)[:]
	default:
		return smallPool.Get().(*[smallBuffer]byte)[:]
	}
}

func returnBuffer(b []byte) {
	if len(b) == smallBuffer {
		smallPool.Put((*[smallBuffer]byte)(b))
		return
	}
	largePool.Put((*[largeBuffer]byte)(b))
	<-largeInUse
}

// ErrWrite marks an error from Copy as the receiver's and not the source's.
var ErrWrite = errors.New("write failed")

// Copy copies src to dst until EOF. Before each read it calls wait, which should
// block until src is readable, so that an idle copy holds no buffer.
func Copy(dst io.Writer, src io.Reader, wait func() error) error {
	for {
		_ = wait() // whatever is wrong, Read reports it after the last byte
		buf := takeBuffer()
		n, err := src.Read(buf)
		if n > 0 {
			if _, werr := dst.Write(buf[:n]); werr != nil {
				err = errors.Join(ErrWrite, werr)
			}
		}
		returnBuffer(buf)
		if err == io.EOF { //nolint:errorlint // an error that merely wraps EOF is not a clean end
			return nil
		}
		if err != nil {
			return err
		}
	}
}
