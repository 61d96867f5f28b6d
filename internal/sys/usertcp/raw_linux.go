package usertcp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/sys/poll"
)

// The kernel offers every TCP packet of the machine to each raw socket in turn. With a socket for
// each connection, a thousand connections would make every packet dear. So connections share
// raw sockets, whose filters pass only their segments. See journal/shared-raw-sockets.md.

const (
	// maxTaps keeps two filters, the old and the new, within the 20 KB that older kernels allow a socket.
	// A filter finds the group that a segment would be in, and then compares it with that group's groupTaps.
	maxTaps, groupTaps = 500, 20
	// tapBuffer is how many bytes may wait for one connection, and rawBuffer for all of a socket's.
	tapBuffer, rawBuffer = 1 << 20, 8 << 20
	// packetOverhead is counted for each packet that waits.
	packetOverhead = 64
	// networkHeader is the kernel's SKF_NET_OFF, from which a filter can read the IP header.
	networkHeader = 1<<32 - 0x100000
)

// A route is what connections must have in common to share a raw socket.
type route struct {
	namespace uint64
	local     netip.Addr
	mark      int
	device    string
}

// A rawSocket sends and receives the segments of some connections.
type rawSocket struct {
	route route
	file  *os.File
	conn  syscall.RawConn
	icmp  *os.File // see heedICMP; nil over IPv4

	mu   sync.Mutex
	taps map[peer]*tap
}

// A peer tells one of a route's connections from the others.
type peer struct {
	addr  netip.Addr
	ports uint32 // as its segments begin
}

// rawSockets are those that have a tap. The mutex is held while any gains or loses one.
var rawSockets struct {
	sync.Mutex
	all []*rawSocket
}

// A tap is one connection's link through a raw socket.
type tap struct {
	socket *rawSocket
	peer   peer
	to     poll.Sockaddr
	ipv4   *ipv4Sender // nil over IPv6

	mu      sync.Mutex
	arrived sync.Cond
	queue   ring.Queue[[]byte]
	queued  int // bytes
	closed  bool
	ignored []byte // see ignore
}

// openTap returns a link that is routed like the TCP socket fd, and hears only fd's peer.
func openTap(fd int, local, remote netip.AddrPort) (*tap, error) {
	namespace, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	if err != nil {
		return nil, err
	}
	r := route{namespace: namespace, local: local.Addr()}
	r.mark, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK)
	r.device, _ = unix.GetsockoptString(fd, unix.SOL_SOCKET, unix.SO_BINDTODEVICE)
	t := &tap{peer: peer{remote.Addr(), uint32(remote.Port())<<16 | uint32(local.Port())}}
	t.arrived.L = &t.mu
	t.to.Set(netip.AddrPortFrom(remote.Addr(), 0), false)
	if r.local.Is4() {
		t.ipv4, err = newIPv4Sender(fd, r.local, remote.Addr())
		if err != nil {
			return nil, err
		}
	}

	rawSockets.Lock()
	defer rawSockets.Unlock()
	if i := slices.IndexFunc(rawSockets.all, func(s *rawSocket) bool {
		return s.route == r && len(s.taps) < maxTaps && s.taps[t.peer] == nil
	}); i >= 0 {
		t.socket = rawSockets.all[i]
	} else if t.socket, err = openRaw(r); err == nil {
		rawSockets.all = append(rawSockets.all, t.socket)
		go t.socket.receive()
	} else {
		return nil, err
	}
	if err := t.socket.updateLocked(func(taps map[peer]*tap) { taps[t.peer] = t }); err != nil {
		t.removeLocked()
		return nil, err
	}
	return t, nil
}

// openRaw returns a socket that hears nothing yet.
func openRaw(r route) (*rawSocket, error) {
	// Either option keeps the kernel from fragmenting what we send.
	family, level, option, value := unix.AF_INET6, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_DO
	if r.local.Is4() {
		family, level, option, value = unix.AF_INET, unix.IPPROTO_IP, unix.IP_HDRINCL, 1
	}
	fd, err := unix.Socket(family, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return nil, os.NewSyscallError("raw socket", err)
	}
	s := &rawSocket{route: r, file: os.NewFile(uintptr(fd), "raw"), taps: map[peer]*tap{}}
	s.conn, _ = s.file.SyscallConn() // it fails only for nil
	// In another namespace, a socket's owner could have given it anyone's addresses.
	namespace, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	if err == nil && namespace != r.namespace {
		err = errors.New("the socket is of another network namespace")
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, rawBuffer) // smaller ones only lose more
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, rawBuffer)
	err = errors.Join(err,
		attach(fd, bpf.RetConstant{}),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, r.mark),
		unix.SetsockoptInt(fd, level, option, value),
		unix.BindToDevice(fd, r.device),
		unix.Bind(fd, sockaddr(r.local)),
	)
	if err == nil && r.local.Is6() {
		s.icmp, err = heedICMP(r)
	}
	if err != nil {
		s.file.Close()
		return nil, err
	}
	// Until now it heard every connection of the machine.
	for n := 0; n >= 0; {
		n, _ = unix.Read(fd, make([]byte, 1))
	}
	return s, nil
}

