package usage

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// An exit that has just started, or has just become a shard's keeper, may lack any of its sheets. Its sums
// then prove only that so much was used. It vouches for them once the other exits have given it what they had.
// If the shard's other keepers are all down, its own disk will do, provided that it had been given all before
// and has not been away since. Keepers that are all new, wiped or back from an absence need the other exits that have
// ever run, since any of those may have served meanwhile.

// longestAbsence allows for a restart. An exit that was stopped, paused or cut off for longer must be given all again.
const longestAbsence = 8 * time.Second

// A pass is one trip through the shards of which a peer is a target.
type pass struct {
	term  uint32
	epoch uint64 // of the view that it went by
	short bool   // the peer lacked something
}

// fleetDigest tells apart the views that place shards differently.
func (v *view) fleetDigest() (sum uint64) {
	for _, id := range v.exits {
		sum += weight(0, id)
	}
	return sum
}

// endPage notes how a page of the pass under way went. It needs the turn.
func (p *peer) endPage(short bool) {
	if p.pass.short = p.pass.short || short; p.cursor == 0 && !p.pass.short {
		p.gave.Store(new(p.pass))
	}
}

// givenAll returns what a Reply to the peer has as GivenAll.
func (p *peer) givenAll(v *view) uint64 {
	if last := p.gave.Load(); last != nil && *last == (pass{term: p.term.Load(), epoch: v.epoch}) {
		return v.fleetDigest()
	}
	return 0
}

// needsToFill reports whether the peer must have a sheet before it is told that it has been given all.
// Only counts that are new in its term are excused, or no pass would be whole in a busy fleet.
func (p *peer) needsToFill(v *view, one *held) bool {
	isCount := len(one.Cover) == 1 && slices.Equal(one.Cover, sheet.Only(one.Cover[0].From))
	return (!isCount || one.came <= time.Duration(p.termBegan.Load())) && p.givenAll(v) == 0
}

// owes reports whether the peer has yet to say that it has given this exit all.
func (p *peer) owes(v *view) bool { return p.filled.Load() != v.epoch }

// vouches reports whether this exit keeps a shard, and has been given its sheets.
func (k *Keeper) vouches(s sheet.Shard) bool {
	if len(k.view.Load().peers) == 0 { // the view is up to a tick behind
		return len(k.fleet.Exits()) <= 1 && k.isFilled(s)
	}
	return !k.wasAway(k.config.Now()) && k.isFilled(s)
}

// isFilled is vouches for an exit that has not been away.
func (k *Keeper) isFilled(s sheet.Shard) bool {
	v, h := k.view.Load(), &k.holdings[s]
	if !v.keeps(k.self, s) {
		h.lapse()
		return false
	} else if h.filled.Load() || len(v.peers) == 0 && !v.ready { // one with an empty disk may have yet to hear of the others
		return true
	}
	for _, p := range v.peers {
		if p.owes(v) && !p.down() {
			return false
		}
	}
	if !h.wasFilled.Load() && !k.enoughHaveGiven(v, s) {
		return false
	}
	h.filled.Store(len(v.peers) > 0) // so that it waits for any others that answer
	h.wasFilled.Store(true)
	h.lapsed.Store(false)
	return true
}

// enoughHaveGiven reports whether the exits that have given all they had of a shard can have lacked nothing.
func (k *Keeper) enoughHaveGiven(v *view, s sheet.Shard) bool {
	own := k.ownDoubts.Load()
	had, stayed, returned := k.holdings[s].lapsed.Load(), !own.Unfilled.hasAll(), own.Lapsed != shardBits{}
	var silent []fleet.NodeID
	for id, p := range v.peers {
		switch owes, doubts := p.owes(v), p.doubts.Load(); {
		case owes:
			silent = append(silent, id)
		case v.keeps(id, s) && (doubts == nil || !doubts.Unfilled.has(s)): // an earlier release tells of none
			return true
		case doubts != nil:
			had, stayed, returned = had || doubts.Lapsed.has(s), stayed || !doubts.Unfilled.hasAll(), returned || doubts.Lapsed != shardBits{}
		}
	}
	if stayed || !returned { // or else one may have started while all that answer were away, with their relays
		silent = slices.DeleteFunc(silent, func(id fleet.NodeID) bool { return slices.Contains(v.unstarted, id) })
	}
	// While some exit stayed, each count reached two. So what was counted since one of these had the shard is not only at one silent exit.
	return v.ready && (len(silent) == 0 || len(silent) < leastReached && had && stayed && !v.keeps(silent[0], s))
}

