package udpio

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

type sysBatch struct {
	msgs      [batchRuns]mmsghdr
	envelopes [batchRuns]envelope
	singles   [batchRuns]run
	send      func(fd uintptr) // made once, because a closure allocates
}

func (b *Batch) transmit() {
	if b.sys.send == nil {
		b.sys.send = func(fd uintptr) {
			if b.conn.sys.gso.Load() {
				b.sendRuns(fd, b.runs)
			} else {
				b.sendSingly(fd, b.runs)
			}
		}
	}
	// Control, unlike Write, takes no lock, so senders run in parallel.
	if err := b.conn.sys.raw.Control(b.sys.send); err != nil {
		for _, r := range b.runs {
			b.fail(r.count(), err)
		}
	}
}

// sendRuns sends each of at most batchRuns runs as one message.
func (b *Batch) sendRuns(fd uintptr, runs []run) {
	msgs := b.prepare(runs)
	for retried := false; len(runs) > 0; {
		n, errno := mmsg(unix.SYS_SENDMMSG, fd, msgs)
		switch {
		case errno == 0:
		case errno != unix.EAGAIN && !retried:
			// This may be ICMP's news of an earlier datagram, which is told once and says nothing of ours.
			retried = true
			continue
		case runs[0].count() > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE):
			// EIO means that the device cannot segment. The others may mean
			// only that this path needs fragments, which offload cannot make.
			if errno == unix.EIO {
				b.conn.sys.gso.Store(false)
			}
			b.sendSingly(fd, runs)
			return
		default:
			n = 1
			b.fail(runs[0].count(), errno)
		}
		runs, msgs, retried = runs[n:], msgs[n:], false
	}
}

// sendSingly sends each datagram of runs as a message of its own.
func (b *Batch) sendSingly(fd uintptr, runs []run) {
	singles := b.sys.singles[:0]
	for _, r := range runs {
		for start := r.start; start < r.end; start += r.size {
			singles = append(singles, run{to: r.to, start: start, end: min(start+r.size, r.end), size: r.size})
			if len(singles) == cap(singles) {
				b.sendRuns(fd, singles)
				singles = singles[:0]
			}
		}
	}
	b.sendRuns(fd, singles)
}

func (b *Batch) prepare(runs []run) []mmsghdr {
	for i := range runs {
		r, e, m := &runs[i], &b.sys.envelopes[i], &b.sys.msgs[i]
		e.attach(m, b.buf[r.start:r.end])
		if r.to.IsValid() {
			e.name.Set(r.to, b.conn.sys.ipv6)
		} else {
			m.Name, m.Namelen = nil, 0
		}
		if r.end-r.start > r.size {
			e.cmsg.Level, e.cmsg.Type = unix.SOL_UDP, unix.UDP_SEGMENT
			e.cmsg.SetLen(unix.CmsgLen(2))
			binary.NativeEndian.PutUint16(e.cmsg.data[:], uint16(r.size))
			m.SetControllen(unix.CmsgSpace(2))
		}
		if d := b.conn.sys.dialled; d != nil {
			m.SetControllen(int(m.Controllen) + copy(e.controls()[m.Controllen:], d.control(r.to)))
		}
	}
	return b.sys.msgs[:len(runs)]
}
