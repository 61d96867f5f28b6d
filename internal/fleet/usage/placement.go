package usage

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

const (
	// keepersPerShard is how many exits keep each shard.
	keepersPerShard = 3
	// If fewer than leastReached of them answer, the next exits in the shard's order stand in.
	leastReached = 2
)

// A view is the fleet as this exit sees it, and where each shard belongs in it. It is never changed.
type view struct {
	exits, seized, down []fleet.NodeID // each in order
	// epoch is new whenever this exit may have dropped sheets that it said it had.
	epoch uint64
	peers map[fleet.NodeID]*peer
	// targets has each shard's keepers, and then any stand-ins.
	targets [sheet.Shards][]fleet.NodeID
	shards  map[fleet.NodeID][]sheet.Shard // of which each exit is a target
}

func newEpoch() uint64 { return rand.Uint64() | 1 }

// place ranks the exits for each shard by rendezvous hashing, so one that comes or goes moves only its own shards.
func (v *view) place() {
	v.shards = map[fleet.NodeID][]sheet.Shard{}
	for s := range sheet.Shard(sheet.Shards) {
		var targets []fleet.NodeID
		rest := slices.Clone(v.exits)
		for reached := 0; len(rest) > 0 && (len(targets) < keepersPerShard || reached < leastReached); {
			next := slices.MaxFunc(rest, func(a, b fleet.NodeID) int { return cmp.Compare(weight(s, a), weight(s, b)) })
			rest = slices.DeleteFunc(rest, func(id fleet.NodeID) bool { return id == next })
			if !slices.Contains(v.down, next) {
				reached++
			} else if len(targets) >= keepersPerShard {
				continue
			}
			targets, v.shards[next] = append(targets, next), append(v.shards[next], s)
		}
		v.targets[s] = targets
	}
}

// weight is the finalizer of SplitMix64. Every release must compute the same.
func weight(s sheet.Shard, exit fleet.NodeID) uint64 {
	x := (uint64(s)<<16 | uint64(exit)) + 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (v *view) keepers(s sheet.Shard) []fleet.NodeID {
	return v.targets[s][:min(keepersPerShard, len(v.targets[s]))]
}

func (v *view) keeps(exit fleet.NodeID, s sheet.Shard) bool {
	return slices.Contains(v.keepers(s), exit)
}

// isQuorum reports whether exits include most of a shard's keepers, or all of its targets that are not down.
func (v *view) isQuorum(exits []fleet.NodeID, s sheet.Shard) bool {
	present, missing := 0, 0
	for _, id := range v.targets[s] {
		if slices.Contains(exits, id) {
			present++
		} else if !slices.Contains(v.down, id) {
			missing++
		}
	}
	return present > keepersPerShard/2 || missing == 0
}

// reach returns the other exits that are a shard's targets.
func (v *view) reach(s sheet.Shard) (peers []*peer) {
	for _, id := range v.targets[s] {
		if p := v.peers[id]; p != nil {
			peers = append(peers, p)
		}
	}
	return peers
}

// voids reports whether a sheet is the word of an exit that was seized, or about one.
func (v *view) voids(h *sheet.Head) bool {
	return slices.Contains(v.seized, h.Signer) || slices.Contains(v.seized, h.Origin)
}

// follow brings the view up to date with the operator's records, and with which exits answer.
// It begins a new epoch if the exits in service have changed.
func (k *Keeper) follow() {
	old := k.view.Load()
	v := &view{exits: slices.Sorted(slices.Values(k.fleet.Exits())), seized: slices.Sorted(slices.Values(k.fleet.Seized())), epoch: old.epoch}
	for _, id := range v.exits {
		if p := old.peers[id]; p != nil && p.down() {
			v.down = append(v.down, id)
		}
	}
	moved, voided := !slices.Equal(v.exits, old.exits), !slices.Equal(v.seized, old.seized)
	if !moved && !voided && slices.Equal(v.down, old.down) {
		return
	}
	v.place()
	for _, id := range v.exits {
		if p := old.peers[id]; p != nil {
			put(&v.peers, id, p)
		} else if id != k.self {
			put(&v.peers, id, newPeer(k, id))
		}
	}
	if moved {
		v.epoch = newEpoch()
		for _, p := range v.peers {
			p.startOver()
		}
	}
	k.view.Store(v)
	for _, p := range v.peers {
		p.dirty.Store(true)
	}
	for s := 0; voided && s < sheet.Shards; s++ {
		h := &k.holdings[s]
		h.mu.Lock()
		k.dropLocked(h, func(one *held) bool { return v.voids(&one.Head) })
		h.mu.Unlock()
	}
	if voided { // what keepers have answered may have been made up
		k.forgetAnswers()
	}
}
