package testbed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
)

// A Client is a "larchway client" on a subscriber's host of its own. Its Addr
// is the proxy's, as that host sees it.
type Client struct {
	*Node
	EventsFile string
	domestic   bool // it is a hop's user
}

// AddClient starts a client with a new account and any further flags. It
// returns when the proxy port is open, which is before there is a session.
func (b *Bed) AddClient(ctx context.Context, flags ...string) (*Client, error) {
	c, err := b.DefineClient(ctx, flags...)
	if err != nil {
		return nil, err
	}
	return c, launch(ctx, c.Node)
}

// DefineClient is AddClient without the Start.
func (b *Bed) DefineClient(ctx context.Context, flags ...string) (*Client, error) {
	h, err := b.AddSubscriber()
	if err != nil {
		return nil, err
	}
	c, err := b.defineAccount(ctx, "client", h)
	if err != nil {
		return nil, err
	}
	c.Addr = netip.AddrPortFrom(localhost, 1080)
	if h.ns == nil {
		c.Addr = netip.AddrPortFrom(localhost, b.freePorts())
	}
	c.Args = append(append(c.Args, "--listen", c.Addr.String()), flags...)
	if h.ns == nil && h.Addr != localhost {
		c.Args = append(c.Args, "--local-addr", h.Addr.String())
	}
	b.Clients = append(b.Clients, c)
	return c, nil
}

// defineAccount issues an account on some terms, for a command that is to run on a host.
func (b *Bed) defineAccount(ctx context.Context, role string, h *Host, terms ...string) (*Client, error) {
	invite, err := b.Operate(ctx, append([]string{"user", "add", b.Net, "--name", h.Name}, terms...)...)
	if err != nil && !strings.Contains(err.Error(), "their links work, but no exit has been told") { // a fault may have all exits down
		return nil, err
	}
	c := &Client{Node: b.newNode(role, h), EventsFile: filepath.Join(b.Dir, h.Name+".events.jsonl")}
	c.File = filepath.Join(b.Dir, h.Name+".invite")
	c.Args = []string{"--invite-file", c.File, "--events", c.EventsFile}
	b.onClose(func() error { // after the process is killed, which is registered later
		if c.domestic {
			return nil
		}
		lines, err := c.EventLines()
		return errors.Join(err, history.ReadEvents(c.Name, bytes.NewReader(lines), b.History.Add))
	})
	return c, os.WriteFile(c.File, invite, 0o600)
}

// RunCommand runs cmd on a client's host, with the network's addresses in its
// environment. Meanwhile it brings burned relays back.
func (b *Bed) RunCommand(ctx context.Context, c *Client, cmd *exec.Cmd) error {
	cmd.Env = append(cmd.Environ(),
		"LARCHWAY_PROXY="+c.Addr.String(),
		"LARCHWAY_ORIGIN="+b.Origin.Addr(),
		"LARCHWAY_ORIGIN_NS="+b.OriginHost.ns.Path(),
		"LARCHWAY_CONTROL="+b.Control,
		"LARCHWAY_DIR="+b.Dir,
	)
	ctx, stop := context.WithCancel(ctx)
	reviving := make(chan error)
	go func() { reviving <- b.ReviveBurned(ctx, middlebox.ReviveAfter, nil) }()
	err := c.Host.Run(cmd)
	if err != nil {
		err = fmt.Errorf("%s: %w", cmd.Args[0], err)
	}
	stop()
	return errors.Join(err, <-reviving)
}

// User returns a load that goes through the client's SOCKS5 proxy to the
// origin, and into the history.
func (c *Client) User() *load.User {
	n := c.Host.network
	u := &load.User{Dial: load.SOCKS5(c.Addr.String(), c.Host.Dial), Origin: n.Origin.Addr(), Stats: new(load.Stats), Name: c.Name}
	if !c.domestic {
		u.History = n.History
	}
	return u
}

// EventLines returns the event log, without a line that is still being written.
func (c *Client) EventLines() ([]byte, error) {
	text, err := os.ReadFile(c.EventsFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return text[:bytes.LastIndexByte(text, '\n')+1], err
}

// Events returns the client's events so far: all, or those with the given names.
func (c *Client) Events(names ...report.EventName) ([]report.Event, error) {
	lines, err := c.EventLines()
	if err != nil {
		return nil, err
	}
	var events []report.Event
	for line := range bytes.Lines(lines) {
		var ev report.Event
		if err := json.Unmarshal(line, &ev); err != nil {
			return nil, fmt.Errorf("%s: %w", c.EventsFile, err)
		}
		if len(names) == 0 || slices.Contains(names, ev.Name) {
			events = append(events, ev)
		}
	}
	return events, nil
}

// AwaitEvent returns the nth event of a name, counting from 1, once there is one.
func (c *Client) AwaitEvent(ctx context.Context, name report.EventName, nth int) (ev report.Event, err error) {
	err = c.Process.Await(ctx, func() error {
		events, err := c.Events(name)
		if len(events) < nth {
			return errors.Join(err, fmt.Errorf("%d %s events, not yet %d", len(events), name, nth))
		}
		ev = events[nth-1]
		return nil
	})
	return ev, err
}
