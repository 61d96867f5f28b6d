package deny

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"net/netip"

	"larchway.example/larchway/internal/fleet/entry"
)

// Exits refuse their own machines, but users must reach the accounts' pages there. So entry.Denials also has a row
// for each address of a node at which the pages have been served. Release 0.5 finds no rule in it, and passes it over.

// Pages is the one field of such a row. It has the address and the port.
const Pages entry.Field = 2

// PagesKey returns the key of an address's row.
func PagesKey(ip netip.Addr) uint64 {
	return binary.BigEndian.Uint64(new(sha256.Sum256([]byte("pages " + ip.String())))[:])
}

// ReadPages returns the ports that those rows name.
func ReadPages(rows iter.Seq2[uint64, entry.Cells]) (ports []netip.AddrPort) {
	for _, row := range rows {
		c, _ := row.Get(Pages)
		if at, err := netip.ParseAddrPort(string(c.Value)); err == nil {
			ports = append(ports, at)
		}
	}
	return ports
}
