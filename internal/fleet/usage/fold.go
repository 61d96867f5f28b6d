package usage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"larchway.example/larchway/internal/fleet/usage/sheet"
)

const (
	// An exit folds its sheets in a shard once they are more than manySheets.
	manySheets = 12
	// If most keepers are out of reach it may not see its latest fold, so it then waits until they are tooManySheets.
	tooManySheets = 64
	// mustFold is the clutter of sheets that only a fold of them all puts right.
	mustFold = 1 << 16
	// The largest sheet is left out of a fold until the rest come to a baseShare-th of it.
	baseShare = 8
	// keptSpans is how many runs a fold still tells apart.
	keptSpans = sheet.MaxSpans / 2
	// folders is how many folds may wait for the network at once.
	folders = 4
)

var errGone = errors.New("the keeper no longer has the sheet")

// clutter returns how much a set needs folding, or zero.
func clutter(set sheet.Set) int {
	switch {
	case len(set.Overlapping) > 0:
		return mustFold
	case len(set.Apart) > manySheets:
		return min(len(set.Apart), tooManySheets)
	}
	return 0
}

// A foldQueue has the shards that are to be folded, and lets no two folds of one run at once.
type foldQueue struct {
	mu      sync.Mutex
	waiting map[sheet.Shard]int // with their clutter
	busy    map[sheet.Shard]bool
	wake    chan struct{}
}

func (q *foldQueue) add(s sheet.Shard, clutter int) {
	if clutter <= 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	put(&q.waiting, s, max(q.waiting[s], clutter))
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

func (q *foldQueue) work(ctx context.Context, k *Keeper) {
	for {
		for q.one(ctx, k) {
		}
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		}
	}
}

// one does a fold, if any is waiting. One that fails is asked for again at the shard's next sheet.
func (q *foldQueue) one(ctx context.Context, k *Keeper) bool {
	s, clutter := q.next()
	if clutter == 0 {
		return false
	}
	if err := k.fold(ctx, s, clutter); err != nil {
		k.config.Log.Debug("sheets of use could not be folded", "shard", s, "error", err)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.busy, s)
	return ctx.Err() == nil
}

func (q *foldQueue) next() (sheet.Shard, int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for s, clutter := range q.waiting {
		if !q.busy[s] {
			put(&q.busy, s, true)
			delete(q.waiting, s)
			return s, clutter
		}
	}
	return 0, 0
}

// A gathering is all of this exit's sheets in one shard that it could find, each checked against its own signature.
type gathering struct {
	k      *Keeper
	view   *view
	shard  sheet.Shard
	sheets map[sheet.ID]*sheet.Sheet
	from   map[sheet.ID]*peer // who has the body of each that is not whole
}

// fold replaces this exit's sheets in a shard by fewer.
func (k *Keeper) fold(ctx context.Context, s sheet.Shard, clutter int) error {
	g := &gathering{k, k.view.Load(), s, map[sheet.ID]*sheet.Sheet{}, map[sheet.ID]*peer{}}
	peers := slices.DeleteFunc(g.view.reach(s), func(p *peer) bool { return p.failing.Load() != 0 })
	keepers, reached := g.view.keepers(s), 0
	for _, id := range keepers {
		if id == k.self || slices.Contains(peers, g.view.peers[id]) {
			reached++
		}
	}
	least := manySheets + 1
	if reached < min(leastReached, len(keepers)) {
		least = tooManySheets
	}
	if clutter < least {
		return nil
	}
	if err := g.gather(ctx, peers); err != nil {
		return err
	}
	var heads []*sheet.Head
	var rank uint32
	for _, found := range g.sheets {
		heads, rank = append(heads, &found.Head), max(rank, found.Rank)
	}
	set := sheet.Settle(heads)
	all := clutter >= mustFold || len(set.Overlapping) > 0
	if len(set.Apart) == 0 || len(set.Apart) < least && !all {
		return nil // the keeper that asked is only behind the others
	}
	inputs, entries, err := g.choose(ctx, set, all)
	if err != nil {
		return err
	}
	cover := coverOf(inputs)
	if len(inputs) == len(set.All()) {
		cover = cover.Shortened(keptSpans)
	}
	k.passRun(cover.End().Run)
	today := k.today.Load()
	for i, e := range entries {
		if today.corrected && e.Hour >= today.period.To {
			entries[i].Hour = today.hour
		}
		if e.Reset != 0 && k.isOutdated(e) { // so that a sheet does not grow with each reset or hold
			entries[i].Reset = 0
		}
	}
	entries = slices.DeleteFunc(sheet.Age(entries, today.past), func(e sheet.Entry) bool { return k.fleet.Revoked(e.Account) })

	h := &k.holdings[s]
	h.mu.Lock()
	for _, head := range inputs {
		if one := h.sheets[head.ID]; one != nil {
			one.fresh = false
		}
	}
	h.mu.Unlock()
	return k.hold(false, k.signed(sheet.Head{Shard: s, Origin: k.self, Cover: cover, Rank: rank + 1}, entries))
}

