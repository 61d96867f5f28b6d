package usage

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// These bound what one exit can make another hold in one shard. They allow for 100 million accounts.
const maxSignedSheets, maxSignedBytes = 512, 3 << 20

var errNoRoom = errors.New("there is no room for more of that exit's sheets")

// A holding is what this exit has of one shard. Its mutex is held while the disk is read, so no session takes it.
type holding struct {
	mu     sync.Mutex
	sheets map[sheet.ID]*held
	sets   map[source]sheet.Set
	period sheet.Period // that the sums are for

	sums sums
}

// A source is the sheets that are settled against each other.
type source struct {
	origin    fleet.NodeID
	inherited bool
}

func sourceOf(h *sheet.Head) source { return source{h.Origin, h.Inherited()} }

// A held sheet is one whose head is in memory, and whose body is in the store.
type held struct {
	sheet.Head
	slot
	marks []mark
	came  time.Duration // by the keeper's uptime
	// fresh says that this process counted it, and has put it in no fold. So no other sheet can rightly cover it.
	fresh bool
}

// A Sum is what sheets add up to for one account.
type Sum = sheet.Use

// sums has each account's bytes, over all the sheets of a holding.
type sums struct {
	mu     sync.Mutex
	period sheet.Period
	bytes  tallies
}

// tallies has all of an account's bytes under the reset zero, and again those that have a label under that.
type tallies map[tallyKey]tally

type tallyKey struct {
	account fleet.AccountID
	reset   uint32
}

// A tally wraps around if it is a negative difference.
type tally struct {
	period, total uint64
	last          sheet.Hour
}

func (t tally) plus(o tally) tally {
	return tally{t.period + o.period, t.total + o.total, max(t.last, o.last)}
}

// get leaves the month's bytes out until the sums have been worked out for the period.
func (s *sums) get(id fleet.AccountID, reset uint32, period sheet.Period) (sum Sum, current bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := s.bytes[tallyKey{account: id}]
	sum = Sum{Total: all.total, Last: all.last}
	if reset != 0 {
		sum.Since = sheet.Since{Reset: reset, Bytes: s.bytes[tallyKey{id, reset}].total}
	}
	if s.period == period {
		sum.Period = all.period
	}
	return sum, s.period == period
}

func (s *sums) apply(differences tallies) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes == nil {
		s.bytes = tallies{}
	}
	for key, d := range differences {
		s.bytes[key] = s.bytes[key].plus(d)
		if s.bytes[key].total == 0 && d.last == sheet.Undated { // its sheets have gone
			delete(s.bytes, key)
		}
	}
}

func (s *sums) replace(period sheet.Period, bytes tallies) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.period, s.bytes = period, bytes
}

// reader reads a holding's sheets, and some that are about to join it. It needs the holding's mutex.
func (k *Keeper) reader(h *holding, arriving map[sheet.ID]*sheet.Sheet) func(*sheet.Head) (*sheet.Sheet, error) {
	return func(head *sheet.Head) (*sheet.Sheet, error) {
		runtime.Gosched() // a shard is milliseconds of work, and sessions may be waiting for the core
		if whole := arriving[head.ID]; whole != nil {
			return whole, nil
		}
		return k.store.read(&h.sheets[head.ID].slot)
	}
}

// add adds sign times a set's use.
func (t tallies) add(sign int, set sheet.Set, period sheet.Period, read func(*sheet.Head) (*sheet.Sheet, error)) error {
	return set.Sum(read, func(e sheet.Entry) {
		use := e.Use(period)
		more := tally{period: uint64(sign) * use.Period, total: uint64(sign) * use.Total}
		if sign > 0 {
			more.last = e.Hour
		}
		all, labelled := tallyKey{account: e.Account}, tallyKey{e.Account, e.Reset}
		t[all] = t[all].plus(more)
		if labelled != all {
			t[labelled] = t[labelled].plus(more)
		}
	})
}

// recount works out a shard's sums anew, unless they are for this period already.
func (k *Keeper) recount(s sheet.Shard, period sheet.Period) (err error) {
	h := &k.holdings[s]
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.period == period {
		return nil
	}
	bytes := tallies{}
	for _, set := range h.sets {
		err = errors.Join(err, bytes.add(1, set, period, k.reader(h, nil)))
	}
	h.period = period
	h.sums.replace(period, bytes)
	return err
}

