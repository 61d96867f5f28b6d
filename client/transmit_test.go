package client

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
)

type countingConn struct {
	carrier.Conn
	sent int
}

func (c *countingConn) Send(msgs []carrier.Message) { c.sent += len(msgs) }

func TestPacketsThatWereInHandThroughAPauseAreDropped(t *testing.T) {
	for pause, want := range map[time.Duration]int{0: 3, 24 * time.Second: 0} {
		conn := new(countingConn)
		lane{batch: &batch{n: 3, decided: time.Now().Add(-pause)}, link: &link{conn: conn}}.Send()
		if conn.sent != want {
			t.Errorf("after %v, %d packets were sent, want %d", pause, conn.sent, want)
		}
	}
}
