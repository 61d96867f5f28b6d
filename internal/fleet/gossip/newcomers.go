package gossip

import (
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// A new relay may introduce itself to an exit that is behind, as after an outage, and that would tell of it to accounts
// which were revoked before it was added. So it stays out of the roster until the exit has next evened its log with a peer's.

// newcomerWait ends that if no peer answers, for a relay that showsNoGap.
const newcomerWait = 5 * time.Second

// noteNewcomers needs m.mu.
func (m *Member) noteNewcomers(added []*fleet.Record) {
	for _, r := range added {
		if r.Relay != nil && !m.listed[r.Relay.ID] && len(m.Peers()) > 0 && m.catchUp.mayBeAlone() && !m.yielded.Load() {
			m.newcomers[r.Relay.ID] = time.Now()
		}
	}
}

// renewRoster needs m.mu.
func (m *Member) renewRoster() {
	maps.DeleteFunc(m.newcomers, func(id fleet.NodeID, _ time.Time) bool { return m.ledger.Claim(id).Logged })
	nodes := slices.DeleteFunc(m.ledger.Nodes(), func(r *fleet.Record) bool { return !m.newcomers[fleet.NodeID(r.Key().ID)].IsZero() })
	for _, r := range nodes {
		m.listed[fleet.NodeID(r.Key().ID)] = true
	}
	m.roster.Store(fleet.NewRoster(m.config.Node.RosterKey, nodes))
}

// showsNoGap is false of a relay that was added after the end of the exit's log, since the
// other exits may then have more. An exit that has lost its log must list relays all the same.
func (m *Member) showsNoGap(relay fleet.NodeID) bool {
	log, claim := m.ledger.Summary(), m.ledger.Claim(relay)
	return claim.Logged || claim.Born <= log.Head || log.Head == 0 || !log.Whole || len(m.Peers()) == 0
}

// listNewcomers puts in the roster those that came before some time, and may be listed.
func (m *Member) listNewcomers(before time.Time, may func(fleet.NodeID) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	waiting := len(m.newcomers)
	maps.DeleteFunc(m.newcomers, func(id fleet.NodeID, came time.Time) bool { return came.Before(before) && may(id) })
	if len(m.newcomers) < waiting {
		m.renewRoster()
		m.announceChange()
	}
}
