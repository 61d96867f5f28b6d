package udpio

import (
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/sys/poll"
)

// A member is a socket that a loop reads.
type member struct {
	loop  *loop.Loop
	task  loop.Task
	file  *os.File // keeps the descriptor from being reused under a sender
	watch *poll.Watch
	ended chan error // takes what Serve is to return
	close func() error

	mu     sync.Mutex // held for a turn
	handle func([]Packet)
	reader reader
}

func (c *Conn) join(l *loop.Loop) error {
	fd, err := poll.Detach(c.udp)
	if err != nil {
		return err
	}
	// The runtime leaves a blocking descriptor alone, and every call here has MSG_DONTWAIT.
	blocking := unix.SetNonblock(fd, false)
	m := &member{loop: l, file: os.NewFile(uintptr(fd), "udp"), ended: make(chan error, 2), reader: reader{server: true, dialled: c.sys.dialled}}
	read := func(fd uintptr) { m.reader.read(fd) }
	m.task.Run = func(loop.Turn) (loop.Time, loop.Class) {
		m.turn(&c.sys.paused, func() error { return c.sys.raw.Control(read) })
		return loop.Never, loop.Input
	}
	c.sys.raw, err = m.file.SyscallConn()
	if err == nil && blocking == nil {
		m.watch, err = l.Sockets().Watch(fd, unix.EPOLLIN, m.wake)
	}
	if err = errors.Join(err, blocking); err != nil {
		m.file.Close()
		return err
	}
	m.close = sync.OnceValue(func() error {
		l.Stop(&m.task)
		m.watch.Stop()
		m.ended <- net.ErrClosed
		return m.file.Close()
	})
	c.sys.member = m
	return nil
}

func (m *member) wake() { m.loop.Wake(&m.task, loop.Input) }

func (m *member) turn(paused *bool, read func() error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.handle == nil || *paused {
		return
	}
	for range readsInTurn {
		m.watch.Rearm()
		if read() != nil {
			return
		}
		if err := m.reader.deliver(m.handle); err != nil {
			m.handle = nil
			m.ended <- err
			return
		}
		if !m.reader.more {
			return
		}
	}
	m.wake()
}

func (m *member) serve(handle func([]Packet)) error {
	m.setHandler(handle)
	defer m.setHandler(nil)
	m.wake()
	return <-m.ended
}

func (m *member) setHandler(handle func([]Packet)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.handle = handle
}

func (c *Conn) close() error {
	if c.sys.member != nil {
		return c.sys.member.close()
	}
	return c.udp.Close()
}
