package names

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

func TestADirectLookUpLeavesTheClientItsDescriptors(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	silent := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer silent.Close()
	r := &Resolver{Rules: &rules.Set{Default: rules.Direct}, Settings: func() dnsstub.Settings {
		return dnsstub.Settings{Servers: []netip.AddrPort{silent.LocalAddr().(*net.UDPAddr).AddrPort()}, Timeout: firstRepeat}
	}}
	testkit.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 64, Max: 64}))
	if _, err := r.LookUpDirect(t.Context(), "blog-.example"); !errors.Is(err, front.ErrCrowded) {
		t.Error(err)
	}
}
