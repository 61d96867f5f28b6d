package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/cdn"
)

// startTimeout is for a node on a machine that is busy with much else.
const startTimeout = time.Minute

// Config describes a network and the Larchway fleet on it.
type Config struct {
	NetworkConfig
	Binary string // the larchway to run; this very program if empty
	Exits  int    // 2 if zero
	// Spares is how many addresses each relay has to move to. They freeze
	// connections if its first does. OnMove, if set, hears from FollowMoves.
	Spares int
	OnMove func(*Node)
	// CDN, if set, stands before each relay.
	CDN *cdn.Habits
	// Gates, if not zero, is how many of the relays are a hop's gates. One more is then its inner relay.
	Gates int
	// HopUDP has the hop pass quic carriers too.
	HopUDP bool
	// ExitFlags and RelayFlags are added to each "larchway node add".
	ExitFlags, RelayFlags []string
	Env                   []string // added to each node's environment
}

// A Bed is a running fleet. It has no client until AddClient.
type Bed struct {
	*Network
	Net     string // the operator's folder
	Exits   []*Node
	Relays  []*Node
	Clients []*Client
	// Hop is nil until DefineHop.
	Hop      *Client
	HopUsers []*Client

	config     Config
	innerIndex int // in Relays
}

// Start sets a fleet up and returns once every node is ready.
func Start(ctx context.Context, c Config) (_ *Bed, err error) {
	if c.Exits < 0 {
		return nil, errors.New("a fleet needs exits")
	}
	if c.Binary == "" {
		c.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	n, err := NewNetwork(c.NetworkConfig)
	if err != nil {
		return nil, err
	}
	b := &Bed{Network: n, Net: filepath.Join(n.Dir, "net"), config: c}
	if err := b.startFleet(ctx); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return b, nil
}

func (b *Bed) startFleet(ctx context.Context) error {
	if err := b.placeHop(); err != nil {
		return err
	}
	if _, err := b.Operate(ctx, "init", b.Net); err != nil {
		return err
	}
	for range cmp.Or(b.config.Exits, 2) {
		if _, err := b.defineExit(ctx); err != nil {
			return err
		}
	}
	for _, site := range b.Sites {
		if _, err := b.defineRelay(ctx, site); err != nil {
			return err
		}
	}
	// Any order works, but this one spares the relays a retry.
	if err := launch(ctx, b.Exits...); err != nil {
		return err
	}
	return launch(ctx, b.Relays...)
}

func launch(ctx context.Context, nodes ...*Node) error {
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	for _, n := range nodes {
		if err := n.Ready(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Operate runs a larchway command as the operator, beyond the middlebox, and
// returns its standard output.
func (b *Bed) Operate(ctx context.Context, args ...string) ([]byte, error) {
	return b.OriginHost.Output(ctx, b.config.Binary, args...)
}

// AddExit adds an exit to the running fleet.
func (b *Bed) AddExit(ctx context.Context) (*Node, error) {
	n, err := b.defineExit(ctx)
	if err != nil {
		return nil, err
	}
	return n, launch(ctx, n)
}

// AddRelay adds a relay to the running fleet.
func (b *Bed) AddRelay(ctx context.Context) (*Node, error) {
	site, err := b.AddSite()
	if err != nil {
		return nil, err
	}
	n, err := b.defineRelay(ctx, site)
	if err != nil {
		return nil, err
	}
	return n, launch(ctx, n)
}

func (b *Bed) defineExit(ctx context.Context) (*Node, error) {
	h, err := b.AddServer()
	if err != nil {
		return nil, err
	}
	n := b.newNode("exit", h)
	n.Addr = h.Endpoint(7000)
	var flags []string
	for _, prefix := range b.wiring.destinations() {
		flags = append(flags, "--allow-dest", prefix.String())
	}
	if b.config.Gates > 0 {
		flags = append(flags, "--allow-dest", b.Sites[b.innerIndex].Addr.String()+"/32")
	}
	b.Exits = append(b.Exits, n)
	return n, b.define(ctx, n, append(flags, b.config.ExitFlags...))
}

func (b *Bed) defineRelay(ctx context.Context, s Site) (*Node, error) {
	n := b.newNode("relay", s.Host)
	n.Addr = s.Public
	b.Relays = append(b.Relays, n)
	flags := append(s.listenFlag(), b.hopFlags(len(b.Relays)-1)...)
	if b.config.CDN != nil {
		var err error
		if flags, err = b.startCDN(ctx, s); err != nil {
			return nil, err
		}
	}
	for range b.config.Spares {
		spare, err := b.wiring.spare(s)
		if err != nil {
			return nil, err
		}
		if _, err := b.Box.Fault(b.Box.Stats().Follow(s.Public, spare)); err != nil {
			return nil, err
		}
		n.Spares, flags = append(n.Spares, spare), append(flags, "--spare", spare.String())
	}
	return n, b.define(ctx, n, append(flags, b.config.RelayFlags...))
}

func (s Site) listenFlag() []string {
	if s.Listen == s.Public {
		return nil
	}
	return []string{"--listen", s.Listen.String()}
}

func (b *Bed) define(ctx context.Context, n *Node, flags []string) error {
	n.ID = uint16(len(b.Exits) + len(b.Relays)) // the authority counts from 1
	n.File = filepath.Join(b.Dir, n.Name+".toml")
	n.Args = []string{"--config", n.File}
	_, err := b.Operate(ctx, append([]string{
		"node", "add", b.Net, "--role", n.Role, "--name", n.Name, "--addr", n.Addr.String(), "--out", n.File,
	}, flags...)...)
	return err
}

// Relay returns the relay with an address, spelt as in events, or nil.
func (b *Bed) Relay(addr string) *Node {
	if i := slices.IndexFunc(b.Relays, func(n *Node) bool { return n.Addr.String() == addr }); i >= 0 {
		return b.Relays[i]
	}
	return nil
}

// Close ends the network. It is an error if a node had ended unasked, or the
// origin got something that was not sent.
func (b *Bed) Close() (err error) {
	nodes := slices.Concat(b.Exits, b.Relays)
	clients := slices.Concat(b.Clients, b.HopUsers)
	if b.Hop != nil {
		clients = append(clients, b.Hop)
	}
	for _, c := range clients {
		nodes = append(nodes, c.Node)
	}
	for _, n := range nodes {
		err = errors.Join(err, n.Crashed())
		n.stopped = true // so that a second Close does not take our own kill for a crash
	}
	if b.Box != nil {
		b.Box.Close() // so that the log does not show the teardown
	}
	// A client that outlived its exit would record a failover.
	for _, c := range clients {
		if c.Process != nil {
			c.Process.Kill()
		}
	}
	err = errors.Join(err, b.Network.Close())
	if bad := b.Origin.Counts().Err(); bad != nil {
		err = errors.Join(err, fmt.Errorf("at the origin: %w", bad))
	}
	return err
}
