package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

// A Client controls one middlebox, or all the shards of one as if they were one.
type Client struct{ addrs []string }

// NewClient returns a client for the servers at addrs.
func NewClient(addrs ...string) *Client { return &Client{addrs} }

// Apply does a fault at every shard, and returns how many flows or subscribers
// it touched. The busiest relay is that of the whole; flows are each shard's own.
func (c *Client) Apply(ctx context.Context, f middlebox.Fault) (touched int, err error) {
	if f.Relay == middlebox.Busiest && len(c.addrs) > 1 {
		st, err := c.Stats(ctx)
		if err != nil {
			return 0, err
		}
		live := slices.DeleteFunc(st.Relays, func(r middlebox.RelayStats) bool { return r.Burned })
		if len(live) == 0 {
			return 0, errors.New("every relay is burned")
		}
		f.Relay = slices.MaxFunc(live, func(a, b middlebox.RelayStats) int { return cmp.Compare(a.Recent, b.Recent) }).Addr.String()
	}
	err = each(ctx, c, http.MethodPost, "fault", f.String(), func(r faultResult) { touched += r.Touched })
	return touched, err
}

// Stats returns the counters.
func (c *Client) Stats(ctx context.Context) (total middlebox.Stats, err error) {
	err = each(ctx, c, http.MethodGet, "stats", "", total.Add)
	return total, err
}

// Flows returns the open flows.
func (c *Client) Flows(ctx context.Context) (flows []middlebox.FlowStats, err error) {
	err = each(ctx, c, http.MethodGet, "flows", "", func(more []middlebox.FlowStats) { flows = append(flows, more...) })
	return flows, err
}

func each[T any](ctx context.Context, c *Client, method, path, body string, use func(T)) error {
	for _, addr := range c.addrs {
		var answer T
		if err := call(ctx, addr, method, path, body, &answer); err != nil {
			return fmt.Errorf("middlebox at %s: %w", addr, err)
		}
		use(answer)
	}
	return nil
}

func call(ctx context.Context, addr, method, path, body string, answer any) error {
	req, err := http.NewRequestWithContext(ctx, method, "http://localhost/v1/"+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	client := http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network(addr), addr)
		},
	}}
	resp, err := client.Do(req)
	if err != nil {
		return errors.Unwrap(err) // without the made-up URL
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		return errors.New(strings.TrimSpace(string(text)))
	}
	return json.NewDecoder(resp.Body).Decode(answer)
}
