package testbed

import (
	"context"
	"fmt"
	"time"
)

// Readdress moves a relay to a new address, as its operator would, and restarts it.
func (b *Bed) Readdress(ctx context.Context, relay *Node) error {
	site, err := b.AddSite()
	if err != nil {
		return err
	}
	if _, err := b.Box.Fault(b.Box.Stats().Follow(relay.Addr, site.Public)); err != nil {
		return err
	}
	args := []string{"node", "set", b.Net, "--name", relay.Name, "--addr", site.Public.String(), "--out", relay.File}
	if _, err := b.Operate(ctx, append(args, site.listenFlag()...)...); err != nil {
		return err
	}
	relay.Kill()
	relay.Host, relay.Addr = site.Host, site.Public
	site.node = relay
	return launch(ctx, relay)
}

// ReviveBurned readdresses each relay that has been burned for a while, and
// reports it to revived if that is not nil, until ctx ends. It must have
// returned before Close, and nothing else may change the relays meanwhile.
func (b *Bed) ReviveBurned(ctx context.Context, after time.Duration, revived func(*Node)) error {
	since := make(map[*Node]time.Time)
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		for _, r := range b.Box.Stats().Relays {
			relay := b.Relay(r.Addr.String())
			switch {
			case relay == nil:
			case !r.Burned:
				delete(since, relay)
			case since[relay].IsZero():
				since[relay] = time.Now()
			case time.Since(since[relay]) >= after:
				delete(since, relay)
				if err := b.Readdress(ctx, relay); err != nil && ctx.Err() == nil {
					return fmt.Errorf("bringing %s back: %w", relay.Name, err)
				}
				if revived != nil && ctx.Err() == nil {
					revived(relay)
				}
			}
		}
	}
}
