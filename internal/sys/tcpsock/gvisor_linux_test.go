package tcpsock

import (
	"io"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAnExchangeEndsCleanlyUnderGVisor(t *testing.T) {
	if testkit.RanUnderGVisor(t) {
		return
	}
	c, peer := pair(t)
	testkit.Must(c.Write([]byte("request")))
	testkit.Check(t, c.CloseWrite())
	testkit.Must(io.ReadAll(peer))
	testkit.Check(t, peer.CloseWrite())
	if _, err := io.ReadAll(c); err != nil {
		t.Fatal("a clean end was read as", err)
	}
	testkit.Check(t, c.WaitDelivered(t.Context()))
}
