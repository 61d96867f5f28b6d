package endpoint

import (
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// firstRecord returns the size of the record that follows the upgrade on a new tls carrier, whose first message has n bytes.
func firstRecord(t *testing.T, n int, padding carrier.Padding) int {
	addr, seen := watchTCP(t, startRelay(t).Addr())
	to := target(addr, carrier.TLS)
	to.Padding = padding
	c := dial(t, to, carrier.Options{Siblings: new(carrier.Siblings)})
	c.echo(t, strings.Repeat("x", n))
	c.Close()
	return recordsFromUpgrade(testkit.Receive(t, seen).sent)[1]
}

// With padding, the first records are drawn, and some of those are tiny.
func TestNoTinyRecordPrecedesAnUnpaddedTLSCarriersFirstMessage(t *testing.T) {
	if size := firstRecord(t, 400, 0); size < 400 {
		t.Errorf("the first record has %d bytes", size)
	}
}

func TestFullMessagesGiveTLSCarriersNoCommonRecordSize(t *testing.T) {
	first := firstRecord(t, carrier.MaxPayload, carrier.DefaultPadding)
	for range 4 {
		if firstRecord(t, carrier.MaxPayload, carrier.DefaultPadding) != first {
			return
		}
	}
	t.Errorf("a full message takes a record of %d bytes on every carrier", first)
}

func TestLaterFullMessagesDifferInTheirRecordsToo(t *testing.T) {
	const messages = 20
	addr, seen := watchTCP(t, startRelay(t).Addr())
	c := dial(t, target(addr, carrier.TLS), carrier.Options{})
	for range messages {
		c.echo(t, strings.Repeat("x", carrier.MaxPayload))
	}
	c.Close()
	sizes := slices.Sorted(slices.Values(recordsFromUpgrade(testkit.Receive(t, seen).sent)))
	if len(slices.Compact(slices.Clone(sizes))) < messages {
		t.Errorf("the records have %v bytes", sizes)
	}
}
