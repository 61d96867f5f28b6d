package control

import (
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/lab/middlebox"
)

func TestShardsActAsOne(t *testing.T) {
	policy, _ := middlebox.Parse("open")
	relays := []netip.AddrPort{
		netip.MustParseAddrPort("198.18.1.1:443"), netip.MustParseAddrPort("198.18.1.2:443"), netip.MustParseAddrPort("198.18.1.3:443"),
	}
	var addrs []string
	// Relay 3 is the busiest of the whole, and of neither shard.
	for i, addr := range []string{"127.0.0.1:0", filepath.Join(t.TempDir(), "s")} {
		box := middlebox.Start(middlebox.Config{Policy: policy, Relays: relays})
		defer box.Close()
		s, err := Serve(addr, box)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		addrs = append(addrs, s.Addr)
		client := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, 0, byte(i)}), 1)
		box.Handle(middlebox.Packet{Flow: middlebox.FlowKey{Proto: middlebox.UDP, Client: client, Relay: relays[i]}, Size: 1000})
		box.Handle(middlebox.Packet{Flow: middlebox.FlowKey{Proto: middlebox.UDP, Client: client, Relay: relays[2]}, Size: 900})
	}
	c, ctx := NewClient(addrs...), t.Context()
	if n, err := c.Apply(ctx, middlebox.Fault{Kind: middlebox.FaultBurn, Relay: middlebox.Busiest}); n != 2 || err != nil {
		t.Errorf("burned %d flows, %v", n, err)
	}
	if st, err := c.Stats(ctx); err != nil || st.WireBytes() != 3800 || len(st.Subscribers) != 2 || !st.Relays[2].Burned {
		t.Errorf("%+v, %v", st, err)
	}
	if flows, err := c.Flows(ctx); len(flows) != 4 || flows[1].Frozen != "burned" {
		t.Errorf("%+v, %v", flows, err)
	}
	if _, err := c.Apply(ctx, middlebox.Fault{Kind: middlebox.FaultBurn, Relay: "9"}); err == nil || !strings.Contains(err.Error(), "no relay number 9") {
		t.Errorf("a bad fault gave %v", err)
	}
}

func TestServesOnlyLoopback(t *testing.T) {
	if _, err := Serve(":0", nil); err == nil {
		t.Error("listened on every address")
	}
}
