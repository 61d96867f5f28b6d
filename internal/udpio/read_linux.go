package udpio

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// slotBytes holds the most that GRO can glue together.
const slotBytes = 1 << 16

// An inbox is the memory for one recvmmsg call.
type inbox struct {
	buf       []byte
	msgs      []mmsghdr
	envelopes []envelope
	packets   []Packet
}

// A server hears from many peers, whose datagrams take a slot each, and keeps
// its inbox. Clients share a pool, since a process may hold thousands of them.
const (
	serverSlots = 32
	clientSlots = 4

	// readsInTurn full reads cost about as much as answering a few of their senders.
	readsInTurn = 4
)

var inboxes = sync.Pool{New: func() any { return newInbox(clientSlots) }}

func newInbox(slots int) *inbox {
	in := &inbox{
		buf:       make([]byte, slots*slotBytes),
		msgs:      make([]mmsghdr, slots),
		envelopes: make([]envelope, slots),
	}
	for i := range slots {
		in.arm(i)
	}
	return in
}

func (in *inbox) slot(i int) []byte { return in.buf[i*slotBytes:][:slotBytes] }

func (in *inbox) arm(i int) {
	e, m := &in.envelopes[i], &in.msgs[i]
	e.attach(m, in.slot(i))
	m.SetControllen(int(unsafe.Sizeof(e.cmsg)))
}

// unpack splits the first n slots into datagrams and arms them again.
func (in *inbox) unpack(n int) []Packet {
	in.packets = in.packets[:0]
	for i := range n {
		e, m := &in.envelopes[i], &in.msgs[i]
		data := in.slot(i)[:min(m.n, slotBytes)]
		size := len(data)
		if m.Controllen > 0 && e.cmsg.Level == unix.SOL_UDP && e.cmsg.Type == unix.UDP_GRO {
			size = int(binary.NativeEndian.Uint32(e.cmsg.data[:]))
		}
		if size > 0 && size <= MaxDatagram && m.Flags&unix.MSG_TRUNC == 0 {
			for from := e.addr(); len(data) > 0; {
				k := min(size, len(data))
				in.packets = append(in.packets, Packet{From: from, Data: data[:k:k]})
				data = data[k:]
			}
		}
		in.arm(i)
	}
	return in.packets
}

func (c *Conn) serve(handle func([]Packet)) error {
	var (
		in    *inbox // nil while a client waits
		n     int
		errno unix.Errno
		queue backlog
	)
	if c.server {
		in = newInbox(serverSlots)
	}
	release := func() {
		if !c.server {
			inboxes.Put(in)
			in = nil
		}
	}
	receive := func(fd uintptr) (done bool) {
		if in == nil {
			in = inboxes.Get().(*inbox)
		}
		if n, errno = mmsg(unix.SYS_RECVMMSG, fd, in.msgs); errno != 0 {
			release()
		}
		if errno == unix.EAGAIN || errno == 0 && n < serverSlots {
			resizeBuffer(fd, queue.caughtUp())
		}
		return errno != unix.EAGAIN
	}
	for {
		if err := c.sys.raw.Read(receive); err != nil {
			return err
		}
		switch errno {
		case 0:
			packets := in.unpack(n)
			if n == serverSlots {
				c.fallBehind(&queue, packets)
			}
			if len(packets) > 0 {
				handle(packets)
			}
			release()
		case unix.EBADF, unix.EFAULT, unix.EINVAL, unix.ENOSYS, unix.ENOTSOCK, unix.EPERM:
			return os.NewSyscallError("recvmmsg", errno)
		default:
			// An ICMP message, or memory was short for a moment.
		}
	}
}

// fallBehind follows a server's read that left datagrams waiting. Such a reader
// never blocks, so it makes way for whoever has to act on what it has read.
func (c *Conn) fallBehind(queue *backlog, packets []Packet) {
	if size := queue.behind(time.Now(), packets); size > 0 {
		_ = c.sys.raw.Control(func(fd uintptr) { resizeBuffer(fd, size) }) // the next read finds it closed
	}
	if queue.reads%readsInTurn == 0 {
		runtime.Gosched()
	}
}

// resizeBuffer does nothing if size is zero. Only a privileged process may
// exceed net.core.rmem_max.
func resizeBuffer(fd uintptr, size int) {
	if size > 0 && unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) != nil {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	}
}
