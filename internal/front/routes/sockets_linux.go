package routes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/sockdiag"
)

// The layout of inet_diag_msg and inet_diag_req_v2, which share inet_diag_sockid.
const (
	socketIDSize  = 48
	sourceInID    = 4
	peerInID      = 20
	idInMessage   = 4
	anyButListen  = 0xfff &^ (1 << unix.BPF_TCP_LISTEN)
	socketMessage = idInMessage + socketIDSize + 20
)

// No wire's packets are as large as the device's, and loopback's are larger.
const largestJumbo, loopbackMTU = 16 << 10, 65520

// A socket is an inet_diag_msg.
type socket []byte

func (s socket) id() []byte { return s[idInMessage:][:socketIDSize] }

func (s socket) addr(f family, inID int) net.IP { return s.id()[inID:][:f.address.BitLen()/8] }

// hasDevicesMTU knows a connection through the device whose program has bound it to another address.
func (s socket) hasDevicesMTU() bool {
	const at = unsafe.Offsetof(unix.TCPInfo{}.Pmtu)
	info := sockdiag.Attribute(s[socketMessage:], netlink.INET_DIAG_INFO)
	if len(info) < int(at)+4 {
		return false
	}
	mtu := binary.NativeEndian.Uint32(info[at:])
	return mtu > largestJumbo && mtu < loopbackMTU
}

func (f family) sockets(protocol byte) (list []socket, err error) {
	messages, err := whole(func() ([][]byte, error) {
		return f.diagnose(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, protocol, make([]byte, socketIDSize))
	})
	for _, m := range messages {
		if len(m) >= socketMessage {
			list = append(list, m)
		}
	}
	return list, err
}

// abortStranded fails the TCP connections that a client which crashed has left
// behind. Their far ends died with it, so a program that only waits would never learn.
// The kill switch must be on, since the kernel sends resets, and there must be no route to the device.
func (f family) abortStranded() error {
	sockets, err := f.sockets(unix.IPPROTO_TCP)
	for _, s := range sockets {
		if !isDevices(s.addr(f, sourceInID)) && (!s.hasDevicesMTU() || !isKeptIn(s.addr(f, peerInID))) {
			continue
		}
		if _, failed := f.diagnose(nl.SOCK_DESTROY, unix.NLM_F_ACK, unix.IPPROTO_TCP, s.id()); !errors.Is(failed, unix.ENOENT) {
			err = errors.Join(err, failed)
		}
	}
	if err != nil {
		return fmt.Errorf("aborting the connections of an earlier client: %w", err)
	}
	return nil
}

// keepInFormerSource leaves one rule behind if a UDP socket still has the device's address. In IPv6
// it could go on sending from that, which would show the provider a user of Larchway.
func (f family) keepInFormerSource() error {
	if f.id != unix.AF_INET6 {
		return nil
	}
	sockets, err := f.sockets(unix.IPPROTO_UDP)
	if slices.ContainsFunc(sockets, func(s socket) bool { return f.address == netip.AddrFrom16([16]byte(s.addr(f, sourceInID))) }) {
		return addRules(f.formerSourceRule())
	}
	return errors.Join(err, removeRules(f.formerSourceRule()))
}

func (f family) formerSourceRule() *netlink.Rule {
	rule := f.rule(exceptionPriority-1, unix.RT_TABLE_UNSPEC)
	rule.Src, rule.Type = ipNet(f.address, f.address.BitLen()), unix.FR_ACT_UNREACHABLE
	return rule
}

// diagnose makes a request about sockets. Package netlink's own cannot destroy one of IPv6.
func (f family) diagnose(kind, flags int, protocol byte, id []byte) ([][]byte, error) {
	const withInfo = 1 << (netlink.INET_DIAG_INFO - 1)
	request := nl.NewNetlinkRequest(kind, flags)
	request.AddRawData(append(binary.NativeEndian.AppendUint32([]byte{byte(f.id), protocol, withInfo, 0}, anyButListen), id...))
	return request.Execute(unix.NETLINK_INET_DIAG, 0)
}
