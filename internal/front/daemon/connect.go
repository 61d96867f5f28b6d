package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/net/proxy"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// Connect joins in and out to a destination through the client at a. It returns
// nil only if both directions ended cleanly. It closes out at the end of the download.
func (a Address) Connect(ctx context.Context, to dest.Addr, in *os.File, out io.WriteCloser) error {
	conn, err := a.dial(ctx, to)
	if err != nil {
		return err
	}
	abort := func() { _ = conn.Abort() }
	defer abort()
	defer context.AfterFunc(ctx, abort)()

	uploaded := make(chan error, 1)
	go func() {
		err := front.Copy(conn, in, func() error { return nil })
		if err == nil {
			err = conn.CloseWrite()
		}
		uploaded <- err
	}()
	if _, err := io.Copy(out, conn); err != nil {
		return fmt.Errorf("%v refused the connection, or it was cut (the client's --events log says why): %w", to, err)
	}
	out.Close()
	// A person at a terminal has nothing to add once the other end has hung up.
	if info, err := in.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		return conn.Close()
	}
	select {
	case err = <-uploaded:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("sending to %v: %w", to, err)
	}
	return conn.Close()
}

func (a Address) dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, front.HandshakeTimeout)
	defer cancel()
	addr, err := dest.Parse(a.Proxy)
	if err != nil {
		return nil, err
	}
	conn, err := front.Direct{}.Dial(ctx, addr)
	if err != nil {
		return nil, fmt.Errorf("no client answers on %s: %w", a.Proxy, err)
	}
	dialer, err := proxy.SOCKS5("tcp", a.Proxy, &proxy.Auth{User: "connect", Password: string(a.Password)}, dialled{conn})
	if err == nil {
		_, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", to.String())
	}
	if err != nil {
		_ = conn.Abort()
		if cause := errors.Unwrap(err); cause != nil {
			err = cause
		}
		return nil, fmt.Errorf("the client on %s refused: %w", a.Proxy, err)
	}
	return conn, nil
}

// dialled lends a connection to the SOCKS5 library, whose own would hide CloseWrite.
type dialled struct{ conn net.Conn }

func (d dialled) Dial(_, _ string) (net.Conn, error) { return d.conn, nil }
