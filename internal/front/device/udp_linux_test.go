package device

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/names"
)

// A socketNetwork spends a descriptor on each association, as the direct one does.
type socketNetwork struct{ front.Network }

type socketAssociation struct {
	front.Association
	socket net.PacketConn
}

func (a socketAssociation) Close() error { return a.socket.Close() }

func (socketNetwork) Associate(ctx context.Context, _ front.Receiver) (front.Association, error) {
	socket, err := (&net.ListenConfig{Control: front.SpareDescriptors}).ListenPacket(ctx, "udp", "127.0.0.1:0")
	return socketAssociation{socket: socket}, err
}

func TestQuietSocketsLeaveDescriptorsForNewOnes(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	const files = 1024
	testkit.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: files}))
	s := &Server{Network: socketNetwork{}, Names: new(names.Resolver), flows: map[flowKey]*flow{}}
	for port := range uint16(2 * files) {
		if s.useFlow(t.Context(), flowKey{src: netip.AddrPortFrom(liveAddr, port)}) == nil {
			t.Fatalf("socket %d was refused", port)
		}
	}
}
