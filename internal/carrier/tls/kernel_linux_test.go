package tls

import (
	"net"
	"testing"
)

func TestKernelCountsWhatIsWrittenAndKeepsBBR(t *testing.T) {
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	c, err := net.DialTCP("tcp", nil, ln.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	raw, _ := c.SyscallConn()
	tune(raw)
	if _, err := c.Write(make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	r, ok := inspect(raw)
	if !ok {
		t.Skip("this kernel says too little of its connections")
	}
	if r.written != 1000 || r.segment == 0 || r.minRTT > r.rtt {
		t.Errorf("after 1000 bytes: %+v", r)
	}
	if restartBBR(raw, false) {
		t.Error("BBR was restarted during its start-up")
	}
	if !restartBBR(raw, true) {
		t.Skip("this process may not use BBR")
	}
	if !restartBBR(raw, true) {
		t.Error("a restart left the connection without BBR")
	}
}
