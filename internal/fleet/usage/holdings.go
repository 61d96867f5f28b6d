package usage

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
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
	// filled is as vouches last found, and wasFilled may be from an earlier run.
	filled, wasFilled atomic.Bool
	// lapsed says that the shard was kept before an absence, or filled before a change of keepers, and has not been filled since.
	lapsed atomic.Bool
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

// A Sum is an account's bytes in the present period, and in all.
type Sum struct {
	Period uint64     `json:"period"`
	Total  uint64     `json:"total"`
	Last   sheet.Hour `json:"last,omitempty"` // of its last use
}

func (s Sum) plus(o Sum) Sum { return Sum{s.Period + o.Period, s.Total + o.Total, max(s.Last, o.Last)} }

// Max combines two views of the same use, each of which may lack some.
func (s Sum) Max(o Sum) Sum {
	return Sum{max(s.Period, o.Period), max(s.Total, o.Total), max(s.Last, o.Last)}
}

// Charged is as a sheet.Use's.
func (s Sum) Charged(a fleet.Account, month sheet.Hour) uint64 {
	return sheet.Use{Period: s.Period, Total: s.Total}.Charged(a, month)
}

// SumOf returns an account's bytes in the sheets that this exit holds, and whether it vouches that there are no more.
func (k *Keeper) SumOf(id fleet.AccountID) (_ Sum, whole bool) {
	s := sheet.ShardOf(id)
	sum, current := k.holdings[s].sums.get(id, k.today.Load().period)
	return sum, current && k.vouches(s)
}

// sums has each account's Sum, over all the sheets of a holding.
type sums struct {
	mu     sync.Mutex
	period sheet.Period
	bytes  map[fleet.AccountID]Sum
}

// get knows only the total until the sums have been worked out for the period.
func (s *sums) get(id fleet.AccountID, period sheet.Period) (_ Sum, current bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.period != period {
		return Sum{Total: s.bytes[id].Total}, false
	}
	return s.bytes[id], true
}

// apply adds differences, which wrap around if they are negative.
func (s *sums) apply(differences map[fleet.AccountID]Sum) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, d := range differences {
		sum := s.bytes[id].plus(d)
		if sum.Total == 0 && d.Last == sheet.Undated { // its sheets have gone
			delete(s.bytes, id)
		} else {
			put(&s.bytes, id, sum)
		}
	}
}

func (s *sums) replace(period sheet.Period, bytes map[fleet.AccountID]Sum) {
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

// tally adds sign times a set's use to bytes.
func tally(bytes map[fleet.AccountID]Sum, sign int, set sheet.Set, period sheet.Period, read func(*sheet.Head) (*sheet.Sheet, error)) error {
	return set.Sum(read, func(e sheet.Entry) {
		more := Sum{Total: uint64(sign) * e.Bytes}
		if period.Has(e.Hour) {
			more.Period = more.Total
		}
		if sign > 0 {
			more.Last = e.Hour
		}
		bytes[e.Account] = bytes[e.Account].plus(more)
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
	bytes := map[fleet.AccountID]Sum{}
	for _, set := range h.sets {
		err = errors.Join(err, tally(bytes, 1, set, period, k.reader(h, nil)))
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
	differences, read := map[fleet.AccountID]Sum{}, k.reader(h, nil)
	if err := errors.Join(tally(differences, -1, less, h.period, read), tally(differences, 1, more, h.period, read)); err != nil {
		h.period = sheet.Period{} // the next tick counts all that can be read
		k.stale.Store(true)
	} else {
		h.sums.apply(differences)
	}
	for _, head := range gone {
		k.store.remove(&h.sheets[head.ID].slot, head.Size)
		delete(h.sheets, head.ID)
	}
	if put(&h.sets, from, after); len(after.Apart) == 0 {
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
