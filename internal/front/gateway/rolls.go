package gateway

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"larchway.example/larchway/internal/sys/keyring"
)

// Each device has a roll of its open connections, from which the next run resets those that this one could not.

// secretLasts is how long a gateway may be down and still read its rolls whole.
const secretLasts = 24 * time.Hour

// holdSecret keeps the rolls' key in the kernel, since the disk is to show no site.
func (g *Gateway) holdSecret(ctx context.Context) {
	secret, err := keyring.Hold(ctx, "larchway:gateway", secretLasts)
	if err != nil {
		g.routing.Log.Printf("after a crash, connections that devices opened by address will not be reset: %v", err)
	}
	g.secret = secret
}

func (g *Gateway) rollOf(m *member) string {
	return filepath.Join(g.dir, "devices", strconv.Itoa(int(m.Number)), "connections")
}

// rollKeyOf differs for a device that has taken a removed one's number, which must not be told of that one's sites.
func (g *Gateway) rollKeyOf(m *member) []byte {
	if g.secret == nil {
		return nil
	}
	key := sha256.Sum256(slices.Concat(g.secret, m.PublicKey))
	return key[:]
}

// recallStranded finds the members that have a roll, and where they were. It must come before the port is opened.
func (g *Gateway) recallStranded() {
	for addr, m := range g.members {
		if _, err := os.Stat(g.rollOf(m)); err == nil && addr.Is4() {
			g.stranded = append(g.stranded, m)
		}
	}
	g.recallWhereabouts(g.stranded)
}

// startStranded starts those members' stacks, since a device that only reads sends no first packet.
func (g *Gateway) startStranded() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, m := range g.stranded {
		if m.pipe == nil {
			g.start(m)
		}
	}
	g.stranded = nil
}
