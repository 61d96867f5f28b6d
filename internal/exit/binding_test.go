package exit

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/trunk"
)

func TestAHelloWaitsForAsLongAsItIsRepeated(t *testing.T) {
	table := newBindingTable(1 << 30)
	hello := func(now time.Duration, carrier uint32) *binding {
		b, _, _ := table.hello(now, trunk.Packet{Route: trunk.Route{Carrier: carrier}, Data: []byte{byte(carrier)}}, 0)
		return b
	}
	repeated, forgotten := hello(0, 1), hello(0, 2)
	now := time.Duration(0)
	for ; now < time.Minute; now += time.Second {
		if hello(now, 1) != nil {
			t.Fatalf("a repeat was queued again after %v", now)
		}
		table.expire(now)
	}
	if !table.wanted(now, repeated) || table.wanted(now, forgotten) {
		t.Error("exactly the Hello that is still repeated should be answered")
	}
	if hello(now, 2) == nil {
		t.Error("a late copy of a dropped Hello was not queued")
	}
}
