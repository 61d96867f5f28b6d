package client_test

import (
	"net"
	"testing"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
)

func TestADatagramOutlivesItsPacketConn(t *testing.T) {
	c := start(t, client.Config{})
	pipe(t, c) // datagrams do not wait for the session
	server := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	_ = server.SetDeadline(time.Now().Add(testkit.Patience))
	for i := range 20 {
		pc := testkit.Must(c.ListenPacket(t.Context()))
		testkit.Must(pc.WriteTo(make([]byte, 60000), server.LocalAddr())) // paced, so that a close could overtake it
		testkit.Check(t, pc.Close())
		if _, _, err := server.ReadFrom(make([]byte, 60000)); err != nil {
			t.Fatalf("datagram %d: %v", i, err)
		}
	}
}
