package endpoint

import (
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// watchDial returns what a new tls carrier sends until a few short messages have come back.
func watchDial(t *testing.T, relay *echoRelay, small bool) sighting {
	addr, seen := watchTCP(t, relay.Addr())
	to := target(addr, carrier.TLS)
	to.SmallHello = small
	c := dial(t, to, carrier.Options{})
	for range 6 {
		c.echo(t, "ping")
	}
	c.Close()
	return testkit.Receive(t, seen)
}

func offersHTTP2(s sighting) bool {
	return slices.Contains(s.hello, "0010 000c02683208687474702f312e31")
}

// To a client, a relay that cannot read its signature looks like one whose secret it lacks.
func TestAHelloOffersHTTP2ExceptFromARefusalUntilARelayHasShownItsAge(t *testing.T) {
	relay := startRelay(t)
	teachOffer(t, true)
	if offersHTTP2(watchDial(t, relay, false)) {
		t.Error("it was offered after a refusal")
	}
	if !offersHTTP2(watchDial(t, relay, false)) {
		t.Error("it was not offered again")
	}
}

func TestASmallHelloHasTheSameExtensionsAndFitsASegment(t *testing.T) {
	relay := startRelay(t)
	teachOffer(t, false)
	kinds := func(s sighting) (kinds []string) {
		for _, line := range s.hello[1:] {
			kinds = append(kinds, strings.Fields(line)[0])
		}
		return slices.Sorted(slices.Values(kinds))
	}
	usual, small := watchDial(t, relay, false), watchDial(t, relay, true)
	if size := 5 + int(small.sent[3])<<8 + int(small.sent[4]); size > 1200 || !slices.Equal(kinds(usual), kinds(small)) {
		t.Errorf("it has %d bytes and %v, and the usual one %v", size, kinds(small), kinds(usual))
	}
}

func TestFirstRecordsDifferFromOneCarrierToTheNext(t *testing.T) {
	relay := startRelay(t)
	var sizes [6][]int
	for range 40 {
		for place, size := range recordsFromUpgrade(watchDial(t, relay, false).sent)[1:][:len(sizes)] {
			sizes[place] = append(sizes[place], size)
		}
	}
	for place, sizes := range sizes {
		if slices.Min(sizes) > 100 || slices.Max(sizes) < 300 {
			t.Errorf("record %d has %v bytes", place+1, sizes)
		}
	}
}
