// Package usage counts the payload that each account moves, over the whole fleet and with no central service.
// It knows no destination, and stores times only to the hour.
//
// Sessions count in a Meter. Every second the exit signs some of those counts as sheets (package sheet), and hands
// each to the three exits that keep its shard (placement.go, peer.go). It drops its own copy once they have stored it.
// Keepers pass sheets to each other, add them up (holdings.go), and tell the sum to any exit that serves the account.
// When an exit's sheets in a shard grow many, it fetches them and signs one in their place (fold.go).
//
// Bytes carry the label of their account's last reset, so a reset needs no total. A read may be a lower bound (bounds.go).
//
// No session waits for any of this. journal/signed-counts.md has the reasons and the designs that lost.
package usage

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

const (
	tickEvery = time.Second
	// sheetsPerTick bounds the signing, and the checking at keepers. At the busiest, a shard's turn comes every 16 s.
	sheetsPerTick = 64
	// maxBacklog bounds the other exits' sheets that wait in memory for the disk.
	maxBacklog = 16 << 20
	// closeWait is how long an exit that stops goes on handing over.
	closeWait = time.Second

	clockNote  = "clock"  // the calendar's hour (4), and that of its last jump (4)
	filledNote = "filled" // an earlier release's, which means nothing now
)

// Fleet is the operator's records, and the way to the other exits. It is called from many goroutines.
type Fleet interface {
	// Exits returns those that are not retired, this one too.
	Exits() []fleet.NodeID
	// Seized returns the retired exits whose counts are void.
	Seized() []fleet.NodeID
	Revoked(fleet.AccountID) bool
	// ResetOf returns the label of an account's last reset, or zero.
	ResetOf(fleet.AccountID) uint32
	// HoldOf returns that of its present hold, or zero.
	HoldOf(fleet.AccountID) uint32
	// Call has another exit's Keeper Serve a request.
	Call(ctx context.Context, exit fleet.NodeID, r *Request) (*Reply, error)
}

// Config is what a Keeper is opened with.
type Config struct {
	Dir      string
	Identity *fleet.Identity
	Fleet    Fleet
	Log      *slog.Logger
	// Shared says that the folder is still another process's. Nothing is then written until Reclaim.
	Shared bool
	Now    func() time.Time // nil means time.Now
}

// A Keeper is one exit's part in counting. It is safe for concurrent use.
type Keeper struct {
	Meter
	config  Config
	self    fleet.NodeID
	fleet   Fleet
	started time.Time

	store    store
	keys     keyring
	holdings [sheet.Shards]holding
	stale    atomic.Bool // some holding's sums are not for the present period
	view     atomic.Pointer[view]
	today    atomic.Pointer[today]
	terms    atomic.Uint32
	folds    foldQueue
	// answers is read-locked while a keeper's answers are taken in, and locked to forget them.
	answers   sync.RWMutex
	forgotten int
	// leastRun is beyond every run of this exit that is known to be covered.
	leastRun atomic.Uint64
	migrated atomic.Bool // earlier releases' files are dealt with

	ticking  sync.Mutex // guards these three
	calendar calendar
	ticked   time.Time
	turn     sheet.Shard

	signing sync.Mutex // guards these three
	run     uint64
	numbers [sheet.Shards]uint32 // of the run's next count
	yielded bool
}

// today is what the calendar said at the last tick.
type today struct {
	hour      sheet.Hour
	period    sheet.Period
	past      sheet.Hour
	disputed  bool
	corrected bool
}

