package rules

import (
	"context"
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front"
)

const keptPeers = 1024

// firstWays remembers what the rules said of each of a socket's peers when it was first met. The domestic list can change in the
// middle of a call, and a peer that saw the call move would have both the user's address and the exit's.
type firstWays struct {
	mu     sync.Mutex
	byHost recent.Map[dest.Addr, Action]
}

func (w *firstWays) actionFor(peer dest.Addr, match func(dest.Addr) Action) Action {
	peer.Port = 0
	w.mu.Lock()
	defer w.mu.Unlock()
	action, met := w.byHost.Get(peer)
	if !met {
		action = match(peer)
	}
	w.byHost.Put(peer, action, keptPeers)
	return action
}

// tunnelPeers is the tunnel as one socket of an application uses it. It remembers who has sent to that
// socket through the tunnel from an address that goes direct. That may be a tunnelled name's server, from
// another port. Whoever it is, a direct answer would tie the user's address to the exit's port.
type tunnelPeers struct {
	front.Network
	rules *Set
	began *firstWays

	mu    sync.Mutex
	heard recent.Map[netip.Addr, *front.Association]
}

func (t *tunnelPeers) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	var way front.Association // guarded by t.mu
	opened, err := t.Network.Associate(ctx, func(from dest.Addr, p []byte) {
		if from.IP.IsValid() && t.began.actionFor(from, t.rules.Match) == Direct {
			t.mu.Lock()
			t.heard.Put(from.IP, &way, keptPeers)
			t.mu.Unlock()
		}
		receive(from, p)
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	way = opened
	return opened, err
}

// wayBackTo returns the association on which such a peer was heard, or nil.
func (t *tunnelPeers) wayBackTo(addr netip.Addr) front.Association {
	t.mu.Lock()
	defer t.mu.Unlock()
	way, ok := t.heard.Get(addr)
	if !ok {
		return nil
	}
	t.heard.Put(addr, way, keptPeers)
	return *way
}
