package quic

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/sys/udpio"
)

func TestANackServesOneHandshakeAtOneAddressAFewTimes(t *testing.T) {
	to, fs, now := carrier.Target{Secret: carrier.Secret{1}}, newFlights(), time.Now()
	door, client := login.NewDoor(to.Secret, 1), netip.MustParseAddrPort("192.0.2.1:1")
	part := func(id connID, last byte) []byte {
		return slices.Concat([]byte{handshakeType, 0, 0, 0, 1, 0, connIDSize}, id[:], []byte{0, last})
	}
	id := connID{7}
	fs.keep(now, part(id, 1), client)
	fs.keep(now, part(id, 2), client)
	fs.keep(now.Add(time.Second), part(id, 3), client) // the stack's own resend
	nonce, key := login.NackKey(to)
	nack := newNack(id, nonce, key, []mark{markOf(part(id, 1))})

	altered := slices.Clone(nack)
	altered[destIDLengthAt+1]++
	fs.keep(now, part(connID{8}, 1), client)
	for name, packet := range map[string]udpio.Packet{
		"from elsewhere":        {From: netip.MustParseAddrPort("192.0.2.2:1"), Data: nack},
		"for another handshake": {From: client, Data: altered},
	} {
		if missing, ok := fs.missing(door, packet); ok || missing != nil {
			t.Errorf("a nack %s was taken", name)
		}
	}
	for i := range maxNacks + 1 {
		missing, _ := fs.missing(door, udpio.Packet{From: client, Data: nack})
		if answered := len(missing) == 1 && slices.Equal(missing[0], part(id, 2)); answered != (i < maxNacks) {
			t.Errorf("nack %d drew %x", i, missing)
		}
	}
	fs.expire(now.Add(lobbyTime+time.Second), func(netip.AddrPort) bool { return false })
	if len(fs.byID) > 0 || fs.shares.Used() > 0 {
		t.Error("flights outlive their handshakes")
	}
}

func FuzzFlights(f *testing.F) {
	door, client := login.NewDoor(carrier.Secret{1}, 1), netip.MustParseAddrPort("192.0.2.1:1")
	nonce, key := login.NackKey(carrier.Target{Secret: carrier.Secret{2}})
	f.Add([]byte{handshakeType, 0, 0, 0, 1, 0, connIDSize, 7, 0, 0, 0, 0, 1}, newNack(connID{7}, nonce, key, []mark{{1}}))
	f.Fuzz(func(t *testing.T, sent, received []byte) {
		fs := newFlights()
		if copies := fs.keep(time.Now(), sent, client); copies != 1 {
			t.Errorf("%d copies were sent unasked", copies)
		}
		if missing, nack := fs.missing(door, udpio.Packet{From: client, Data: received}); nack || missing != nil {
			t.Error("a stranger drew a repeat")
		}
	})
}