// Open reads what the exit has stored. It writes nothing yet, unless that is to remove a damaged file.
func Open(config Config) (*Keeper, error) {
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.Now == nil {
		config.Now = time.Now
	}
	id, now := config.Identity, config.Now()
	k := &Keeper{config: config, self: id.ID, fleet: config.Fleet, started: time.Now(), ticked: now}
	k.store.path, k.store.shared = storePath(config.Dir, id.Authority), config.Shared
	k.keys.identity, k.keys.store = id, &k.store
	k.folds.wake = make(chan struct{}, folders)
	k.run = runAfter(uint64(max(now.UnixMilli(), 0)) << runNoise)
	k.view.Store(&view{epoch: newEpoch()})
	earlier, err := readEarlier(config, now)
	if err != nil {
		return nil, err
	}
	last, jumped, err := k.load()
	if err != nil {
		k.store.close()
		return nil, err
	}
	k.calendar = newCalendar(now.Round(0), last, jumped)
	k.keys.add(id.Leaf())
	k.follow()
	k.followCalendar()
	k.inherit(earlier)
	k.labelsOf = func(id fleet.AccountID) Labels { return Labels{k.fleet.ResetOf(id), k.fleet.HoldOf(id)} }
	k.held = func(id fleet.AccountID, reset uint32) Sum {
		sum, _ := k.holdings[sheet.ShardOf(id)].sums.get(id, reset, k.today.Load().period)
		return sum
	}
	k.ask = func(id fleet.AccountID) {
		for _, p := range k.view.Load().reach(sheet.ShardOf(id)) {
			p.askSoon(id)
		}
	}
	k.askExit = func(exit fleet.NodeID, id fleet.AccountID) {
		if p := k.view.Load().peers[exit]; p != nil {
			p.askSoon(id)
		}
	}
	k.keeps = func(id fleet.AccountID) bool {
		v := k.view.Load()
		return v.keeps(k.self, sheet.ShardOf(id)) && k.informed(v)
	}
	k.quorum = func(id fleet.AccountID, others []fleet.NodeID) bool {
		return k.view.Load().isQuorum(append([]fleet.NodeID{k.self}, others...), sheet.ShardOf(id))
	}
	return k, nil
}

// storePath names no exit. Sheets say who counted them, so it does no harm to give an exit another's file.
func storePath(dir string, network fleet.PublicKey) string {
	return filepath.Join(dir, fmt.Sprintf("usage-%x.db", network[:6]))
}

// A run is named by the millisecond of its start and runNoise random bits. Only its being new matters.
const runNoise = 20

func runAfter(run uint64) uint64 { return run + 1 + rand.Uint64N(1<<runNoise) }

func (k *Keeper) load() (last, jumped sheet.Hour, err error) {
	var loaded []*held
	skipped, err := k.store.load(func(name string, value []byte) {
		if name == filledNote {
			return
		} else if name != clockNote {
			k.keys.load(value)
		} else if len(value) == 8 {
			last, jumped = sheet.Hour(binary.BigEndian.Uint32(value)), sheet.Hour(binary.BigEndian.Uint32(value[4:]))
		}
	}, func(whole *sheet.Sheet, key slotKey) {
		loaded = append(loaded, &held{Head: whole.Head, slot: slot{key: key}, came: -time.Hour})
	})
	if errors.Is(err, statefile.ErrDamaged) {
		k.config.Log.Warn("the store of accounts' use is damaged, and will be filled again from other exits", "error", err)
		k.store.discard()
		return sheet.Undated, sheet.Undated, nil
	} else if skipped > 0 {
		k.config.Log.Warn("some sheets of accounts' use are damaged, and will be fetched again from other exits", "sheets", skipped)
	}
	for _, one := range loaded {
		h, from := &k.holdings[one.Shard], sourceOf(&one.Head)
		if h.sheets[one.ID] != nil { // it was dropped, and came again before that was stored
			k.store.remove(&one.slot, one.Size)
			continue
		}
		put(&h.sheets, one.ID, one)
		put(&h.sets, from, sheet.Set{Apart: append(h.sets[from].Apart, &one.Head)})
	}
	for s := range k.holdings {
		h := &k.holdings[s]
		for from, set := range h.sets { // the sums are for no period yet, so this reads nothing
			k.changeLocked(h, from, sheet.Settle(set.All()))
			k.changed(sheet.Shard(s), from, h.sets[from])
		}
	}
	return last, jumped, err
}

