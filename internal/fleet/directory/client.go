package directory

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/fleet"
)

const (
	callTimeout = 3 * time.Second // for a small call, with its handshake
	pageTimeout = 10 * time.Second
	idleTimeout = 30 * time.Second
)

// ErrNoAnswer ends a call that was neither answered nor refused in time.
var ErrNoAnswer = errors.New("no answer")

// ErrRefused marks the error of a call that the exit has answered.
var ErrRefused = errors.New("the exit refused")

var errUnknownCall = errors.New("the exit does not know the call, and may be of an earlier release")

// Dialer returns a dialer that sends from source, unless source is not an
// address from which to can be reached.
func Dialer(source, to netip.Addr, timeout time.Duration) *net.Dialer {
	d := &net.Dialer{Timeout: timeout}
	if source.IsValid() && !source.IsUnspecified() && source.Is4() == to.Is4() && source.IsLoopback() == to.IsLoopback() {
		d.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	return d
}

// A Client calls one exit's directory, and keeps its connection between calls.
type Client struct {
	Exit      fleet.Exit
	transport *http.Transport
	compared  atomic.Value // the exit's run at the last Compare
}

// NewClient returns a client that sends from source, if that is valid.
func NewClient(id *fleet.Identity, source netip.Addr, exit fleet.Exit) *Client {
	transport := &http.Transport{
		DialContext:         Dialer(source, exit.Addr.Addr(), callTimeout).DialContext,
		TLSClientConfig:     id.ClientTLS(exit.ID),
		TLSHandshakeTimeout: pageTimeout, // one that outlasts its call serves the next
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
	if id.Role != fleet.RoleExit && id.Role != fleet.RoleRelay {
		transport.DialTLSContext = dialAsOperator(id, exit.ID)
	}
	return &Client{Exit: exit, transport: transport}
}

// Close drops the client's connection.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

func call[Out any](ctx context.Context, c *Client, timeout time.Duration, path string, in any) (out Out, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%w within %s", ErrNoAnswer, timeout))
	defer cancel()
	body, err := encode(in)
	if err != nil {
		return out, err
	}
	target := url.URL{Scheme: "https", Host: fleet.DirectoryAddr(c.Exit.Addr).String(), Path: path}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(body))
	if err != nil {
		return out, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return out, err
	}
	defer response.Body.Close()
	if body, err = readBody(response.Body, response.ContentLength, maxBody); err != nil {
		return out, err
	}
	if response.StatusCode == http.StatusNotFound {
		return out, errUnknownCall
	} else if response.StatusCode != http.StatusOK {
		return out, fmt.Errorf("%w: %.200q", ErrRefused, bytes.TrimSpace(body))
	}
	return out, decode(body, &out)
}

func encode(v any) ([]byte, error) {
	if l, ok := v.(list); ok {
		return l.encode(), nil
	}
	return json.Marshal(v)
}

func decode(body []byte, into any) error {
	if l, ok := into.(*list); ok {
		return l.decode(body)
	}
	return json.Unmarshal(body, into)
}

// readBody takes room for the stated length at once, since a page of the log has megabytes.
func readBody(r io.Reader, length, limit int64) ([]byte, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(max(length, 0), limit)+bytes.MinRead))
	_, err := body.ReadFrom(io.LimitReader(r, limit))
	return body.Bytes(), err
}

// Hello introduces the exit whose record is own.
func (c *Client) Hello(ctx context.Context, own *fleet.Record) (HelloReply, error) {
	return call[HelloReply](ctx, c, callTimeout, pathHello, hello{own.Signed})
}

// Status asks the exit how it and its relays are.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, callTimeout, pathStatus, struct{}{})
}
