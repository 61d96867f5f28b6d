package socks

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestADatagramOutlivesItsSocketAndItsAssociation(t *testing.T) {
	_, port := start(t, "")
	got := make(chan bool, 1)
	sink := ft.ServeUDP(t, func([]byte) []byte { got <- true; return nil })
	for range 50 {
		c, relay := associate(t, port, nowhere)
		u := dialUDP(t, relay)
		ft.Send(t, u, datagram(t, "192.0.2.1", sink, "goodbye"))
		u.Close()
		c.Close()
		testkit.Receive(t, got)
	}
}
