package usage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

var (
	authority = fleet.NewSigner([32]byte{1})
	quiet     = slog.New(slog.DiscardHandler)
	ada       = fleet.Account{ID: 7, QuotaMB: 1}
)

func identity(signer fleet.Signer, role fleet.Role, id fleet.NodeID) *fleet.Identity {
	return testkit.Must(testkit.Must(signer.Issue(role, id, [32]byte{byte(id), byte(role), signer[0]})).Identity(role))
}

// A rig is exits that call each other in memory, on a virtual clock that starts on 1 January 2000.
type rig struct {
	*testing.T
	mu            sync.Mutex
	exits, seized []fleet.NodeID
	running       map[fleet.NodeID]*exit
	reset         fleet.Reset // ada's, which an exit that is cut off does not know
	hold          uint32      // likewise
	cut           map[fleet.NodeID]bool
	skew          map[fleet.NodeID]time.Duration // of each one's clock from its start
	revoked       fleet.AccountID
	calls         int
	last          fleet.NodeID
}

type exit struct {
	*Keeper
	rig   *rig
	dir   string
	stop  func()
	calls sync.RWMutex // read-locked while it answers
	gone  bool
}

func withFleet(t *testing.T, exits int, test func(*rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, running: map[fleet.NodeID]*exit{}, cut: map[fleet.NodeID]bool{}, skew: map[fleet.NodeID]time.Duration{}}
		defer func() {
			for _, e := range r.all() {
				e.crash()
			}
		}()
		var ids []fleet.NodeID
		for range exits {
			ids = append(ids, r.add())
		}
		for _, id := range ids {
			r.start(id, "")
		}
		test(r)
	})
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) add() fleet.NodeID {
	r.locked(func() { r.last++; r.exits = append(r.exits, r.last) })
	return r.last
}

func (r *rig) retire(id fleet.NodeID, seized bool) {
	if e := r.exit(id); e != nil {
		e.crash()
	}
	r.locked(func() {
		if r.exits = slices.DeleteFunc(r.exits, func(other fleet.NodeID) bool { return other == id }); seized {
			r.seized = append(r.seized, id)
		}
	})
}

func (r *rig) setCut(id fleet.NodeID, cut bool) { r.locked(func() { r.cut[id] = cut }) }

func (r *rig) exit(id fleet.NodeID) (e *exit) {
	r.locked(func() { e = r.running[id] })
	return e
}

func (r *rig) all() (exits []*exit) {
	r.locked(func() {
		for _, id := range slices.Sorted(maps.Keys(r.running)) {
			exits = append(exits, r.running[id])
		}
	})
	return exits
}

// keepersOf returns the exits that keep an account, and then the others.
func (r *rig) keepersOf(id fleet.AccountID) (keepers, others []fleet.NodeID) {
	v := view{exits: wire{rig: r}.Exits()}
	v.place()
	keepers = v.keepers(sheet.ShardOf(id))
	return keepers, slices.DeleteFunc(v.exits, func(e fleet.NodeID) bool { return slices.Contains(keepers, e) })
}

func (r *rig) open(id fleet.NodeID, dir string, shared bool) *exit {
	if dir == "" {
		dir = r.TempDir()
	}
	var skew time.Duration
	r.locked(func() { skew = r.skew[id] })
	return &exit{rig: r, dir: dir, Keeper: testkit.Must(Open(Config{
		Dir: dir, Identity: identity(authority, fleet.RoleExit, id), Fleet: wire{r, id}, Log: quiet, Shared: shared,
		Now: func() time.Time { return time.Now().Add(skew) },
	}))}
}

// start gives the exit an empty disk if dir is "".
func (r *rig) start(id fleet.NodeID, dir string) *exit { return r.open(id, dir, false).run() }

func (e *exit) run() *exit {
	e.calls.Lock()
	e.gone = false
	e.calls.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() { e.Run(ctx) })
	e.stop = func() {
		e.rig.locked(func() { delete(e.rig.running, e.self) })
		cancel()
		done.Wait()
		e.calls.Lock()
		e.gone = true
		e.calls.Unlock()
	}
	e.rig.locked(func() { e.rig.running[e.self] = e })
	return e
}

// crash loses all that is only in memory.
func (e *exit) crash() { e.stop(); e.Abandon() }

