package rawtcp

import (
	"errors"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const recvQueue, sendQueue = 1, 2

// Adopt takes an established IPv4 connection away from the kernel. It needs
// CAP_NET_RAW and CAP_NET_ADMIN. Nobody may be using socket meanwhile.
func Adopt(socket *net.TCPConn, copies bool) (*Conn, error) {
	local, remote := socket.LocalAddr().(*net.TCPAddr), socket.RemoteAddr().(*net.TCPAddr)
	ip, err := net.DialIP("ip4:tcp", &net.IPAddr{IP: local.IP}, &net.IPAddr{IP: remote.IP})
	if err != nil {
		return nil, err
	}
	_ = ip.SetReadBuffer(1 << 20)
	c := newConn(socket, ip, copies)
	raw, err := socket.SyscallConn()
	if err == nil {
		if refused := raw.Control(func(fd uintptr) { err = c.takeState(int(fd)) }); refused != nil {
			err = refused
		}
	}
	if err != nil {
		ip.Close()
		return nil, err
	}
	go c.receive()
	go c.tick()
	return c, nil
}

func (c *Conn) takeState(fd int) error {
	for tries := 0; ; tries++ {
		if n, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err != nil || tries > 2000 {
			return errors.Join(err, errors.New("the upgrade was never acknowledged"))
		} else if n == 0 {
			break
		}
		time.Sleep(5 * time.Millisecond)
	}
	// The socket stays, deaf, so that the kernel sends no reset.
	drop := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &drop}); err != nil {
		return err
	}
	buf := make([]byte, 1<<16)
	for n, _ := unix.Read(fd, buf); n > 0; n, _ = unix.Read(fd, buf) {
		c.readable = append(c.readable, buf[:n]...)
	}
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return err
	}
	set := func(option, value int) {
		err = errors.Join(err, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value))
	}
	get := func(option int) uint32 {
		v, failed := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, option)
		err = errors.Join(err, failed)
		return uint32(v)
	}
	set(unix.TCP_REPAIR, 1)
	set(unix.TCP_REPAIR_QUEUE, sendQueue)
	c.next = get(unix.TCP_QUEUE_SEQ)
	set(unix.TCP_REPAIR_QUEUE, recvQueue)
	c.expected = get(unix.TCP_QUEUE_SEQ)
	c.stampBase, c.born = get(unix.TCP_TIMESTAMP), time.Now()

	c.scale = (*[8]byte)(unsafe.Pointer(info))[6] & 15
	c.limit = c.next + info.Snd_wnd
	c.stats = Stats{RTT: time.Duration(info.Min_rtt) * time.Microsecond, Segment: int(info.Snd_mss) - 28}
	c.stats.MinRTT = c.stats.RTT
	return err
}
