package poll

import (
	"errors"
	"io"
	"net"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAFINBehindDataIsReadUnderGVisor(t *testing.T) {
	if testkit.RanUnderGVisor(t) {
		return
	}
	l := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer l.Close()
	peer := testkit.Must(net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)))
	defer peer.Close()
	testkit.Must(peer.Write([]byte("answer")))
	testkit.Check(t, peer.CloseWrite())

	set := testkit.Must(NewSet())
	defer set.Close()
	c := testkit.Must(set.AdoptTCP(testkit.Must(l.AcceptTCP()), func() {}))
	defer c.Close()
	testkit.Eventually(t, "the end", func() bool {
		if set.Poll(); !c.Readable() {
			return false
		}
		_, err := c.Read(make([]byte, 100))
		return errors.Is(err, io.EOF)
	})
}
