package udpio

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"os"
	"runtime"
	"slices"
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
	m.SetControllen(len(e.controls()))
}

// unpack splits the first n slots into datagrams and arms them again.
func (in *inbox) unpack(n int, d *dialled) []Packet {
	in.packets = in.packets[:0]
	for i := range n {
		e, m := &in.envelopes[i], &in.msgs[i]
		data := in.slot(i)[:min(m.n, slotBytes)]
		size, arrived, local := parseControls(e.controls()[:m.Controllen], len(data))
		if size > 0 && size <= MaxDatagram && m.Flags&unix.MSG_TRUNC == 0 {
			from := e.name.Get()
			if d != nil && local.IsValid() {
				d.note(from, local)
			}
			for len(data) > 0 {
				k := min(size, len(data))
				in.packets = append(in.packets, Packet{From: from, Data: data[:k:k], Arrived: arrived})
				data = data[k:]
			}
		}
		in.arm(i)
	}
	return in.packets
}

// parseControls returns the size of each datagram among whole bytes, and their time and destination if those are given.
func parseControls(controls []byte, whole int) (size int, arrived int64, local netip.Addr) {
	for size = whole; len(controls) >= unix.CmsgLen(0); {
		h, data, rest, err := unix.ParseOneSocketControlMessage(controls)
		switch controls = rest; {
		case err != nil:
		case h.Level == unix.SOL_UDP && h.Type == unix.UDP_GRO:
			size = int(binary.NativeEndian.Uint32(data))
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SCM_TIMESTAMPNS:
			arrived = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		default:
			local = cmp.Or(parseDialled(h, data), local)
		}
	}
	return size, arrived, local
}

// A reader takes batches from one socket.
type reader struct {
	server  bool
	in      *inbox // nil while a client waits
	queue   backlog
	dialled *dialled

	// The outcome of the last read.
	packets []Packet
	more    bool // it may have left some waiting
	errno   unix.Errno
}

// read reports whether the socket had anything to say.
func (r *reader) read(fd uintptr) bool {
	if r.in == nil && r.server {
		r.in = newInbox(serverSlots)
	} else if r.in == nil {
		r.in = inboxes.Get().(*inbox)
	}
	var n int
	n, r.errno = mmsg(unix.SYS_RECVMMSG, fd, r.in.msgs)
	if r.errno != 0 {
		n = 0
	}
	r.packets, r.more = r.in.unpack(n, r.dialled), n == serverSlots || r.errno != 0 && r.errno != unix.EAGAIN
	if n == serverSlots {
		resizeBuffer(fd, r.queue.behind(time.Now(), r.packets))
	} else if !r.more {
		resizeBuffer(fd, r.queue.caughtUp())
	}
	if r.server && n > 0 {
		oldest := time.Now().Add(-StaleAfter).UnixNano()
		r.packets = slices.DeleteFunc(r.packets, func(p Packet) bool { return p.Arrived != 0 && p.Arrived < oldest })
	}
	if r.errno == unix.EAGAIN {
		r.release()
	}
	return r.errno != unix.EAGAIN
}

func (r *reader) release() {
	if !r.server {
		inboxes.Put(r.in)
		r.in = nil
	}
}

// deliver passes on what was read, and returns an error if reading can never work.
func (r *reader) deliver(handle func([]Packet)) error {
	if len(r.packets) > 0 {
		handle(r.packets)
	}
	r.release()
	switch r.errno {
	case unix.EBADF, unix.EFAULT, unix.EINVAL, unix.ENOSYS, unix.ENOTSOCK, unix.EPERM:
		return os.NewSyscallError("recvmmsg", r.errno)
	default: // none, or an ICMP message, or memory was short for a moment
		return nil
	}
}

func (c *Conn) serve(handle func([]Packet)) error {
	if c.sys.member != nil {
		return c.sys.member.serve(handle)
	}
	r := &reader{server: c.server, dialled: c.sys.dialled}
	for read := r.read; ; {
		if err := c.sys.raw.Read(read); err != nil {
			return err
		}
		if err := r.deliver(handle); err != nil {
			return err
		}
		// A reader that is behind never blocks, so it makes way for whoever has
		// to act on what it has read.
		if r.more && !c.greedy && r.queue.reads%readsInTurn == 0 {
			runtime.Gosched()
		}
	}
}

// resizeBuffer does nothing if size is zero. Only a privileged process may
// exceed net.core.rmem_max.
func resizeBuffer(fd uintptr, size int) {
	if size > 0 && unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) != nil {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	}
}
