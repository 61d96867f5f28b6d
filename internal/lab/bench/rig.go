package bench

import (
	"context"
	"errors"
	"time"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
)

// A rig is a tunnel's servers, running on a network of their own.
type rig struct {
	*testbed.Network
	// ends are the processes at either end of the tunnel, and relays those between.
	ends, relays []*testbed.Process
	// prepare makes a new subscriber's host, for a client with no past.
	prepare func(context.Context) (starter, error)
	close   func() error
}

// A starter starts a client on the host that was made for it.
type starter func(context.Context) (*client, error)

// launch starts a client with no past, on a new subscriber's host.
func (r *rig) launch(ctx context.Context) (*client, error) {
	start, err := r.prepare(ctx)
	if err != nil {
		return nil, err
	}
	return start(ctx)
}

// A client is a tunnel's client whose port is open.
type client struct {
	user     *load.User
	launched time.Time
	kill     func()
}

func (t Tunnel) setUp(ctx context.Context, c testbed.NetworkConfig, s Scenario) (*rig, error) {
	if t.peer != nil {
		return t.peer.setUp(ctx, c, s)
	}
	config := testbed.Config{NetworkConfig: c, Binary: t.binary, CDN: s.cdn}
	if s.serverName != "" {
		config.RelayFlags = []string{"--server-name", s.serverName}
	}
	bed, err := testbed.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	r := &rig{Network: bed.Network, close: bed.Close}
	for _, n := range bed.Exits {
		r.ends = append(r.ends, n.Process)
	}
	// help starts a TCP helper. A build that has none does without.
	help := func(n *testbed.Node, processes *[]*testbed.Process) error {
		p, err := n.StartHelper()
		if err == nil {
			*processes = append(*processes, p)
		}
		return err
	}
	overTCP := c.Policy.BlockUDP || s.searched || s.mixedUDP
	for _, n := range bed.Relays {
		r.relays = append(r.relays, n.Process)
		if overTCP && t.helpers != nowhere {
			if err := help(n, &r.relays); err != nil {
				return nil, errors.Join(err, bed.Close())
			}
		}
	}
	r.prepare = func(ctx context.Context) (starter, error) {
		c, err := bed.DefineClient(ctx)
		if err != nil {
			return nil, err
		}
		if overTCP && t.helpers == atBothEnds {
			if err := help(c.Node, &r.ends); err != nil {
				return nil, err
			}
		}
		return func(ctx context.Context) (*client, error) {
			launched := time.Now()
			if err := c.Start(); err != nil {
				return nil, err
			}
			r.ends = append(r.ends, c.Process)
			return &client{c.User(), launched, c.Kill}, c.Ready(ctx)
		}, nil
	}
	if s.searched {
		if err := r.search(ctx, bed); err != nil {
			return nil, errors.Join(err, bed.Close())
		}
	}
	return r, nil
}