func coverOf(heads []*sheet.Head) (c sheet.Cover) {
	for _, h := range heads {
		c = c.Union(h.Cover)
	}
	return c
}

// choose returns the sheets to fold, and their entries.
func (g *gathering) choose(ctx context.Context, set sheet.Set, all bool) (inputs []*sheet.Head, entries []sheet.Entry, err error) {
	const entryBytes = 12
	read := func(head *sheet.Head) (*sheet.Sheet, error) {
		if !g.sheets[head.ID].Whole() {
			if err := g.fetch(ctx, g.from[head.ID], head.ID); err != nil || !g.sheets[head.ID].Whole() {
				return nil, cmp.Or(err, errGone)
			}
		}
		return g.sheets[head.ID], nil
	}
	collect := func(e sheet.Entry) { entries = append(entries, e) }
	if !all {
		base := slices.MaxFunc(set.Apart, func(a, b *sheet.Head) int { return cmp.Compare(a.Size, b.Size) })
		rest := without(set.Apart, []*sheet.Head{base})
		err = sheet.Set{Apart: rest}.Sum(read, collect)
		if entries = sheet.Merge(entries); err != nil || len(entries)*entryBytes*baseShare < int(base.Size) && len(coverOf(rest)) <= sheet.MaxSpans {
			return rest, entries, err
		}
		entries = nil
	}
	err = set.Sum(read, collect)
	return set.All(), entries, err
}

// gather reads the exit's own copies first, since it drops one only after its keepers have it.
func (g *gathering) gather(ctx context.Context, peers []*peer) error {
	h := &g.k.holdings[g.shard]
	h.mu.Lock()
	var errs error
	for _, head := range h.sets[source{origin: g.k.self}].All() {
		whole, err := g.k.reader(h, nil)(head)
		g.sheets[head.ID], errs = whole, errors.Join(errs, err)
	}
	h.mu.Unlock()
	for _, p := range peers {
		if errs == nil {
			errs = g.fetch(ctx, p, 0)
		}
	}
	return errs
}

func (g *gathering) fetch(ctx context.Context, p *peer, id sheet.ID) error {
	if err := p.takeTurn(ctx); err != nil {
		return err
	}
	reply, err := p.call(ctx, g.view, &Request{Fetch: &Fetch{g.shard, id}})
	<-p.turn
	if err != nil {
		return err
	}
	g.k.keys.add(reply.Leaves...)
	for _, data := range reply.Sheets {
		// What is not this exit's own word is passed over, so that a keeper that lies does not stop the fold.
		found, err := sheet.Parse(data)
		if err != nil || found.Shard != g.shard || sourceOf(&found.Head) != (source{origin: g.k.self}) {
			continue
		}
		if had := g.sheets[found.ID]; had == nil && g.k.keys.verify(found) == nil || had != nil && !had.Whole() {
			g.sheets[found.ID], g.from[found.ID] = found, p
		}
	}
	return nil
}

// FoldSoon has all of this exit's sheets in a shard folded into one, as they would be in time.
func (k *Keeper) FoldSoon(s sheet.Shard) { k.folds.add(s, mustFold) }
