package client

import (
	"net/netip"
	"os"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/testkit"
)

func TestADialInAnOutageFollowsALookAtTheAddresses(t *testing.T) {
	if len(localAddresses()) == 0 {
		t.Skip("this system does not list its addresses")
	}
	made, known := make(chan *Client, 1), make(chan []netip.Addr, 1)
	c := testkit.Must(New(Config{Invite: os.Getenv("LARCHWAY_INVITE"), StateDir: t.TempDir(), Control: func(string, string, syscall.RawConn) error {
		if c, first := <-made; first {
			c.mu.Lock()
			defer c.mu.Unlock()
			known <- c.roamer.known
		}
		return nil
	}}))
	defer c.Close()
	made <- c
	close(made)
	if testkit.Receive(t, known) == nil {
		t.Error("the dial came first")
	}
}
