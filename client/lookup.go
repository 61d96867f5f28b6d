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

var (
	errPortZero        = errors.New("nothing can listen on port 0")
	errMalformedAnswer = errors.New("the exit's answer is malformed")
)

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
	answer, err := c.ask(ctx, to, dest.MaxFoundLen)
	if err != nil {
		return dest.Found{}, err
	}
	found, ok := dest.DecodeFound(answer)
	if !ok {
		return found, errMalformedAnswer
	}
	return found, nil
}

// ask opens a stream that the exit answers itself, with at most so many bytes.
func (c *Client) ask(ctx context.Context, question dest.Addr, most int) ([]byte, error) {
	conn, err := c.dial(ctx, question)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Abort() })()
	_ = conn.CloseWrite() // Read says why, if it failed
	answer, err := io.ReadAll(io.LimitReader(conn, int64(most)+1))
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case len(answer) > most:
		return nil, errMalformedAnswer
	}
	return answer, err
}