// hold takes whole sheets of one shard and one source, whose signatures have been checked.
func (k *Keeper) hold(fresh bool, sheets ...*sheet.Sheet) error {
	s, from := sheets[0].Shard, sourceOf(&sheets[0].Head)
	h := &k.holdings[s]
	h.mu.Lock()
	defer h.mu.Unlock()
	arriving, heads, entering := map[sheet.ID]*sheet.Sheet{}, h.sets[from].All(), map[sheet.ID]*held{}
	for _, whole := range sheets {
		if h.sheets[whole.ID] == nil && arriving[whole.ID] == nil && !k.view.Load().voids(&whole.Head) {
			one := &held{Head: whole.Head, came: k.uptime(), fresh: fresh}
			arriving[whole.ID], entering[whole.ID], heads = whole, one, append(heads, &one.Head)
		}
	}
	after := sheet.Settle(heads)
	for _, whole := range arriving {
		if whole.Signer != k.self && !h.hasRoom(whole.Signer, from, after) {
			return errNoRoom
		}
	}
	// A gap that an earlier run filled may have swallowed this run's counts. They are counted again, in a run beyond it.
	kept := after.All()
	for _, head := range heads {
		if one := h.sheets[head.ID]; (one != nil && one.fresh || one == nil && fresh) && !slices.Contains(kept, head) {
			if whole, err := k.reader(h, arriving)(head); err == nil {
				k.countAgain(whole, kept)
			}
		}
	}
	for _, head := range kept {
		if one := entering[head.ID]; one != nil {
			put(&h.sheets, one.ID, one)
			k.store.add(&one.slot, arriving[one.ID])
		}
	}
	k.changeLocked(h, from, after)
	k.changed(s, from, after)
	return nil
}

func (h *holding) hasRoom(signer fleet.NodeID, changing source, after sheet.Set) bool {
	sheets, bytes := 0, 0
	count := func(set sheet.Set) {
		for _, heads := range [][]*sheet.Head{set.Apart, set.Overlapping} {
			for _, head := range heads {
				if head.Signer == signer {
					sheets, bytes = sheets+1, bytes+int(head.Size)
				}
			}
		}
	}
	count(after)
	for from, set := range h.sets {
		if from != changing && (from.inherited || from.origin == signer) {
			count(set)
		}
	}
	return sheets <= maxSignedSheets && bytes <= maxSignedBytes
}

// changeLocked replaces one source's set by another, all of whose sheets are held, and drops those that it lacks.
func (k *Keeper) changeLocked(h *holding, from source, after sheet.Set) {
	before := h.sets[from]
	gone := without(before.All(), after.All())
	less, more := before, after
	if len(before.Overlapping)+len(after.Overlapping) == 0 {
		less, more = sheet.Set{Apart: gone}, sheet.Set{Apart: without(after.Apart, before.Apart)}
	}
	differences, read := tallies{}, k.reader(h, nil)
	if err := errors.Join(differences.add(-1, less, h.period, read), differences.add(1, more, h.period, read)); err != nil {
		h.period = sheet.Period{} // the next tick counts all that can be read
		k.stale.Store(true)
	} else {
		h.sums.apply(differences)
	}
	for _, head := range gone {
		k.store.remove(&h.sheets[head.ID].slot, head.Size)
		delete(h.sheets, head.ID)
	}
	put(&h.sets, from, after)
	if len(after.Apart) == 0 {
		delete(h.sets, from)
	}
}

func without(all, some []*sheet.Head) []*sheet.Head {
	return slices.DeleteFunc(slices.Clone(all), func(h *sheet.Head) bool { return slices.Contains(some, h) })
}

// dropLocked removes the sheets that are unwanted.
func (k *Keeper) dropLocked(h *holding, unwanted func(*held) bool) {
	for from, set := range h.sets {
		all := set.All()
		if rest := slices.DeleteFunc(slices.Clone(all), func(head *sheet.Head) bool { return unwanted(h.sheets[head.ID]) }); len(rest) < len(all) {
			k.changeLocked(h, from, sheet.Settle(rest))
		}
	}
	if len(h.sheets) == 0 { // maps do not shrink
		h.sheets, h.sets = nil, nil
		h.sums.replace(h.period, nil)
	}
}
