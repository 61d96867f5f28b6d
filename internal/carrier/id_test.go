package carrier_test

import (
	"math"
	"testing"

	"larchway.example/larchway/internal/carrier"
)

func TestAnIDKeepsItsKindWhenTheCountWraps(t *testing.T) {
	for k := range carrier.Kinds() {
		for _, n := range []uint32{0, 1, math.MaxUint32 / 2, math.MaxUint32/2 + 1, math.MaxUint32} {
			if got := carrier.NewID(n, k).Kind(); got != k {
				t.Errorf("carrier %d of kind %v has an ID of kind %v", n, k, got)
			}
		}
	}
}

func TestTheIDsOfQUICAndTLSMeanTheSameInEveryRelease(t *testing.T) {
	for n := uint64(0); n <= math.MaxUint32; n += 1<<16 - 1 {
		for _, k := range []carrier.Kind{carrier.QUIC, carrier.TLS} {
			id := carrier.NewID(uint32(n), k)
			if carrier.Kind(id%2) != k || id>>24 == 0xff {
				t.Fatalf("carrier %d of kind %v has the ID %#x, which another release would misread", n, k, id)
			}
		}
	}
}

func TestEveryIDTellsAKnownKind(t *testing.T) {
	for n := uint64(0); n <= math.MaxUint32; n += 1<<16 - 1 {
		want := carrier.Kind(n % 2)
		if named := carrier.Kind(n >> 20 & 15); n>>24 == 0xff && named.Known() {
			if named > carrier.TLS {
				want = named
			}
		}
		if got := carrier.ID(n).Kind(); got != want {
			t.Fatalf("the ID %#x is of kind %v, not %v", n, got, want)
		}
	}
}