func (e *exit) close() { e.stop(); e.Close() }

// upgrade returns the successor. What count counts while that starts is reported to it as an older process does.
func (e *exit) upgrade(count func()) *exit {
	e.Lend()
	next := e.rig.open(e.self, e.dir, true)
	count()
	e.stop()
	e.Yield(func(b Bundle) { next.Inherit(overJSON(b)) })
	next.Reclaim()
	next.CountFor(e.TakePending())
	e.Close()
	return next.run()
}

// backup copies the folder as it is between two writes.
func (e *exit) backup() string {
	synctest.Wait()
	return e.rig.copyOf(e.dir)
}

func (r *rig) copyOf(dir string) string {
	to := r.TempDir()
	testkit.Check(r, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func overJSON[T any](in T) (out T) {
	if err := json.Unmarshal(testkit.Must(json.Marshal(in)), &out); err != nil {
		panic(err)
	}
	return out
}

// A wire is the fleet as one exit sees it.
type wire struct {
	rig  *rig
	from fleet.NodeID
}

func (w wire) Exits() (ids []fleet.NodeID) {
	w.rig.locked(func() { ids = slices.Clone(w.rig.exits) })
	return ids
}

func (w wire) Seized() (ids []fleet.NodeID) {
	w.rig.locked(func() { ids = slices.Clone(w.rig.seized) })
	return ids
}

func (w wire) ResetOf(id fleet.AccountID) (label uint32) {
	w.rig.locked(func() {
		if id == ada.ID && !w.rig.cut[w.from] {
			label = w.rig.reset.Label()
		}
	})
	return label
}

func (w wire) HoldOf(id fleet.AccountID) (label uint32) {
	w.rig.locked(func() {
		if id == ada.ID && !w.rig.cut[w.from] {
			label = w.rig.hold
		}
	})
	return label
}

func (w wire) Revoked(id fleet.AccountID) (revoked bool) {
	w.rig.locked(func() { revoked = id == w.rig.revoked })
	return revoked
}

func (w wire) Call(_ context.Context, to fleet.NodeID, in *Request) (*Reply, error) {
	var e *exit
	w.rig.locked(func() {
		if w.rig.calls++; !w.rig.cut[to] && !w.rig.cut[w.from] {
			e = w.rig.running[to]
		}
	})
	if e == nil {
		return nil, errors.New("no answer")
	}
	e.calls.RLock()
	defer e.calls.RUnlock()
	if e.gone {
		return nil, errors.New("no answer")
	}
	reply, err := e.Serve(w.from, overJSON(in))
	return overJSON(reply), err
}

// uses returns what an operator would be told.
func (r *rig) uses() map[fleet.AccountID]sheet.Use {
	uses := map[fleet.AccountID]sheet.Use{}
	for _, e := range r.all() {
		for q := new(Query); q.From < sheet.Shards; {
			report := testkit.Must(e.Report(q))
			for id, use := range report.All {
				uses[id] = use.Max(uses[id])
			}
			q.From = report.Next
		}
	}
	return uses
}

// settle is long enough for all to be handed over. It also outlasts the tick that falls on its last instant.
func settle() {
	time.Sleep(20 * time.Second)
	synctest.Wait()
}

// expect checks that every exit that runs, and the operator, come to know of exactly so many bytes of ada's.
func (r *rig) expect(bytes uint64, when string, args ...any) {
	r.Helper()
	when = fmt.Sprintf(when, args...)
	for _, e := range r.all() {
		e.Used(ada)
	}
	settle()
	for _, e := range r.all() {
		if used := e.Used(ada); used != bytes {
			r.Fatalf("%s: exit %d knows of %d bytes, want %d", when, e.self, used, bytes)
		}
	}
	if use := r.uses()[ada.ID]; use.Period != bytes {
		r.Fatalf("%s: the operator is told %+v, want %d", when, use, bytes)
	}
}

// holds returns how many sheets the exit has, and their bytes.
func (k *Keeper) holds() (sheets, bytes int) {
	for s := range k.holdings {
		h := &k.holdings[s]
		h.mu.Lock()
		for _, one := range h.sheets {
			sheets, bytes = sheets+1, bytes+int(one.Size)
		}
		h.mu.Unlock()
	}
	return sheets, bytes
}
