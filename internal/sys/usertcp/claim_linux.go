package usertcp

import (
	"errors"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// This file is all that needs privilege: CAP_NET_RAW and CAP_NET_ADMIN.

const (
	// claimWait is how long a connection is given to fall quiet.
	claimWait = time.Second

	tcpEstablished              = 1
	optTimestamps, optSACK      = 1, 2 // of tcpi_options
	recvQueue, sendQueue        = 1, 2 // for TCP_REPAIR_QUEUE
	repairOn, repairOffSilently = 1, -1
)

var errUnfit = errors.New("not an established TCP connection with selective acknowledgements")

// A claimed connection has been taken from the kernel.
type claimed struct {
	state
	tap     *tap
	backlog []byte
}

// claim takes the connection of the TCP socket fd from the kernel, with a backlog of at
// most so many bytes. The socket stays behind, deaf, so that the kernel sends no reset.
// After an error it is as it was.
func claim(fd, backlog int, numbering Numbering) (s claimed, err error) {
	local, err1 := unix.Getsockname(fd)
	remote, err2 := unix.Getpeername(fd)
	protocol, err3 := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	info, err4 := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if errors.Join(err1, err2, err3, err4) != nil || protocol != unix.IPPROTO_TCP || info.State != tcpEstablished || info.Options&optSACK == 0 {
		return s, errUnfit
	}
	s.Local, s.Remote = addrPort(local), addrPort(remote)
	s.tap, err = openTap(fd, s.Local, s.Remote)
	if err != nil {
		return s, err
	}
	take := func(backlog int) error {
		if err := awaitQuiet(fd, s.tap, backlog); err != nil {
			return err
		}
		return freeze(fd, &s)
	}
	if err = take(backlog); errors.Is(err, errBacklog) {
		err = take(0) // a firewall may have dropped our acknowledgement
	}
	if err != nil {
		s.tap.Close()
		return s, err
	}
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		numbering.follow(s.tap, info.Segs_out)
	}
	// If this process is killed, the deaf socket must not go on sending a FIN for minutes.
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	return s, nil
}

// isBetween reports whether a socket is connected, and has these addresses.
func isBetween(fd int, local, remote netip.AddrPort) bool {
	peer, err1 := unix.Getpeername(fd)
	own, err2 := unix.Getsockname(fd)
	return err1 == nil && err2 == nil && addrPort(peer) == remote && addrPort(own) == local
}

func addrPort(a unix.Sockaddr) netip.AddrPort {
	switch a := a.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), uint16(a.Port))
	}
	return netip.AddrPort{}
}

func sockaddr(a netip.Addr) unix.Sockaddr {
	if a.Is4() {
		return &unix.SockaddrInet4{Addr: a.As4()}
	}
	return &unix.SockaddrInet6{Addr: a.As16()}
}

func attach(fd int, program ...bpf.Instruction) error {
	code, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(code)), Filter: (*unix.SockFilter)(unsafe.Pointer(&code[0]))}
	return os.NewSyscallError("attach a filter", unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
}

// awaitQuiet waits until the kernel has at most backlog bytes left, and the
// tap has a segment, whose timestamp the first of ours will echo.
func awaitQuiet(fd int, t *tap, backlog int) error {
	for end := time.Now().Add(claimWait); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		if unacknowledged, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err != nil || unacknowledged <= backlog && t.heard() {
			return err
		}
	}
	return ErrBusy
}

// freeze makes fd deaf and reads its state. What it has received can still be read.
func freeze(fd int, s *claimed) (err error) {
	if err := attach(fd, bpf.RetConstant{}); err != nil {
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
	set(unix.TCP_REPAIR, repairOn)
	set(unix.TCP_REPAIR_QUEUE, sendQueue)
	s.SendNext = get(unix.TCP_QUEUE_SEQ)
	info, failed := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err = errors.Join(err, failed); err == nil && info.State != tcpEstablished {
		err = errUnfit
	}
	if err == nil {
		s.backlog, err = copyBacklog(fd)
	}
	set(unix.TCP_REPAIR_QUEUE, recvQueue)
	s.RecvNext, s.Timestamp = get(unix.TCP_QUEUE_SEQ), get(unix.TCP_TIMESTAMP)
	set(unix.TCP_REPAIR, repairOffSilently)
	if err == nil && len(s.backlog) > 0 {
		var ownAck []byte
		ownAck, err = release(fd, s.state)
		s.tap.ignore(ownAck)
	}
	if err != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		return err
	}
	s.Backlog, s.Unsent = len(s.backlog), int(info.Notsent_bytes)
	s.SendNext -= uint32(s.Backlog)
	// Package unix leaves out the two bit fields that follow the options.
	scales := *(*uint8)(unsafe.Add(unsafe.Pointer(&info.Options), 1))
	s.SendScale, s.RecvScale = scales&15, scales>>4
	if cpu.IsBigEndian {
		s.SendScale, s.RecvScale = s.RecvScale, s.SendScale
	}
	s.SendWindow, s.RecvWindow = info.Snd_wnd, max(info.Rcv_wnd, info.Rcv_ssthresh)
	s.Timestamps, s.MSS = info.Options&optTimestamps != 0, int(info.Snd_mss)
	s.RTT = time.Duration(info.Rtt) * time.Microsecond
	s.MinRTT = min(time.Duration(info.Min_rtt)*time.Microsecond, s.RTT)
	s.RTT = min(s.RTT, 2*s.MinRTT) // a lossy handshake can leave it at seconds
	return nil
}

// bury ends a frozen socket without the FIN or reset that it would send. Its
// owner may have kept a copy, which must not be left in repair mode.
func bury(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, repairOn)
	nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, _ = unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, repairOffSilently)
	unix.Close(fd)
}