func (k *Keeper) uptime() time.Duration { return time.Since(k.started) }

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for running := true; running; running = ctxtime.Sleep(ctx, tickEvery) {
			k.flush() // apart from the ticks, so that a slow disk holds up no sheet
		}
	})
	for range folders {
		tasks.Go(func() { k.folds.work(ctx, k) })
	}
	stops := map[*peer]context.CancelFunc{}
	for running := true; running; running = ctxtime.Sleep(ctx, tickEvery) {
		k.advance()
		k.signSome()
		watching, v := k.tick(), k.view.Load()
		for p, stop := range stops {
			if v.peers[p.id] != p {
				stop()
				delete(stops, p)
			}
		}
		for _, p := range v.peers {
			if stops[p] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[p] = stop
				tasks.Go(func() { p.run(ctx) })
			}
			p.nudge(watching)
		}
	}
}

// advance follows the fleet and the calendar.
func (k *Keeper) advance() {
	k.ticking.Lock()
	defer k.ticking.Unlock()
	k.follow()
	k.followCalendar()
}

func (k *Keeper) followCalendar() {
	now, was := k.config.Now(), k.today.Load()
	var others []time.Time
	for _, p := range k.view.Load().peers {
		if t, ok := p.clock(now); ok {
			others = append(others, t)
		}
	}
	k.calendar.advance(now.Round(0), now.Sub(k.ticked), others)
	k.ticked = now
	hour := sheet.HourOf(k.calendar.now)
	is := &today{hour, hour.Month(), k.calendar.past(others), hour.Month() != monthOf(now), k.calendar.corrected(others)}
	if was == nil || was.hour != is.hour {
		k.store.note(clockNote, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(hour)), uint32(k.calendar.jumped)))
	}
	if is.disputed && (was == nil || !was.disputed) {
		k.config.Log.Warn("the clock has jumped into another month; quotas follow it only once other exits agree, or after a wait if none answers",
			"month", hour.Time().Format("2006-01"))
	}
	turned := was == nil || was.period != is.period
	if turned && was != nil {
		k.signAll() // in the month that they were counted in
	}
	k.today.Store(is)
	if turned {
		k.month.Store(uint32(is.period.From))
		k.forgetAnswers()
	}
	if is.corrected && (turned || !was.corrected) {
		for s := range sheet.Shard(sheet.Shards) {
			k.FoldSoon(s) // which moves bytes that are dated too late into this month
		}
	}
	if k.stale.Swap(false) || turned {
		var errs error
		for s := range sheet.Shard(sheet.Shards) {
			errs = cmp.Or(errs, k.recount(s, is.period))
		}
		if errs != nil {
			k.config.Log.Warn("some of the accounts' use cannot be read; a restart fetches it again from other exits", "error", errs)
		}
	}
}

func (k *Keeper) forgetAnswers() {
	k.answers.Lock()
	defer k.answers.Unlock()
	k.forgotten++
	k.forget()
}

// signSome signs the shards that cannot wait, and the next few in turn.
func (k *Keeper) signSome() {
	k.ticking.Lock()
	defer k.ticking.Unlock()
	all, pressing := k.waiting()
	slices.SortFunc(all, func(a, b sheet.Shard) int { return cmp.Compare((a-k.turn)%sheet.Shards, (b-k.turn)%sheet.Shards) })
	if all = all[:min(len(all), sheetsPerTick)]; len(all) > 0 {
		k.turn = all[len(all)-1] + 1
	}
	k.sign(append(all, pressing[:min(len(pressing), sheetsPerTick)]...))
}

func (k *Keeper) signAll() {
	all, _ := k.waiting()
	k.sign(all)
}

// sign turns the pending bytes of some shards into sheets.
func (k *Keeper) sign(shards []sheet.Shard) {
	k.signing.Lock()
	defer k.signing.Unlock()
	for _, s := range shards {
		if k.yielded {
			return
		}
		if least := k.leastRun.Load(); k.run < least {
			k.run, k.numbers = runAfter(least), [sheet.Shards]uint32{}
		}
		var entries []sheet.Entry
		hour := k.today.Load().hour
		sums, marks := k.take(s)
		for id, hold := range marks {
			entries = append(entries, sheet.Entry{Account: id, Hour: hour, Reset: hold})
		}
		for id, sum := range sums {
			entries = append(entries, sheet.Entry{Account: id, Bytes: sum.Since.Bytes, Hour: hour, Reset: sum.Since.Reset})
			if sum.Total > sum.Since.Bytes {
				entries = append(entries, sheet.Entry{Account: id, Bytes: sum.Total - sum.Since.Bytes, Hour: hour})
			}
		}
		if len(entries) > 0 {
			head := sheet.Head{Shard: s, Origin: k.self, Cover: sheet.Only(sheet.Point{Run: k.run, Number: k.numbers[s]})}
			k.numbers[s]++
			_ = k.hold(true, k.signed(head, sheet.Merge(entries))) // there is always room for its own
		}
	}
}

