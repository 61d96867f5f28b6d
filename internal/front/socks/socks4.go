package socks

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// Version4 is the first byte of a SOCKS4 or SOCKS4a request.
const Version4 = 4

const granted4, rejected4 = 0x5a, 0x5b

// Serve4 is a front.Handler for SOCKS4 and 4a. They have no password, so the
// user id has to be it.
func (s *Server) Serve4(ctx context.Context, c *front.Conn) {
	_ = c.SetDeadline(c.HandshakeBy)
	to, err := readRequest4(c, s.Password)
	if err != nil {
		refuse(c, reply4, generalFailure)
		return
	}
	_ = c.SetDeadline(time.Time{})
	s.connect(ctx, c, reply4, to)
}

// readRequest4 reads up to the end of the request and no further.
func readRequest4(r io.Reader, password front.Password) (dest.Addr, error) {
	var head [8]byte // version, command, port, address
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return dest.Addr{}, err
	}
	user, err := readTerminated(r)
	switch {
	case err != nil:
		return dest.Addr{}, err
	case !password.Admits(user):
		return dest.Addr{}, errPassword
	case head[1] != commandConnect:
		return dest.Addr{}, errors.ErrUnsupported
	}
	port, ip := binary.BigEndian.Uint16(head[2:]), [4]byte(head[4:])
	if named := bytes.HasPrefix(ip[:], []byte{0, 0, 0}) && ip[3] != 0; !named {
		return dest.Addr{IP: netip.AddrFrom4(ip), Port: port}, nil
	}
	name, err := readTerminated(r)
	if err != nil {
		return dest.Addr{}, err
	}
	return dest.New(name, port)
}

// readTerminated reads at most 255 bytes and the zero that ends them.
func readTerminated(r io.Reader) (string, error) {
	var b [256]byte
	for n := range b {
		if _, err := io.ReadFull(r, b[n:n+1]); err != nil || b[n] == 0 {
			return string(b[:n]), err
		}
	}
	return "", dest.ErrName
}

func reply4(w io.Writer, code byte) error {
	verdict := byte(rejected4)
	if code == succeeded {
		verdict = granted4
	}
	_, err := w.Write([]byte{0, verdict, 0, 0, 0, 0, 0, 0})
	return err
}
