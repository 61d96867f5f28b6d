package testbed

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/lab/middlebox"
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
	if relay.Spares != nil {
		args, relay.Spares = append(args, "--spare="), nil // they lead to the old machine
	}
	if _, err := b.Operate(ctx, append(args, site.listenFlag()...)...); err != nil {
		return err
	}
	relay.Kill()
	relay.Host, relay.Addr = site.Host, site.Public
	site.node = relay
	return launch(ctx, relay)
}

// FollowMoves updates the Addr of each relay that has moved by itself.
func (b *Bed) FollowMoves(ctx context.Context) error {
	if b.config.Spares == 0 {
		return nil
	}
	out, err := b.Operate(ctx, "fleet", "status", b.Net, "--json")
	if err != nil {
		return err
	}
	var survey operator.Survey
	if err := json.Unmarshal(out, &survey); err != nil {
		return err
	}
	for _, r := range survey.Relays {
		i := slices.IndexFunc(b.Relays, func(n *Node) bool { return n.Name == r.Name })
		if i < 0 || b.Relays[i].Addr == r.Addr {
			continue
		}
		b.Relays[i].Addr = r.Addr
		if b.config.OnMove != nil {
			b.config.OnMove(b.Relays[i])
		}
	}
	return nil
}

// ReviveBurned readdresses each relay that has been burned for a while and has not
// moved by itself, and reports it to revived if that is not nil, until ctx ends. It must have
// returned before Close, and nothing else may change the relays meanwhile.
func (b *Bed) ReviveBurned(ctx context.Context, after time.Duration, revived func(*Node)) error {
	since := make(map[*Node]time.Time)
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		if len(since) > 0 {
			if err := b.FollowMoves(ctx); err != nil && ctx.Err() == nil {
				return err
			}
			maps.DeleteFunc(since, func(relay *Node, _ time.Time) bool { return !b.burned(relay) })
		}
		for _, r := range b.Box.Stats().Relays {
			relay := b.Relay(r.Addr.String())
			switch {
			case relay == nil || !r.Burned:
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

func (b *Bed) burned(relay *Node) bool {
	return slices.ContainsFunc(b.Box.Stats().Relays, func(r middlebox.RelayStats) bool { return r.Addr == relay.Addr && r.Burned })
}
