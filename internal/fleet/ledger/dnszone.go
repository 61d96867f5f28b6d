package ledger

import "larchway.example/larchway/internal/fleet/entry"

// DNSZone returns the signed fleet.DNSZone, or nil if the network has never had one.
func (l *Ledger) DNSZone() []byte {
	c, _ := l.CellAfter(entry.DNSZone, 0, entry.SignedZone, 0)
	return c.Value
}
