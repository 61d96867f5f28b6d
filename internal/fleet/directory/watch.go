package directory

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/upgrade"
)

const (
	// AnnounceInterval is how often a relay calls an exit.
	AnnounceInterval = 2 * time.Second
	retryInterval    = 250 * time.Millisecond
	// A relay moves to the next exit after this many calls, in case the one
	// that it has is cut off from the others.
	callsPerExit = 15
)

// WatchConfig is what a relay gives to Watch. The callbacks are called one at a time.
type WatchConfig struct {
	Node     *nodefile.Node
	StateDir string
	Log      *slog.Logger     // nil means slog.Default
	Process  *upgrade.Process // may be nil

	Load func() Load
	// Reaches, if not nil, reports whether an exit is known to be up. A call to a
	// dead one takes seconds, in which the relay is heard by none.
	Reaches func(fleet.NodeID) bool
	// OnExits gets the exits that are not retired, by id: once before Watch
	// returns, and then whenever they change.
	OnExits func([]fleet.Exit)
	// OnRecord, if not nil, gets the relay's own record whenever there is a
	// later one than that in its file.
	OnRecord func(*fleet.Record)
}

// A Watcher announces a relay to one exit at a time, and learns the exits from it.
type Watcher struct {
	config  WatchConfig
	ledger  *ledger.Ledger
	stop    context.CancelFunc
	running sync.WaitGroup

	testimony testimony // run's alone
}

// Watch starts from the exits in the relay's file and state folder, and keeps
// trying them from when its process is the head until Close.
func Watch(config WatchConfig) (*Watcher, error) {
	config.Log = cmp.Or(config.Log, slog.Default())
	node, succeeds, open := config.Node, config.Process.Succeeds(), ledger.Open
	if succeeds {
		open = ledger.OpenLent
	}
	l, err := open(config.StateDir, node.Identity, node.Records(), config.Log)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	w := &Watcher{config: config, ledger: l, stop: stop}
	config.OnExits(l.Exits())
	if own := l.Node(node.ID); own.Supersedes(node.Record) && config.OnRecord != nil {
		config.OnRecord(own)
	}
	config.Process.AsHead(func() {
		if succeeds {
			l.Reclaim()
		}
		w.running.Go(func() { w.run(ctx) })
	})
	return w, nil
}

// Saved is as ledger.Ledger's.
func (w *Watcher) Saved() error { return w.ledger.Saved() }

// Lend and Reclaim are as ledger.Ledger's.
func (w *Watcher) Lend()    { w.ledger.Lend() }
func (w *Watcher) Reclaim() { w.ledger.Reclaim() }

// An Estate is what a Watcher leaves to the relay's next process.
type Estate struct {
	Records   [][]byte  `json:"records"`
	Testimony testimony `json:"testimony"`
}

// Yield closes the watcher.
func (w *Watcher) Yield() Estate {
	w.Close()
	return Estate{ledger.Signed(w.ledger.Nodes()), w.testimony}
}

// Inherit comes before the process is the head.
func (w *Watcher) Inherit(e Estate) {
	w.testimony = e.Testimony
	_ = w.learn(e.Records) // the last process has checked them too
}

// Close stops the watcher, and returns after its last callback.
func (w *Watcher) Close() error {
	w.stop()
	w.running.Wait()
	return nil
}

func (w *Watcher) run(ctx context.Context) {
	failures := 0
	for turn := rand.IntN(1 << 16); ctx.Err() == nil; turn++ {
		if exits := w.candidates(); len(exits) > 0 {
			answered, err := w.stayWith(ctx, exits[turn%len(exits)])
			if answered && failures > 4*len(exits) {
				w.config.Log.Info("an exit answers again")
			}
			if failures++; answered {
				failures = 0
			} else if failures == 4*len(exits)+1 && ctx.Err() == nil {
				w.config.Log.Warn("no exit answers; still trying", "error", err)
			}
		}
		sleep(ctx, retryInterval)
	}
}

// candidates returns the exits that are known to be up, or failing those all.
func (w *Watcher) candidates() []fleet.Exit {
	exits := w.ledger.Exits()
	up := slices.DeleteFunc(slices.Clone(exits), func(e fleet.Exit) bool { return w.config.Reaches == nil || !w.config.Reaches(e.ID) })
	if len(up) > 0 {
		return up
	}
	return exits
}

// stayWith announces to one exit until it fails or its turn is over.
func (w *Watcher) stayWith(ctx context.Context, exit fleet.Exit) (answered bool, err error) {
	node := w.config.Node
	client := NewClient(node.Identity, node.BindAddr().Addr(), exit)
	defer client.Close()
	in := announcement{Records: ledger.Signed(w.ledger.Nodes())}
	for range callsPerExit {
		in.Load, in.Testimony = w.config.Load().With(w.ledger), w.testimony
		out, err := call[announceReply](ctx, client, callTimeout, pathAnnounce, in)
		if err == nil {
			err = w.learn(out.Records)
		}
		if err != nil {
			return answered, err
		}
		answered, w.testimony = true, out.Testimony
		in.Seen, in.Records = out.Digest, [][]byte{w.ledger.Node(node.ID).Signed}
		if !sleep(ctx, AnnounceInterval) || !out.CaughtUp || w.ledger.Retired(exit.ID) {
			break
		}
	}
	return true, nil
}

func (w *Watcher) learn(signed [][]byte) error {
	added, err := w.ledger.Add(signed...)
	if slices.ContainsFunc(added, func(r *fleet.Record) bool { return r.Exit != nil }) {
		w.config.OnExits(w.ledger.Exits())
	}
	if own := w.ledger.Node(w.config.Node.ID); slices.Contains(added, own) && w.config.OnRecord != nil {
		w.config.OnRecord(own)
	}
	return err
}

// sleep waits for about d, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	return ctxtime.Sleep(ctx, d*3/4+rand.N(d/2))
}
