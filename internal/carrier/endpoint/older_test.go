package endpoint

import (
	"bytes"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/udpio"
)

func FuzzUpgradeFrames(f *testing.F) {
	f.Add(appendEnvelope(nil, carrier.Envelope{Carrier: 7, Message: carrier.Message{Type: carrier.Data, Payload: []byte("join")}}))
	f.Add(appendDatagram(nil, udpio.Packet{From: netip.MustParseAddrPort("192.0.2.1:443"), Data: []byte("quic")}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		batch, err := parseEnvelopes(frame)
		var again []byte
		for _, e := range batch {
			again = appendEnvelope(again, e)
		}
		if err == nil && !bytes.Equal(again, frame) {
			t.Errorf("the envelopes became %x", again)
		}
		if p, err := parseDatagram(frame); err == nil && !bytes.Equal(appendDatagram(nil, p), frame) {
			t.Errorf("the datagram became %v", p)
		}
	})
}