func (k *Keeper) signed(head sheet.Head, entries []sheet.Entry) *sheet.Sheet {
	head.Signer, head.Key = k.self, sheet.KeyIDOf(k.config.Identity.Leaf())
	return sheet.Sign(head, entries, k.config.Identity.SignUse)
}

// countAgain is for a fresh sheet that others cover, though they cannot hold its bytes.
func (k *Keeper) countAgain(lost *sheet.Sheet, others []*sheet.Head) {
	for _, head := range others {
		k.passRun(head.Cover.End().Run)
	}
	k.forgetAnswers() // since what was known included these bytes
	for e := range lost.Entries {
		if isMark(e, k.fleet.HoldOf(e.Account)) {
			k.mark(e.Account, e.Reset)
		} else {
			k.count(e.Account, sumOf(e.Bytes, e.Reset), 0)
		}
	}
}

// passRun has this exit's next counts made in a run that is no earlier than run.
func (k *Keeper) passRun(run uint64) {
	for least := k.leastRun.Load(); least < run && !k.leastRun.CompareAndSwap(least, run); {
		least = k.leastRun.Load()
	}
}

// changed follows a change to one source's sheets in a shard.
func (k *Keeper) changed(s sheet.Shard, from source, set sheet.Set) {
	for _, p := range k.view.Load().reach(s) {
		p.dirty.Store(true)
	}
	if from == (source{origin: k.self}) {
		k.folds.add(s, clutter(set))
	}
}

func (k *Keeper) flush() {
	sound := k.Fault() == nil
	if k.store.flush() {
		k.migrated.Store(k.migrated.Load() || retireEarlier(k.config) == nil)
	}
	if err := k.Fault(); err != nil && sound {
		k.config.Log.Warn("cannot store the accounts' use", "error", err)
	}
}

// Fault returns an error if sheets are in memory only, because they could not be written.
func (k *Keeper) Fault() error {
	_, fault := k.store.status()
	return fault
}

// Sync does at once what a running keeper does over some seconds: it signs all that is pending,
// hands over, folds and stores. A sheet is dropped at the Sync after the one at which its keepers stored it.
func (k *Keeper) Sync(ctx context.Context) {
	k.advance()
	k.signAll()
	k.catchUp(ctx)
}

func (k *Keeper) catchUp(ctx context.Context) {
	k.handOver(ctx)
	for k.folds.one(ctx, k) {
	}
	k.handOver(ctx)
	k.flush()
}

// handOver gives every peer that answers what it lacks, with no pause. It reports whether there is more to give.
func (k *Keeper) handOver(ctx context.Context) bool { return k.hurryPeers(ctx, false) }

func (k *Keeper) hurryPeers(ctx context.Context, evenDown bool) bool {
	var all sync.WaitGroup
	var unfinished atomic.Bool
	for _, p := range k.view.Load().peers {
		if !p.down() || evenDown {
			all.Go(func() { unfinished.CompareAndSwap(false, p.hurry(ctx)) })
		}
	}
	all.Wait()
	return unfinished.Load()
}

// Close stores and hands over the last counts. Run must have returned.
func (k *Keeper) Close() {
	k.signAll()
	k.flush()
	if !k.hasYielded() {
		ctx, cancel := context.WithTimeout(context.Background(), closeWait)
		defer cancel()
		k.catchUp(ctx)
	}
	k.store.close()
}

// Abandon is Close for an exit that has failed to start. It writes nothing.
func (k *Keeper) Abandon() { k.store.close() }
