package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/sys/dnsstub"
)

var errPortZero = errors.New("nothing can listen on port 0")

// LookUp asks the exit for a name's IPv4 addresses, which takes a round trip and waits through an
// outage. There is no need to before DialContext. If the name has no address, the error is a
// *net.DNSError with IsNotFound set. One that has some may have none that the exit would give out.
func (c *Client) LookUp(ctx context.Context, name string) ([]netip.Addr, error) {
	found, err := c.lookUp(ctx, name)
	if err != nil {
		return nil, &net.DNSError{UnwrapErr: err, Err: err.Error(), Name: name}
	} else if !found.Exists {
		return nil, dnsstub.NotFound(name, found.Bare)
	}
	return found.IPv4, nil
}

func (c *Client) lookUp(ctx context.Context, name string) (dest.Found, error) {
	to, err := dest.New(name, 0)
	if err != nil || !to.IsLookUp() {
		return dest.Found{}, dest.ErrName
	}
	conn, err := c.dial(ctx, to)
	if err != nil {
		return dest.Found{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Abort() })()
	_ = conn.CloseWrite() // Read says why, if it failed
	answer, err := io.ReadAll(io.LimitReader(conn, dest.MaxFoundLen+1))
	switch found, ok := dest.DecodeFound(answer); {
	case ctx.Err() != nil:
		return found, ctx.Err()
	case err != nil:
		return found, err
	case !ok:
		return found, errors.New("the exit's answer is malformed")
	default:
		return found, nil
	}
}
