package quic

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/udpio"
)

func TestAnOpeningKeepsEveryMessageAndMakesCopiesUnlike(t *testing.T) {
	hello := carrier.Message{Type: carrier.Data, Payload: bytes.Repeat([]byte{7}, 450)}
	ping := carrier.Message{Type: carrier.Ping, Payload: []byte{1, 2, 3, 4}}
	full := carrier.Message{Type: carrier.Data, Payload: bytes.Repeat([]byte{8}, carrier.MaxPayload)}
	for i := range 2000 {
		o, id := drawResponses(), []byte(nil)
		if i%2 == 0 {
			o, id = drawRequests(), make([]byte, connIDSize)
		}
		out, in := newPacker(seal.Secret{1}, towardsRelay, carrier.DefaultPadding), newUnpacker(seal.Secret{1}, towardsRelay)
		var sizes, payloads []int
		o.arrange([]carrier.Message{ping, hello, hello, hello, full}, func(m carrier.Message, size int) {
			packet := out.packTo(make([]byte, siteDatagram), id, m, size)
			got, _, ok := in.unpack(packet, len(id))
			if !ok || !bytes.Equal(got.Payload, m.Payload) || m.Type != carrier.Control && len(packet) > carrier.MaxDatagram {
				t.Fatalf("a message of %d bytes took %d, and %d came out", len(m.Payload), len(packet), len(got.Payload))
			}
			if sizes = append(sizes, len(packet)); m.Type != carrier.Control {
				payloads = append(payloads, len(m.Payload))
			}
		})
		if slices.Sort(payloads); !slices.Equal(payloads, []int{4, 450, 450, 450, carrier.MaxPayload}) {
			t.Fatalf("it sent %v", payloads)
		}
		for ; len(sizes) >= 3; sizes = sizes[1:] {
			if least, most := slices.Min(sizes[:3]), slices.Max(sizes[:3]); least > 450 && most < 700 && most-least < 3 {
				t.Fatalf("three in a row have %v bytes", sizes[:3])
			}
		}
	}
}

func TestOnlyARunOfTinyPacketsIsBrokenUp(t *testing.T) {
	tiny, long := carrier.Message{Payload: make([]byte, 4)}, carrier.Message{Payload: make([]byte, 500)}
	var quiet, downloading poller
	for i := range 9 {
		if padded := quiet.padding(tiny) > 0; padded != (i%3 == 2) {
			t.Errorf("ping %d was padded: %v", i, padded)
		}
		if downloading.received([]carrier.Message{long}); downloading.padding(tiny) > 0 {
			t.Error("a receipt was padded")
		}
	}
}

func TestAMessageOfAnyLengthCanPlayAFullPacket(t *testing.T) {
	out, in := newPacker(seal.Secret{1}, towardsClient, carrier.DefaultPadding), newUnpacker(seal.Secret{1}, towardsClient)
	for n := range carrier.MaxPayload + 1 {
		o := drawResponses()
		o.parts, o.stuffs = []part{fullPacket, fullPacket}, true
		sent, packets := carrier.Message{Type: carrier.Data, Exit: 9, Payload: bytes.Repeat([]byte{7}, n)}, 0
		o.arrange([]carrier.Message{sent}, func(m carrier.Message, size int) {
			packets++
			packet := out.packTo(make([]byte, siteDatagram), nil, m, size)
			got, _, ok := in.unpack(packet, 0)
			if !ok || len(packet) != carrier.MaxDatagram || got.Exit != sent.Exit || !bytes.Equal(got.Payload, sent.Payload) {
				t.Fatalf("a message of %d bytes took %d, and %d came out", n, len(packet), len(got.Payload))
			}
		})
		if packets != 1 {
			t.Fatalf("a message of %d bytes took %d packets", n, packets)
		}
	}
}

func TestOnlyAClientThatSaysSoIsSentStuffedPackets(t *testing.T) {
	key, from := seal.Secret{1}, netip.MustParseAddrPort("192.0.2.1:1")
	for _, earlierRelease := range []bool{false, true} {
		client := newPacker(key, towardsRelay, carrier.DefaultPadding)
		if earlierRelease {
			client.flags = shortFlags
		}
		p := newPeer(1, key, carrier.DefaultPadding, from, time.Now())
		p.dressing.Store(true)
		packet := client.pack(make([]byte, carrier.MaxDatagram), make([]byte, connIDSize), blank(0))
		if _, ok := p.open(0, udpio.Packet{From: from, Data: packet}, nil); !ok || p.readsStuffed.Load() == earlierRelease {
			t.Errorf("of an earlier release: %v, opened: %v, taken to read stuffed packets: %v", earlierRelease, ok, p.readsStuffed.Load())
		}
	}
}

func TestAStuffedPacketWithAFalseLengthHoldsNothing(t *testing.T) {
	for _, text := range [][]byte{nil, {0}, {0, 1}, {1, 0, 0, 0, 4}, {1, 0, 0, 0xff, 0xff}} {
		if got := unstuff(text); got != nil {
			t.Errorf("%v held %v", text, got)
		}
	}
}
