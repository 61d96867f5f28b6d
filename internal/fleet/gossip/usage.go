package gossip

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/usage"
)

// These bound what a crash leaves uncounted. The file has every account that the
// exit ever served, so the shorter is only for when one has used up its quota.
const saveUsageEvery, saveUsageSoon = 30 * time.Second, time.Second

// Usage returns the meter in which the exit counts each account's use.
func (m *Member) Usage() *usage.Meter { return &m.usage }

func (m *Member) loadUsage() error {
	err := m.usage.Load(time.Now(), m.config.StateDir)
	if errors.Is(err, statefile.ErrDamaged) {
		m.config.Log.Warn("some of the accounts' use at this exit starts again from zero", "error", err)
		err = nil
	}
	m.disregardRetired(m.ledger.ExitRecords())
	return err
}

func (m *Member) disregardRetired(records []*fleet.Record) {
	for _, r := range records {
		if r.Exit != nil && r.State == fleet.Retired {
			m.usage.Disregard(r.Exit.ID)
		}
	}
}

// keepUsage stores the meter now and then, and when ctx ends.
func (m *Member) keepUsage(ctx context.Context) {
	for running, saved := true, time.Now(); running; {
		running = ctxtime.Sleep(ctx, saveUsageSoon)
		if !running || m.usage.Urgent() || time.Since(saved) >= saveUsageEvery {
			m.saving.Lock()
			if !m.lent {
				m.saveUsageLocked()
			}
			m.saving.Unlock()
			saved = time.Now()
		}
	}
}

func (m *Member) saveUsageLocked() {
	sound := m.usage.Fault() == nil
	if err := m.usage.Save(time.Now(), m.config.StateDir); err != nil && sound {
		m.config.Log.Warn("cannot store the accounts' use", "error", err)
	}
}

// askUsage learns what a peer knows of accounts that have a quota. An exit that has
// nothing to report, or is of a release that cannot, is asked only for its own counts.
func (m *Member) askUsage(ctx context.Context, client *directory.Client, reports bool) error {
	peer, ids := client.Exit.ID, m.usage.Watched(time.Now())
	defer m.disregardIfRetired(peer)
	if asked := slices.Concat(ids, m.usage.Doubted(time.Now(), peer)); len(asked) > 0 {
		answer, err := client.UsageOf(ctx, asked)
		if err != nil {
			return err
		}
		m.usage.Hear(time.Now(), peer, asked, answer)
	}
	if !reports {
		return nil
	}
	q, inService := usage.Query{Keeper: m.asKeeper()}, map[fleet.NodeID]bool{}
	for _, p := range m.Peers() {
		if inService[p.ID] = true; !p.Alive {
			q.Silent, q.Accounts = append(q.Silent, p.ID), ids
		}
	}
	report, err := client.Quotas(ctx, q)
	maps.DeleteFunc(report, func(exit fleet.NodeID, _ usage.Packed) bool { return !inService[exit] || m.Retired(exit) })
	m.usage.HearReport(time.Now(), peer, report)
	return err
}

// disregardIfRetired is for a peer that may have been retired while it answered.
func (m *Member) disregardIfRetired(peer fleet.NodeID) {
	if m.Retired(peer) {
		m.usage.Disregard(peer)
	}
}

func (m *Member) asKeeper() usage.Keeper {
	k := usage.Keeper{Exits: 1}
	for _, p := range m.Peers() {
		if k.Exits++; p.ID < m.config.Node.ID {
			k.Place++
		}
	}
	return k
}

// sweepEvery makes up for whatever reports a keeper has missed without noticing.
const sweepEvery = 10 * time.Minute

// A sweep is how far this exit has got with one peer's counts of idle accounts. The zero value is due.
type sweep struct {
	as    usage.Keeper
	began time.Time
	next  uint
}

// askKept fetches one page on each visit, while a sweep is due.
func (m *Member) askKept(ctx context.Context, client *directory.Client, s *sweep) error {
	if as := m.asKeeper(); as != s.as || time.Since(s.began) >= sweepEvery {
		*s = sweep{as: as, began: time.Now()}
	} else if s.next >= usage.Parts {
		return nil
	}
	defer m.disregardIfRetired(client.Exit.ID)
	page, err := client.Kept(ctx, s.as, s.next)
	if err == nil {
		m.usage.HearKept(time.Now(), client.Exit.ID, page.Counts)
		s.next = page.Next
	}
	return err
}
