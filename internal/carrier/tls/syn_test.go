package tls

import (
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// The second between two dials runs from Sent, so it must not come before the SYN.
func TestADialIsNotReportedBeforeItsSYN(t *testing.T) {
	if runtime.GOOS == "windows" {
		testkit.KnownIssue(t, `nothing had reached the server`, "on Windows, a starved client can count a tls dial before its first packet leaves")
	}
	server, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.Check(t, err)
	defer server.Close()
	testkit.Check(t, server.SetDeadline(time.Now().Add(20*time.Second)))
	var arrival error = syscall.ENOTCONN
	c, err := connect(t.Context(), addrPort(server.Addr()), carrier.Options{Sent: func() {
		var accepted net.Conn
		if accepted, arrival = server.Accept(); arrival == nil {
			t.Cleanup(func() { accepted.Close() })
		}
	}}, false)
	testkit.Check(t, err)
	defer c.Close()
	if arrival != nil {
		testkit.Check(t, server.SetDeadline(time.Now().Add(5*time.Second)))
		late, err := server.Accept() // it may be reported early, but must not have been held back for good
		testkit.Check(t, err)
		late.Close()
		t.Errorf("nothing had reached the server when the dial was reported: %v", arrival)
	}
}
