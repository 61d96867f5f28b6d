package egress

import (
	"net/netip"
	"time"
)

const (
	// restFor is how long RFC 4787 would have a NAT keep a silent binding, and so the
	// longest silence after which a peer can count on being heard.
	restFor = 5 * time.Minute
	// A resolver sends nothing but one answer to each query, and that within seconds.
	resolverPort = 53
)

// history is what is known of a port's past. The zero value is that of a new port.
type history struct {
	former peerSet
	// forgetful says that it has had peers besides, so any stranger may be one.
	forgetful bool
	// unsettled says that a former peer may still be sending.
	unsettled bool
	// resting has the former peers of the last restFor, the later ones first. With
	// one set, a port that is used again and again would never let any go.
	resting [2]rest
}

type rest struct {
	peers peerSet
	until time.Time
}

// add notes peers that the port has had dealings with until now.
func (h *history) add(now time.Time, peers peerSet) {
	if !now.Before(h.resting[1].until) {
		h.resting = [2]rest{{}, h.resting[0]}
	}
	h.former.add(peers)
	h.resting[0].peers.add(peers)
	if until := now.Add(restFor); until.After(h.resting[0].until) {
		h.resting[0].until = until
	}
}

// rested returns how much of its latest rest the port has had.
func (h history) rested(now time.Time) time.Duration {
	return restFor - min(max(h.resting[0].until.Sub(now), h.resting[1].until.Sub(now), 0), restFor)
}

// at returns the history for a flow that takes the port now.
func (h history) at(now time.Time) history {
	for i, r := range h.resting {
		if !now.Before(r.until) {
			h.resting[i] = rest{}
		}
	}
	if !h.unsettled && h.former.crowded() { // it would shut out the flow's own peers
		h.former, h.forgetful = h.restsFrom(now), true
	}
	return h
}

// restsFrom returns the peers from which the port is kept.
func (h history) restsFrom(now time.Time) (peers peerSet) {
	for _, r := range h.resting {
		if now.Before(r.until) {
			peers.add(r.peers)
		}
	}
	return peers
}

// Rests is what another process is told of some ports' pasts, when they become its own.
type Rests map[uint16][2]toldRest

type toldRest struct {
	From classes       `json:"from"`
	Left time.Duration `json:"left"`
}

func (h history) tell(now time.Time) (told [2]toldRest) {
	for i, r := range h.resting {
		if now.Before(r.until) {
			told[i] = toldRest{r.peers.classes, r.until.Sub(now)}
		}
	}
	return told
}

// toldHistory returns the history of a port that another process has told of.
func toldHistory(now time.Time, told [2]toldRest) history {
	h := history{forgetful: true}
	for i, r := range told {
		if r.From != 0 {
			h.resting[i] = rest{everyPeer(r.From), now.Add(r.Left)}
			h.former.add(h.resting[i].peers)
		}
	}
	return h
}

// allows reports whether a flow could tell a peer's replies from what it sends to an earlier one.
func (h *history) allows(addr netip.AddrPort, peer peerSet) bool {
	resting := h.resting[0].peers.has(peer) || h.resting[1].peers.has(peer)
	return (!h.unsettled || !h.former.has(peer)) && (!resting || addr.Port() == resolverPort)
}
