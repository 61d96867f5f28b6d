package gossip

import (
	"context"
	"errors"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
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

func (m *Member) runUsage(ctx context.Context) {
	m.usage.Reclaim()
	m.usage.Run(ctx)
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

// Ready can be called while the member is still being made.
func (f usageFleet) Ready() bool { return f.directory != nil && f.Member.Ready() }

// MayHaveRun goes by what the relays carry, which outlives the exits' disks.
func (f usageFleet) MayHaveRun(id fleet.NodeID) bool {
	_, informed := f.backups.Latest(id)
	r := f.ledger.Node(id)
	return !informed || slices.Contains(f.backups.Started(), id) || r != nil && r.Exit != nil && f.met.has(r.Exit)
}

// CutOff is true while this exit reaches no majority of the exits, and most of the relays that it has heard are silent.
// If only exits are silent they are taken to be down, since relays would bridge a cut.
func (f usageFleet) CutOff() bool {
	peers, reached := f.Peers(), 1
	for _, p := range peers {
		if p.Alive || f.directory.Bridged(p.ID) != nil {
			reached++
		}
	}
	if 2*reached > len(peers)+1 {
		return false
	}
	heard, silent := 0, 0
	for _, relay := range f.directory.Relays() {
		if relay.Age < 3*directory.AnnounceInterval {
			heard++
		} else if !f.ledger.Retired(relay.ID) {
			silent++
		}
	}
	return silent > heard
}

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
