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

// claim takes the connection of the TCP socket fd from the kernel, and returns a
// raw socket that gets its segments. The socket stays behind, deaf, so that the
// kernel sends no reset. After an error it is as it was.
func claim(fd int) (s state, raw *os.File, err error) {
	local, err1 := unix.Getsockname(fd)
	remote, err2 := unix.Getpeername(fd)
	protocol, err3 := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	info, err4 := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if errors.Join(err1, err2, err3, err4) != nil || protocol != unix.IPPROTO_TCP || info.State != tcpEstablished || info.Options&optSACK == 0 {
		return s, nil, errUnfit
	}
	s.Local, s.Remote = addrPort(local), addrPort(remote)
	rawFD, err := openRaw(fd, s.Local, s.Remote)
	if err != nil {
		return s, nil, err
	}
	if err = awaitQuiet(fd, rawFD); err == nil {
		err = freeze(fd, &s)
	}
	if err != nil {
		unix.Close(rawFD)
		return s, nil, err
	}
	return s, os.NewFile(uintptr(rawFD), "raw"), nil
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

// sameNetwork refuses a socket from another network namespace, where its owner
// could have given it anyone's addresses.
func sameNetwork(a, b int) error {
	x, err1 := unix.GetsockoptUint64(a, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	y, err2 := unix.GetsockoptUint64(b, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	if x != y {
		return errors.New("the socket is of another network namespace")
	}
	return errors.Join(err1, err2)
}

// openRaw returns a raw socket that is routed like fd, and hears only fd's peer.
func openRaw(fd int, local, remote netip.AddrPort) (raw int, err error) {
	family, toHeader := unix.AF_INET6, bpf.Instruction(bpf.LoadConstant{Dst: bpf.RegX})
	if local.Addr().Is4() {
		family, toHeader = unix.AF_INET, bpf.LoadMemShift{}
	}
	if raw, err = unix.Socket(family, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP); err != nil {
		return 0, os.NewSyscallError("raw socket", err)
	}
	mark, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK)
	device, _ := unix.GetsockoptString(fd, unix.SOL_SOCKET, unix.SO_BINDTODEVICE)
	_ = unix.SetsockoptInt(raw, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 1<<20) // a smaller one only loses more
	err = errors.Join(
		sameNetwork(fd, raw),
		attach(raw, bpf.RetConstant{}),
		unix.SetsockoptInt(raw, unix.SOL_SOCKET, unix.SO_MARK, mark),
		unix.BindToDevice(raw, device),
		unix.Bind(raw, sockaddr(local.Addr())),
		unix.Connect(raw, sockaddr(remote.Addr())),
	)
	// Until now it heard every connection of the machine.
	for n := 0; n >= 0 && err == nil; {
		n, _ = unix.Read(raw, make([]byte, 1))
	}
	err = errors.Join(err, attach(raw,
		toHeader,
		bpf.LoadIndirect{Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(remote.Port())<<16 | uint32(local.Port()), SkipFalse: 1},
		bpf.RetConstant{Val: maxPacket},
		bpf.RetConstant{},
	))
	if err != nil {
		unix.Close(raw)
	}
	return raw, err
}

func attach(fd int, program ...bpf.Instruction) error {
	code, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(code)), Filter: (*unix.SockFilter)(unsafe.Pointer(&code[0]))}
	return os.NewSyscallError("attach a filter", unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
}

// awaitQuiet waits until the kernel has nothing left to resend, and the raw
// socket has a segment, whose timestamp the first of ours will echo.
func awaitQuiet(fd, raw int) error {
	for end := time.Now().Add(claimWait); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		unacknowledged, err1 := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		heard, err2 := unix.IoctlGetInt(raw, unix.SIOCINQ)
		if err := errors.Join(err1, err2); err != nil || unacknowledged == 0 && heard > 0 {
			return err
		}
	}
	return ErrBusy
}

// freeze makes fd deaf and reads its state. What it has received can still be read.
func freeze(fd int, s *state) (err error) {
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
	set(unix.TCP_REPAIR_QUEUE, recvQueue)
	s.RecvNext, s.Timestamp = get(unix.TCP_QUEUE_SEQ), get(unix.TCP_TIMESTAMP)
	set(unix.TCP_REPAIR, repairOffSilently)
	info, failed := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err = errors.Join(err, failed); err == nil && info.State != tcpEstablished {
		err = errUnfit
	}
	if err != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		return err
	}
	// Package unix leaves out the two bit fields that follow the options.
	scales := *(*uint8)(unsafe.Add(unsafe.Pointer(&info.Options), 1))
	if s.SendScale, s.RecvScale = scales&15, scales>>4; cpu.IsBigEndian {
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
