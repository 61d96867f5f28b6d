package carrier_test

import (
	"testing"

	"larchway.example/larchway/internal/carrier"
)

func TestEveryKindHasAWholeRow(t *testing.T) {
	for k := range carrier.Kinds() {
		var read carrier.Kind
		if err := read.UnmarshalText([]byte(k.String())); err != nil || read != k {
			t.Errorf("the name of kind %d reads back as %d, %v", k, read, err)
		}
		if k.Transport() == "" || k.RoundTrips() == 0 || k.FirstRepeat() == 0 || k.Handshake(true) == 0 || k.Handshake(true) > k.Handshake(false) {
			t.Errorf("%v lacks a trait", k)
		}
	}
}
