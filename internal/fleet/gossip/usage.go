package gossip

import (
	"context"
	"errors"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
)

// Usage returns the meter in which sessions count.
func (m *Member) Usage() *usage.Meter { return &m.usage.Meter }

// Keeper returns what hands those counts over, and keeps other exits'.
func (m *Member) Keeper() *usage.Keeper { return m.usage }

func (m *Member) loadUsage() (err error) {
	m.usage, err = usage.Open(usage.Config{
		Dir: m.config.StateDir, Identity: m.config.Node.Identity, Fleet: usageFleet{m}, Log: m.config.Log, Shared: m.config.Process.Succeeds(),
	})
	return err
}

func (m *Member) lendUsage()    { m.usage.Lend() }
func (m *Member) reclaimUsage() { m.usage.Reclaim() }

// usageFleet is the Member as its keeper sees it.
type usageFleet struct{ *Member }

func (f usageFleet) Exits() (ids []fleet.NodeID) {
	for _, r := range f.ledger.ExitRecords() {
		if r.State != fleet.Retired {
			ids = append(ids, r.Exit.ID)
		}
	}
	return ids
}

// Seized returns the exits that the operator has said were.
func (f usageFleet) Seized() (ids []fleet.NodeID) {
	for _, r := range f.ledger.ExitRecords() {
		if f.ledger.Seized(r.Exit.ID) {
			ids = append(ids, r.Exit.ID)
		}
	}
	return ids
}

func (f usageFleet) ResetOf(id fleet.AccountID) uint32 { return f.ledger.Reset(id).Label() }

func (f usageFleet) HoldOf(id fleet.AccountID) uint32 { return f.ledger.Hold(id) }

func (f usageFleet) Call(ctx context.Context, exit fleet.NodeID, r *usage.Request) (*usage.Reply, error) {
	peers := f.Peers()
	i := slices.IndexFunc(peers, func(p Peer) bool { return p.ID == exit })
	if i < 0 {
		return nil, errors.New("the exit is not in service")
	}
	if bridged := f.directory.Bridged(exit); bridged != nil && !peers[i].Alive {
		return bridged.Sheets(ctx, r)
	}
	return f.clientOf(peers[i].Exit).Sheets(ctx, r)
}
