package model

import (
	"testing"
	"time"
)

func TestAPhonesCarriersDeliverEveryByte(t *testing.T) {
	r, err := Measure("tcp-only,loss=10%", "download", 2, 5*time.Second, 1)
	if err != nil || r.Transfer < 5 {
		t.Errorf("a download had %.1f Mbit/s: %v", r.Transfer, err)
	}
}

// By Mathis's formula, CUBIC carries 0.8 Mbit/s at 3% loss and 100 ms.
func TestAProxysTCPSlowsForLoss(t *testing.T) {
	r, err := Measure("tcp-only,loss=3%,tcp-proxy=cubic", "download", 1, 30*time.Second, 1)
	if err != nil || r.Transfer < 0.4 || r.Transfer > 1.2 {
		t.Errorf("a download had %.1f Mbit/s: %v", r.Transfer, err)
	}
}
