package gossip

import "larchway.example/larchway/internal/fleet/directory"

// DNSZone is as ledger.Ledger's.
func (m *Member) DNSZone() []byte { return m.ledger.DNSZone() }

// Pools is as fleet.Roster's.
func (m *Member) Pools() []string { return m.roster.Load().Pools() }

// ServeQuestions is as directory.Server's.
func (m *Member) ServeQuestions(answer directory.Answerer) { m.directory.ServeQuestions(answer) }