// heedICMP returns a socket that is never read. Over IPv6, the kernel learns a path's size from ICMP only for a raw
// socket that asks for errors. Those would fill its buffer and fail its sends, so the one with the segments does not ask.
func heedICMP(r route) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return nil, os.NewSyscallError("raw socket", err)
	}
	file := os.NewFile(uintptr(fd), "icmp")
	err = errors.Join(
		attach(fd, bpf.RetConstant{}),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 0),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, r.mark),
		unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1),
		unix.BindToDevice(fd, r.device),
		unix.Bind(fd, sockaddr(r.local)),
	)
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// updateLocked changes a socket's taps and its filter, and closes it if none is left.
func (s *rawSocket) updateLocked(change func(map[peer]*tap)) (err error) {
	s.mu.Lock()
	change(s.taps)
	s.mu.Unlock()
	if len(s.taps) == 0 {
		rawSockets.all = slices.DeleteFunc(rawSockets.all, func(other *rawSocket) bool { return other == s })
		if s.icmp != nil {
			s.icmp.Close()
		}
		return s.file.Close()
	}
	closed := s.conn.Control(func(fd uintptr) { err = attach(int(fd), s.filter()...) })
	return errors.Join(closed, err)
}

// filter passes a segment if its ports, XORed with the last word of its source address, are a tap's.
func (s *rawSocket) filter() []bpf.Instruction {
	toHeader, lastWord := bpf.Instruction(bpf.LoadConstant{Dst: bpf.RegX}), uint32(20)
	if s.route.local.Is4() {
		toHeader, lastWord = bpf.LoadMemShift{}, 12
	}
	program := []bpf.Instruction{
		toHeader,
		bpf.LoadIndirect{Size: 4},
		bpf.TAX{},
		// Package bpf would take this offset for an extension's.
		bpf.RawInstruction{Op: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: networkHeader + lastWord},
		bpf.ALUOpX{Op: bpf.ALUOpXor},
	}
	var keys []uint32
	for p := range s.taps {
		addr := p.addr.As16()
		keys = append(keys, p.ports^binary.BigEndian.Uint32(addr[12:]))
	}
	slices.Sort(keys)
	return append(program, passOnly(keys)...)
}

// passOnly ends a filter, which passes a packet if the accumulator is one of the sorted keys.
func passOnly(keys []uint32) (program []bpf.Instruction) {
	for group := range slices.Chunk(keys, groupTaps) {
		program = append(program, bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: group[len(group)-1], SkipTrue: uint8(len(group) + 2)})
		for i, key := range group {
			program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: key, SkipTrue: uint8(len(group) - i)})
		}
		program = append(program, bpf.RetConstant{}, bpf.RetConstant{Val: maxPacket})
	}
	return append(program, bpf.RetConstant{})
}

// receive hands each packet to its tap, until the socket is closed.
func (s *rawSocket) receive() {
	buf := make([]byte, maxPacket)
	var from poll.Sockaddr
	read := func(fd uintptr) bool {
		size := uint32(unix.SizeofSockaddrInet6)
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&buf[0])), maxPacket, 0, uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&size)))
		if errno == 0 {
			s.deliver(from.Get().Addr().WithZone(""), buf[:n])
		}
		return errno != unix.EAGAIN
	}
	for s.conn.Read(read) == nil {
	}
}

func (s *rawSocket) deliver(from netip.Addr, packet []byte) {
	start := 0
	if s.route.local.Is4() {
		start = int(packet[0]&15) * 4
	}
	s.mu.Lock()
	t := s.taps[peer{from, binary.BigEndian.Uint32(packet[start:])}] // the filter has read as far
	s.mu.Unlock()
	if t != nil {
		t.push(packet)
	}
}

func (t *tap) push(packet []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queued < tapBuffer {
		t.queue.Push(bytes.Clone(packet))
		t.queued += len(packet) + packetOverhead
		t.arrived.Signal()
	}
}

// heard reports whether a packet waits to be read.
func (t *tap) heard() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.queued > 0
}

// ignore has read skip one segment, which was sent here in the peer's name. It precedes the first read.
func (t *tap) ignore(segment []byte) { t.ignored = segment }

func (t *tap) read(f func(packet []byte)) error {
	t.mu.Lock()
	for t.queued == 0 && !t.closed {
		t.arrived.Wait()
	}
	if t.closed {
		t.mu.Unlock()
		return net.ErrClosed
	}
	packet := t.queue.Pop()
	t.queued -= len(packet) + packetOverhead
	t.mu.Unlock()
	if t.ignored != nil && bytes.HasSuffix(packet, t.ignored) {
		t.ignored = nil
	} else {
		f(packet)
	}
	return nil
}

func (t *tap) write(segment []byte) {
	t.mu.Lock()
	closed := t.closed
	t.mu.Unlock()
	if closed {
		return // the ports may be another connection's by now
	}
	packet := segment
	if t.ipv4 != nil {
		t.ipv4.mu.Lock()
		defer t.ipv4.mu.Unlock()
		packet = t.ipv4.wrapLocked(segment)
	}
	var errno syscall.Errno
	_ = t.socket.conn.Control(func(fd uintptr) {
		_, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)), 0, uintptr(unsafe.Pointer(&t.to)), unix.SizeofSockaddrInet6)
	})
	if errno == unix.EMSGSIZE {
		t.push(binary.BigEndian.AppendUint16(nil, uint16(len(segment))))
	}
}

// Close may be called again.
func (t *tap) Close() error {
	t.mu.Lock()
	again := t.closed
	t.closed = true
	t.arrived.Broadcast()
	t.mu.Unlock()
	if !again {
		rawSockets.Lock()
		defer rawSockets.Unlock()
		t.removeLocked()
	}
	return nil
}

func (t *tap) removeLocked() {
	_ = t.socket.updateLocked(func(taps map[peer]*tap) { delete(taps, t.peer) }) // the old filter only passes too much
}
