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
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

const (
	callTimeout = 3 * time.Second // for a small call, with its handshake
	pageTimeout = 10 * time.Second
	idleTimeout = 30 * time.Second
)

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
}

// NewClient returns a client that sends from source, if that is valid.
func NewClient(id *fleet.Identity, source netip.Addr, exit fleet.Exit) *Client {
	return &Client{exit, &http.Transport{
		DialContext:         Dialer(source, exit.Addr.Addr(), callTimeout).DialContext,
		TLSClientConfig:     id.ClientTLS(exit.ID),
		TLSHandshakeTimeout: callTimeout,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}}
}

// Close drops the client's connection.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

func call[Out any](ctx context.Context, c *Client, timeout time.Duration, path string, in any) (out Out, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %s", timeout))
	defer cancel()
	body, err := json.Marshal(in)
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
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxBody)); err != nil {
		return out, err
	}
	if response.StatusCode != http.StatusOK {
		return out, fmt.Errorf("the exit refused: %.200q", bytes.TrimSpace(body))
	}
	return out, json.Unmarshal(body, &out)
}

// Hello introduces the exit whose record is own.
func (c *Client) Hello(ctx context.Context, own *fleet.Record) (HelloReply, error) {
	return call[HelloReply](ctx, c, callTimeout, pathHello, hello{own.Signed})
}

// Status asks the exit how it and its relays are.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, callTimeout, pathStatus, struct{}{})
}

// Sync gives add every record that the exit had at the start and l lacks, and
// gives the exit every record that l had and it lacks.
func (c *Client) Sync(ctx context.Context, l *ledger.Ledger, add func(signed ...[]byte) error) error {
	return c.eachPage(ctx, l, func(page pullReply) error {
		if err := add(page.Records...); err != nil {
			return err
		}
		return c.pushMissing(ctx, l, page)
	})
}

// Pull gives add all that the exit has in the buckets where it differs from l, and gives the exit nothing.
func (c *Client) Pull(ctx context.Context, l *ledger.Ledger, add func(signed ...[]byte) error) error {
	return c.eachPage(ctx, l, func(page pullReply) error { return add(page.Records...) })
}

func (c *Client) eachPage(ctx context.Context, l *ledger.Ledger, use func(pullReply) error) error {
	for from := 0; from < ledger.Buckets; {
		page, err := call[pullReply](ctx, c, pageTimeout, pathPull, pull{from, *l.Digests()})
		if err != nil {
			return err
		}
		if page.Next <= from {
			return errors.New("the exit's reply makes no progress")
		}
		if err := use(page); err != nil {
			return err
		}
		from = page.Next
	}
	return nil
}

// pushMissing sends what l holds in the page's buckets and the page does not.
func (c *Client) pushMissing(ctx context.Context, l *ledger.Ledger, page pullReply) error {
	theirs := make(map[string]bool, len(page.Records))
	for _, signed := range page.Records {
		theirs[string(signed)] = true
	}
	var missing push
	size := 0
	for i, b := range page.Buckets {
		if b < 0 || b >= ledger.Buckets {
			return errors.New("the exit's reply names a bucket that does not exist")
		}
		for _, r := range l.Bucket(b) {
			if !theirs[string(r.Signed)] {
				missing.Records = append(missing.Records, r.Signed)
				size += len(r.Signed)
			}
		}
		if size >= pageSize || (size > 0 && i == len(page.Buckets)-1) {
			if _, err := call[struct{}](ctx, c, pageTimeout, pathPush, missing); err != nil {
				return err
			}
			missing, size = push{}, 0
		}
	}
	return nil
}
