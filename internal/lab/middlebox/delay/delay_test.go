package delay

import (
	"testing"
	"time"
)

func TestDeliversInOrderAndNeverEarly(t *testing.T) {
	got := make(chan byte, 4)
	line, err := NewLine(func(p []byte, due time.Time) {
		if early := time.Until(due); early > 0 {
			t.Errorf("packet %c came %v early", p[0], early)
		}
		got <- p[0]
	})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	now, packet := time.Now(), []byte{0}
	for _, p := range []struct {
		name byte
		wait time.Duration
	}{{'x', time.Hour}, {'b', 700 * time.Millisecond}, {'c', 700 * time.Millisecond}, {'a', 0}} {
		packet[0] = p.name
		line.Add(now.Add(p.wait), packet, now.Add(p.wait))
	}
	if order := string([]byte{<-got, <-got, <-got}); order != "abc" {
		t.Errorf("delivered %s", order)
	}
}
