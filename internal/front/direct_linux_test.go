package front

import (
	"net"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
)

func TestADirectSocketHearsNoStranger(t *testing.T) {
	heard := make(chan string, 2)
	a := testkit.Must(Direct{}.Associate(t.Context(), func(_ dest.Addr, p []byte) { heard <- string(p) }))
	defer a.Close()
	peer, stranger := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0")), testkit.Must(net.ListenPacket("udp", "127.0.0.2:0"))
	defer peer.Close()
	defer stranger.Close()

	a.Send(testkit.Must(dest.FromNetAddr(peer.LocalAddr())), []byte("hello"))
	_, socket, err := peer.ReadFrom(make([]byte, 10))
	testkit.Check(t, err)
	testkit.Must(stranger.WriteTo([]byte("stranger"), socket))
	testkit.Must(peer.WriteTo([]byte("peer"), socket))
	if first := testkit.Receive(t, heard); first != "peer" {
		t.Errorf("heard the %s", first)
	}
}
