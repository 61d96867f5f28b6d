package relay

import (
	"fmt"
	"log/slog"
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/relay/nameserver"
)

// A zoneHost runs a name server while the relay is to answer for a zone. It is safe for concurrent use.
type zoneHost struct {
	ip  netip.Addr
	log *slog.Logger

	mu     sync.Mutex
	zone   fleet.DNSZone
	server *nameserver.Server // nil unless it serves that zone
	fault  error              // why it does not
}

// follow is called after each announcement, so a port that is taken is tried again.
func (h *zoneHost) follow(exits *directory.Watcher, zone fleet.DNSZone) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if zone != h.zone {
		h.closeLocked()
		h.zone = zone
	}
	if zone.Name == "" || h.server != nil {
		return
	}
	server, err := nameserver.Listen(netip.AddrPortFrom(h.ip, zone.Port), zone.Name, exits.Ask)
	if err == nil {
		h.server, h.fault = server, nil
		h.log.Info("answering for the DNS zone", "zone", zone.Name, "addr", server.Addr())
	} else if h.fault == nil {
		h.fault = fmt.Errorf("it cannot answer for the DNS zone: %w", explainBind(err))
		h.log.Warn("the name server's port cannot be opened; still trying", "error", explainBind(err))
	}
}

func (h *zoneHost) health() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.fault
}

// Close must follow that of the watcher.
func (h *zoneHost) Close() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closeLocked()
	return nil
}

func (h *zoneHost) closeLocked() {
	if h.server != nil {
		h.server.Close()
	}
	h.server, h.fault = nil, nil
}
