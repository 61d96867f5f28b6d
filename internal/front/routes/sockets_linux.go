package routes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// The layout of inet_diag_msg and inet_diag_req_v2, which share inet_diag_sockid.
const (
	socketIDSize  = 48
	sourceInID    = 4
	idInMessage   = 4
	anyButListen  = 0xfff &^ (1 << unix.BPF_TCP_LISTEN)
	socketMessage = idInMessage + socketIDSize
)

// abortStranded fails the TCP connections that a client which crashed has left
// behind. Their far ends died with it, so a program that only waits would never learn.
// There must be no route to the device.
func (f family) abortStranded() error {
	sockets, err := whole(func() ([][]byte, error) {
		return f.diagnose(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, make([]byte, socketIDSize))
	})
	for _, socket := range sockets {
		if len(socket) < socketMessage {
			continue
		}
		id := socket[idInMessage:socketMessage]
		source, _ := netip.AddrFromSlice(id[sourceInID:][:f.address.BitLen()/8])
		if source = source.Unmap(); source != f.address && source != families[0].address {
			continue
		}
		if _, failed := f.diagnose(nl.SOCK_DESTROY, unix.NLM_F_ACK, id); !errors.Is(failed, unix.ENOENT) {
			err = errors.Join(err, failed)
		}
	}
	if err != nil {
		return fmt.Errorf("aborting the connections of an earlier client: %w", err)
	}
	return nil
}

// diagnose makes a request about TCP sockets. Package netlink's own cannot destroy one of IPv6.
func (f family) diagnose(kind, flags int, id []byte) ([][]byte, error) {
	request := nl.NewNetlinkRequest(kind, flags)
	request.AddRawData(append(binary.NativeEndian.AppendUint32([]byte{byte(f.id), unix.IPPROTO_TCP, 0, 0}, anyButListen), id...))
	return request.Execute(unix.NETLINK_INET_DIAG, 0)
}
