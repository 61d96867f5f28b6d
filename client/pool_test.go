package client

import (
	"net"
	"os"
	"testing"

	"larchway.example/larchway/internal/testkit"
)

func TestThePoolShrinksWithHundredsOfStreamsAndComesBack(t *testing.T) {
	c := testkit.Must(New(Config{Invite: os.Getenv("LARCHWAY_INVITE"), StateDir: t.TempDir()}))
	defer c.Close()
	l := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	var conns []*Conn
	for _, step := range []struct{ streams, size int }{{100, DefaultMemoryLimit}, {356, DefaultMemoryLimit / 2}, {500, DefaultMemoryLimit / 4}} {
		for len(conns) < step.streams {
			conns = append(conns, testkit.Must(c.DialContext(t.Context(), "tcp", l.Addr().String())).(*Conn))
		}
		if size := c.pool.Size(); size != int64(step.size) {
			t.Errorf("%d bytes with %d streams, want %d", size, step.streams, step.size)
		}
	}
	for _, conn := range conns {
		_ = conn.Abort()
	}
	testkit.Eventually(t, "the pool is whole again", func() bool { return c.pool.Size() == DefaultMemoryLimit })
}
