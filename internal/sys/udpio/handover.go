package udpio

import (
	"fmt"
	"net"
	"os"
)

// FromFile returns a server's socket that another process opened. The caller closes f.
func FromFile(f *os.File) (*Conn, error) {
	pc, err := net.FilePacketConn(f)
	if err != nil {
		return nil, err
	}
	udp, ok := pc.(*net.UDPConn)
	if !ok {
		pc.Close()
		return nil, fmt.Errorf("%v is not a UDP socket", pc.LocalAddr())
	}
	return wrap(udp, true)
}
