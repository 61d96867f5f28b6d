package socks

import (
	"bytes"
	"encoding/binary"
	"testing"

	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestSOCKS4(t *testing.T) {
	network := &ft.Network{}
	port, echo := ft.Serve(t, (&Server{Network: network, Password: "secret"}).Serve4), ft.Serve(t, ft.Echo)
	connect := string(binary.BigEndian.AppendUint16([]byte{4, 1}, echo))
	for host, rest := range map[string]string{"192.0.2.1": "\xc0\x00\x02\x01secret\x00", "origin.test": "\x00\x00\x00\x01secret\x00origin.test\x00"} {
		c := ft.Dial(t, port)
		ft.Send(t, c, connect+rest+"early")
		ft.Expect(t, c, "\x00\x5a\x00\x00\x00\x00\x00\x00early")
		if got := network.Asked(echo).Host(); got != host {
			t.Errorf("dialled %s, want %s", got, host)
		}
	}
	c := ft.Dial(t, port)
	ft.Send(t, c, connect+"\xc0\x00\x02\x01wrong\x00")
	ft.Expect(t, c, "\x00\x5b")
}

func FuzzRequest4(f *testing.F) {
	f.Add([]byte("\x04\x01\x00\x50\x00\x00\x00\x01secret\x00a.test\x00"))
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := readRequest4(bytes.NewReader(b), "secret"); err == nil && !bytes.Contains(b, []byte("secret\x00")) {
			t.Fatal("admitted without the password")
		}
	})
}