// Doubts are the shards that an exit has not been given in full, and those of them that it had before an absence or a change of keepers.
type Doubts struct {
	Unfilled shardBits `json:"unfilled"`
	Lapsed   shardBits `json:"lapsed"`
}

func (k *Keeper) doubts() *Doubts {
	d, away := new(Doubts), k.wasAway(k.config.Now())
	for s := range sheet.Shard(sheet.Shards) {
		h := &k.holdings[s]
		filled := h.wasFilled.Load()
		d.Unfilled.setIf(away || !filled, s)
		d.Lapsed.setIf(away && filled || h.lapsed.Load(), s)
	}
	return d
}

// notePresent ends any absence. It needs the ticking.
func (k *Keeper) notePresent(now time.Time) {
	if k.wasAway(now) {
		k.follow(true)
		k.forgetFilled()
		k.noteFilled() // before the disk can get the new time
	}
	k.ranAt.Store(now.UnixMilli())
}

// wasAway reports whether the exit may have missed counts since its last tick.
func (k *Keeper) wasAway(now time.Time) bool {
	return now.Sub(time.UnixMilli(k.ranAt.Load())).Abs() > longestAbsence
}

// forgetFilled must follow a new epoch, in which every peer owes again.
func (k *Keeper) forgetFilled() {
	v, hasRun := k.view.Load(), k.ranAt.Load() != 0
	for s := range sheet.Shard(sheet.Shards) {
		if k.holdings[s].lapse(); hasRun && v.keeps(k.self, s) {
			k.holdings[s].lapsed.Store(true)
		}
	}
}

func (h *holding) lapse() {
	if h.filled.Store(false); h.wasFilled.Swap(false) {
		h.lapsed.Store(true)
	}
}

// filledNote has a bit for each shard that was filled, and then one for each that has lapsed.
const filledNote = "filled"

type shardBits [sheet.Shards / 8]byte

func (b *shardBits) has(s sheet.Shard) bool { return b[s/8]>>(s%8)&1 != 0 }

func (b *shardBits) hasAll() bool {
	return !slices.ContainsFunc(b[:], func(bits byte) bool { return bits != 0xff })
}

func (b *shardBits) setIf(set bool, s sheet.Shard) {
	if set {
		b[s/8] |= 1 << (s % 8)
	}
}

// noteFilled brings every shard's marks up to date, and has them stored. It needs the ticking.
func (k *Keeper) noteFilled() {
	var bits [2]shardBits
	k.ownDoubts.Store(k.doubts())
	for s := range sheet.Shard(sheet.Shards) {
		k.isFilled(s)
		bits[0].setIf(k.holdings[s].wasFilled.Load(), s)
		bits[1].setIf(k.holdings[s].lapsed.Load(), s)
	}
	if bits != k.filled {
		k.filled = bits
		k.store.note(filledNote, slices.Concat(bits[0][:], bits[1][:]))
	}
}

func (k *Keeper) ranAtPath() string { return filepath.Join(k.config.Dir, "last-tick") }

// saveRanAt comes every second, so it does not wait for the disk. A time that is lost only looks like an absence.
func (k *Keeper) saveRanAt(at int64) {
	if f, err := os.OpenFile(k.ranAtPath(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = binary.Write(f, binary.BigEndian, at), f.Close()
	}
}

func (k *Keeper) loadRanAt() {
	if at, _ := os.ReadFile(k.ranAtPath()); len(at) == 8 {
		k.ranAt.Store(int64(binary.BigEndian.Uint64(at)))
	}
}

func (k *Keeper) loadFilled(note []byte) {
	copy(k.filled[1][:], note[copy(k.filled[0][:], note):])
	for s := range sheet.Shard(sheet.Shards) {
		k.holdings[s].wasFilled.Store(k.filled[0].has(s))
		k.holdings[s].lapsed.Store(k.filled[1].has(s))
	}
}
