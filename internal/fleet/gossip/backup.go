package gossip

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
)

// serialsWait is how long any running relay takes to call some exit.
const serialsWait = directory.AnnounceInterval * 3 / 2

// FetchBackups waits until the member has caught up, and so knows every exit. It then
// asks them all for this one's backup, and passes each to Config.Returned. To ask
// one would not do, since that one may have been away for the last backup.
// It returns the latest serial of which any exit or relay knows. Relays may start
// long after exits, so it gives up on them only once wanted has been closed, which
// shows that a client has come through one.
func (m *Member) FetchBackups(ctx context.Context, wanted <-chan struct{}) (latest uint64) {
	since := time.Now()
	informed := func() (ok bool) {
		select {
		case <-wanted:
		default:
			since = time.Now()
		}
		latest, ok = m.backups.Latest(m.config.Node.ID)
		return ok || time.Since(since) > serialsWait
	}
	for (!informed() || !m.Ready()) && ctxtime.Sleep(ctx, tickInterval/8) {
	}
	m.backUpToAll(ctx, nil)
	informed()
	if m.replacesAnExit() {
		latest = max(latest, 1) // the other's backup is sealed, and so as good as lost
	}
	return max(latest, m.inheritedPorts.Load()) // an earlier record is of another address
}

// replacesAnExit reports whether a retired exit had this one's IP address.
func (m *Member) replacesAnExit() bool {
	return slices.ContainsFunc(m.ledger.ExitRecords(), func(r *fleet.Record) bool {
		return r.State == fleet.Retired && r.Exit.Addr.Addr() == m.config.Node.Addr().Addr()
	})
}

// noteNeighbours finds the exits that share this one's IP address, and so take over some of its ports.
func (m *Member) noteNeighbours(records []*fleet.Record) {
	for _, r := range records {
		switch {
		case r.Exit == nil:
		case r.Exit.Addr.Addr() != m.config.Node.Addr().Addr():
			m.neighbours.Delete(r.Exit.ID)
		case m.config.UsedPorts != nil && m.config.UsedPorts():
			m.neighbours.LoadOrStore(r.Exit.ID, uint64(time.Now().UnixNano()))
		default:
			m.neighbours.LoadOrStore(r.Exit.ID, uint64(0))
		}
	}
}

// leaversShare is longer than a retired exit drains, and its ports then rest.
const leaversShare = time.Hour

// Neighbours returns the other exits with which this one divides the ports of its IP address.
// One that ran beside it keeps its part for a while after its retirement or its move.
func (m *Member) Neighbours() (ids []fleet.NodeID) {
	for _, r := range m.ledger.ExitRecords() {
		here := r.Exit.Addr.Addr() == m.config.Node.Addr().Addr()
		ranBeside := m.beside.has(r.Exit) || here && m.met.has(r.Exit)
		keeps := here && r.State != fleet.Retired || ranBeside && time.Since(time.Unix(0, int64(r.Revision))) < leaversShare
		if keeps && r.Exit.ID != m.config.Node.ID {
			ids = append(ids, r.Exit.ID)
		}
	}
	return ids
}

// Backup leaves a directory.Backup with every exit that answers, now or later.
// It reports whether any has stored it.
func (m *Member) Backup(ctx context.Context, d []byte) bool {
	if m.yielded.Load() {
		return false
	}
	m.backup.Store(new(directory.Backup(d)))
	m.backups.Note(m.config.Node.ID, directory.Backup(d).Serial(), false)
	return m.backUpToAll(ctx, d)
}

func (m *Member) backUpToAll(ctx context.Context, d directory.Backup) bool {
	ctx, cancel := context.WithTimeout(ctx, directory.BackupWait)
	defer cancel()
	var calls sync.WaitGroup
	var stored atomic.Bool
	for _, p := range m.Peers() {
		if _, silent := m.silent.Load(p.ID); silent && !p.Alive {
			continue
		}
		calls.Go(func() {
			if m.backUpTo(ctx, m.clientOf(p.Exit), d) {
				stored.Store(true)
			}
		})
	}
	calls.Wait()
	return stored.Load()
}

func (m *Member) backUpTo(ctx context.Context, client *directory.Client, d directory.Backup) (stored bool) {
	receipt, err := client.Backup(ctx, d)
	if err != nil {
		m.silent.Store(client.Exit.ID, true)
		return false
	}
	m.silent.Delete(client.Exit.ID)
	if len(receipt.Previous) > 0 && m.config.Returned != nil {
		m.config.Returned(receipt.Previous)
	}
	for at := m.inheritedPorts.Load(); at < receipt.Ceded && !m.inheritedPorts.CompareAndSwap(at, receipt.Ceded); {
		at = m.inheritedPorts.Load()
	}
	return receipt.Stored
}

// renewBackup follows a visit, in which the peer has said which backup it has.
func (m *Member) renewBackup(ctx context.Context, client *directory.Client, theirs *uint64) {
	if d := m.backup.Load(); d != nil && theirs != nil && *theirs != d.Serial() {
		m.backUpTo(ctx, client, *d)
	}
}
