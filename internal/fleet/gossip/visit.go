package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
)

const (
	tickInterval  = 125 * time.Millisecond
	visitInterval = 250 * time.Millisecond // between visits to live peers, in turn
	retryInterval = 500 * time.Millisecond // between visits to one peer that seems dead
	lonelyWarning = 5 * time.Second
)

// A contact is the way to one peer. Only visitPeers touches last, and only the visit under way sweep.
type contact struct {
	client *directory.Client
	last   time.Time
	busy   atomic.Bool
	sweep  sweep
}

// visitPeers schedules visits and drives the catching up, until ctx ends.
func (m *Member) visitPeers(ctx context.Context) {
	contacts := map[fleet.NodeID]*contact{}
	defer func() { m.updateContacts(contacts, nil) }()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()

	turn := rand.IntN(1 << 16)
	wasReady, warned := false, false
	for tick := 0; ctx.Err() == nil; tick++ {
		now, peers := time.Now(), m.Peers()
		m.catchUp.awaitRelays(!m.directory.NothingCarried())
		m.catchUp.tick(now, peers)
		ready := m.catchUp.ready(now)
		if ready && !wasReady {
			m.config.Log.Info("caught up with the fleet", "other_exits", len(peers), "revoked_accounts", m.ledger.NumRevoked())
			warned = true
		} else if !warned && now.Sub(m.started) > lonelyWarning {
			m.config.Log.Warn("admitting nobody until another exit answers; if there is none, set start-alone = true")
			warned = true
		}
		wasReady = ready

		m.updateContacts(contacts, peers)
		inTurn := tick%int(visitInterval/tickInterval) == 0
		if inTurn {
			turn++
		}
		for i, p := range peers {
			c := contacts[p.ID]
			retry := (!p.Alive || !ready) && now.Sub(c.last) > retryInterval-tickInterval/2
			if (retry || inTurn && i == turn%len(peers)) && c.busy.CompareAndSwap(false, true) {
				c.last = now
				m.tasks.Go(func() {
					defer c.busy.Store(false)
					if err := m.visit(ctx, c); err != nil {
						m.config.Log.Debug("a visit to an exit failed", "exit", p.ID, "error", err)
					}
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// updateContacts leaves one contact for each peer, at its present address.
func (m *Member) updateContacts(contacts map[fleet.NodeID]*contact, peers []Peer) {
	for id, c := range contacts {
		if !slices.ContainsFunc(peers, func(p Peer) bool { return p.ID == id && p.Addr == c.client.Exit.Addr }) {
			c.client.Close()
			delete(contacts, id)
		}
	}
	node := m.config.Node
	for _, p := range peers {
		if contacts[p.ID] == nil {
			contacts[p.ID] = &contact{client: directory.NewClient(node.Identity, node.BindAddr().Addr(), p.Exit)}
		}
	}
}

// visit makes this exit and a peer known to each other and evens their ledgers.
func (m *Member) visit(ctx context.Context, c *contact) error {
	client, peer, asked := c.client, c.client.Exit, time.Now()
	reply, err := client.Hello(ctx, m.own())
	if ctx.Err() == nil {
		m.noteVisit(peer.ID, err == nil && !reply.Retired)
	}
	if err != nil || reply.WantsCounts {
		c.sweep = sweep{} // it may have counted what this exit has not heard of
	}
	if err != nil {
		return err
	}
	if err := m.add(reply.Record); err != nil || reply.Retired {
		return err
	}
	if m.met.add(peer.Key); peer.Addr.Addr() == m.config.Node.Addr().Addr() {
		m.beside.add(peer.Key)
	}
	m.deposits.Note(m.config.Node.ID, reply.Witnessed, reply.Informed)
	m.catchUp.heard(time.Now(), peer.ID)
	if err := m.even(ctx, client, reply.Digest); err != nil {
		return err
	}
	m.catchUp.holds(asked, time.Now(), peer.ID, reply.CaughtUp)
	m.renewDeposit(ctx, client, reply.Deposit)
	if reply.WantsCounts {
		if err := client.ReturnCounts(ctx, m.usage.Held(time.Now(), peer.ID)); err != nil {
			return err
		}
	}
	if err := m.askUsage(ctx, client, reply.Quotas); err != nil || !reply.Kept {
		return err
	}
	return m.askKept(ctx, client, &c.sweep)
}

// even exchanges records with one peer at a time, so that an exit with an
// empty disk fetches them once and not from every peer at once.
func (m *Member) even(ctx context.Context, client *directory.Client, theirs uint64) error {
	if m.ledger.Digests().Sum() == theirs {
		return nil
	}
	select {
	case m.syncing <- struct{}{}:
		defer func() { <-m.syncing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if m.ledger.Digests().Sum() == theirs {
		return nil
	}
	return client.Sync(ctx, m.ledger, m.directory.AddPulled)
}
