package usage

import (
	"cmp"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// What one exit holds proves only that so much was used. It cannot know what the others have counted, and does not try.
// It does know whether it has handed over what it holds. So whoever has heard from every exit in
// service, and found none Behind, has the whole count in the highest answer. Any other figure is a lower bound.

// usualDelay is how long a sheet may take to reach its keepers in a sound fleet at its busiest.
const usualDelay = 25 * time.Second

// A Holding is what one exit has of an account's use.
type Holding struct {
	Sum
	// Behind says that the exit may hold counts which the account's keepers lack, beyond those of the last seconds.
	Behind bool `json:"behind,omitempty"`
	// Marked is the label of the account's hold, if it has been used under that.
	Marked uint32 `json:"marked,omitempty"`
	// Marks says that the exit notes such use, as release 0.5 does not.
	Marks bool `json:"marks,omitempty"`
}

// Max combines two exits' answers.
func (h Holding) Max(other Holding) Holding {
	return Holding{h.Sum.Max(other.Sum), h.Behind || other.Behind, cmp.Or(h.Marked, other.Marked), h.Marks && other.Marks}
}

// SumOf returns what this exit holds of an account's use. It reports false if it holds none and is not meant to.
func (k *Keeper) SumOf(id fleet.AccountID) (_ Holding, tells bool) {
	s := sheet.ShardOf(id)
	behind := k.isBehind(s) // first, since a sheet may be handed over and dropped meanwhile
	sum, current := k.holdings[s].sums.get(id, k.fleet.ResetOf(id), k.today.Load().period)
	if !k.view.Load().keeps(k.self, s) && sum.Total == 0 {
		return Holding{}, false
	}
	return Holding{sum, behind || !current, k.markedHold(id), true}, true
}

// isBehind reports whether one of a shard's keepers is not known to have a sheet that it should have by now.
func (k *Keeper) isBehind(s sheet.Shard) bool {
	v, h, now := k.view.Load(), &k.holdings[s], k.uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range v.keepers(s) {
		p := v.peers[id]
		if p == nil {
			continue
		}
		// Soon after trouble a new sheet is not excused, since it may be a fold of old ones.
		steady := now-time.Duration(p.troubled.Load()) > usualDelay
		for _, one := range h.sheets {
			onItsWay := steady && now-one.came < usualDelay
			if !onItsWay && one.fateAt(p) < received {
				return true
			}
		}
	}
	return false
}
