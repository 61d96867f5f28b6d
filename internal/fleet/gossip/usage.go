package gossip

import (
	"context"
	"path/filepath"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/usage"
)

// These bound what a crash leaves uncounted. The file has every account that the
// exit ever served, so the shorter is only for when one has used up its quota.
const saveUsageEvery, saveUsageSoon = 30 * time.Second, time.Second

// Usage returns the meter in which the exit counts each account's use.
func (m *Member) Usage() *usage.Meter { return &m.usage }

func (m *Member) usagePath() string { return filepath.Join(m.config.StateDir, "usage.json") }

func (m *Member) loadUsage() {
	if err := m.usage.Load(m.usagePath()); err != nil {
		m.config.Log.Warn("the accounts' use at this exit starts again from zero", "error", err)
	}
}

// keepUsage stores the meter now and then, and when ctx ends.
func (m *Member) keepUsage(ctx context.Context) {
	for running, saved := true, time.Now(); running; {
		running = ctxtime.Sleep(ctx, saveUsageSoon)
		if due := !running || m.usage.Urgent() || time.Since(saved) >= saveUsageEvery; due && !m.yielded.Load() {
			m.saveUsage()
			saved = time.Now()
		}
	}
}

func (m *Member) saveUsage() {
	m.saving.Lock()
	defer m.saving.Unlock()
	if err := m.usage.Save(time.Now(), m.usagePath()); err != nil {
		m.config.Log.Warn("cannot store the accounts' use", "error", err)
	}
}

// askUsage learns what a peer has counted for this exit's accounts that have a quota.
func (m *Member) askUsage(ctx context.Context, client *directory.Client) error {
	ids := m.usage.Watched()
	if len(ids) == 0 {
		return nil
	}
	answer, err := client.UsageOf(ctx, ids)
	if err == nil && !m.Retired(client.Exit.ID) {
		m.usage.Hear(time.Now(), client.Exit.ID, answer)
	}
	return err
}
