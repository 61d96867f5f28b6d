package client_test

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
)

func TestMegabytesPassBothWaysUnderGVisor(t *testing.T) {
	if testkit.RanUnderGVisor(t) {
		return
	}
	near, far := pipe(t, start(t, client.Config{}))
	for _, way := range [][2]net.Conn{{far, near}, {near, far}} {
		sent, got := random(1, 3<<20), make([]byte, 3<<20)
		go func() { _, _ = way[0].Write(sent) }()
		testkit.Check(t, way[1].SetReadDeadline(time.Now().Add(45*time.Second)))
		if n, err := io.ReadFull(way[1], got); !bytes.Equal(got, sent) {
			t.Errorf("%d bytes came to a %T, and then %v", n, way[1], err)
		}
	}
}
