package exit

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/trunk"
)

func TestAHelloWaitsForAsLongAsItIsRepeated(t *testing.T) {
	var table bindingTable
	repeated, _ := table.hello(0, trunk.Route{Carrier: 1}, 0, []byte("a"))
	forgotten, _ := table.hello(0, trunk.Route{Carrier: 2}, 0, []byte("b"))
	now := time.Duration(0)
	for ; now < time.Minute; now += time.Second {
		if again, _ := table.hello(now, trunk.Route{Carrier: 1}, 0, []byte("a")); again != nil {
			t.Fatalf("a repeat was queued again after %v", now)
		}
		table.expire(now)
	}
	if !table.wanted(now, repeated) || table.wanted(now, forgotten) {
		t.Error("exactly the Hello that is still repeated should be answered")
	}
	if again, _ := table.hello(now, trunk.Route{Carrier: 2}, 0, []byte("b")); again == nil {
		t.Error("a late copy of a dropped Hello was not queued")
	}
}
