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
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/upgrade"
)

const (
	// AnnounceInterval is how often a relay calls an exit.
	AnnounceInterval = 2 * time.Second
	// NewsTime is how long an exit must go on answering for its relays to have called.
	NewsTime      = 2 * AnnounceInterval
	retryInterval = 250 * time.Millisecond
	// A relay moves to the next exit after this many calls, in case the one
	// that it has is cut off from the others.
	callsPerExit = 15
	// A relay calls two exits at a time, so that one that fails, or that the operator
	// cannot reach, does not make it seem down.
	lines = 2
)

// WatchConfig is what a relay gives to Watch. The callbacks are called one at a time.
type WatchConfig struct {
	Node     *nodefile.Node
	StateDir string
	Log      *slog.Logger     // nil means slog.Default
	Process  *upgrade.Process // may be nil

	Load func() Load
	// Place, if not nil, says where the relay is known to be.
	Place func() Place
	// Reaches, if not nil, reports whether an exit is known to be up. A call to a
	// dead one takes seconds, in which the relay is heard by none.
	Reaches func(fleet.NodeID) bool
	// OnExits gets the exits that are not retired, by id: once before Watch
	// returns, and then whenever they change.
	OnExits func([]fleet.Exit)
	// OnRecord, if not nil, gets the relay's own record and settings whenever either
	// is later than that in its file. The settings may be nil.
	OnRecord func(own, settings *fleet.Record)
	// OnServerNames, if not nil, gets the operator's list of server names whenever an exit has another.
	OnServerNames func([]string)
	// OnDNSZone, if not nil, gets the zone for which the relay is to answer, every few seconds. Its name is empty if there is none.
	OnDNSZone func(*Watcher, fleet.DNSZone)
	// Cells may be nil.
	Cells CellHost
}

// A CellHost is a relay's part in cells.
type CellHost interface {
	// Status returns a sealed CellStatus, or nil if the relay serves no cell.
	Status() []byte
	// Order takes what may be a sealed CellOrders.
	Order(sealed []byte)
}

// A Watcher announces a relay to two exits at a time, and learns the exits from them.
type Watcher struct {
	config      WatchConfig
	ledger      *ledger.Ledger
	parcelStore *parcelStore
	stop        context.CancelFunc
	running     sync.WaitGroup
	bridged     sync.Map // has the pair of ids of each bridge that the relay keeps up

	heard     chan struct{}
	noteHeard func()
	delivered chan struct{}
	questions chan question

	mu          sync.Mutex // held for each callback, and guards what follows
	lines       [lines]line
	namesDigest uint32 // of the last list of server names
	zoneSerial  uint64 // of the latest DNS zone
}

// A line is a relay's series of calls to one exit.
type line struct {
	exit     fleet.NodeID
	answered bool
	unseen   []fleet.NodeID // by that exit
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
	parcelStore, err := openParcelStore(config.StateDir, config.Log)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	w := &Watcher{config: config, ledger: l, stop: stop, heard: make(chan struct{}), questions: make(chan question)}
	w.parcelStore, w.delivered = parcelStore, make(chan struct{})
	w.noteHeard = sync.OnceFunc(func() { close(w.heard) })
	config.OnExits(l.Exits())
	own, settings := l.Node(node.ID), l.Settings(node.ID)
	if (own.Supersedes(node.Record) || settings != nil && settings.Revision > node.Revision()) && config.OnRecord != nil {
		config.OnRecord(own, settings)
	}
	config.Process.AsHead(func() {
		if succeeds {
			l.Reclaim()
		}
		w.parcelStore.shelf.Reclaim()
		w.parcelStore.migrate()
		if succeeds || w.parcelStore.sum() == (entry.ID{}) {
			close(w.delivered)
		} else {
			w.running.Go(func() { w.deliver(ctx) })
		}
		for i := range w.lines {
			w.running.Go(func() { w.run(ctx, i) })
		}
	})
	return w, nil
}

// Heard is closed once an exit has answered, and the callbacks have had its records.
func (w *Watcher) Heard() <-chan struct{} { return w.heard }

// Saved is as ledger.Ledger's.
func (w *Watcher) Saved() error { return w.ledger.Saved() }

// Lend is as ledger.Ledger's. It waits for the disk now, so that Yield need not while packets wait.
func (w *Watcher) Lend() {
	w.ledger.Lend()
	w.parcelStore.shelf.Lend()
}

// Reclaim undoes Lend.
func (w *Watcher) Reclaim() {
	w.parcelStore.shelf.Reclaim()
	w.ledger.Reclaim()
}

// A HandoverState is what a Watcher leaves to the relay's next process.
type HandoverState struct {
	Records [][]byte      `json:"records"`
	Serials signedSerials `json:"testimony"`
}

// Yield closes the watcher.
func (w *Watcher) Yield() HandoverState {
	w.Close()
	return HandoverState{w.known(), w.parcelStore.carried()}
}

// known returns the records and the settings of the nodes that the relay knows.
func (w *Watcher) known() [][]byte {
	return ledger.Signed(append(w.ledger.Nodes(), w.ledger.AllSettings()...))
}

// Inherit comes before the process is the head.
func (w *Watcher) Inherit(e HandoverState) {
	w.parcelStore.carry(e.Serials)
	_ = w.learn(e.Records) // the last process has checked them too
}

// Close stops the watcher, and returns after its last callback.
func (w *Watcher) Close() error {
	w.stop()
	w.running.Wait()
	w.parcelStore.shelf.Close()
	w.ledger.Close()
	return nil
}

func (w *Watcher) run(ctx context.Context, i int) {
	failures := 0
	for turn := rand.IntN(1 << 16); ctx.Err() == nil; turn++ {
		if exit, among := w.choose(i, turn); among > 0 {
			answered, err := w.stayWith(ctx, i, exit)
			if answered && failures > 4*among && i == 0 {
				w.config.Log.Info("an exit answers again")
			}
			failures++
			if answered || w.told() > 0 {
				failures = 0
			} else if failures == 4*among+1 && ctx.Err() == nil && i == 0 {
				w.config.Log.Warn("no exit answers; still trying", "error", err)
			}
		}
		sleep(ctx, min(retryInterval*time.Duration(1+failures/2), AnnounceInterval/2))
	}
}

// choose gives a line an exit that no other is calling, and says among how many.
func (w *Watcher) choose(i, turn int) (exit fleet.Exit, among int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lines[i] = line{}
	exits := slices.DeleteFunc(w.candidates(), func(e fleet.Exit) bool {
		return slices.ContainsFunc(w.lines[:], func(l line) bool { return l.exit == e.ID })
	})
	if beyond := w.beyond(i); len(beyond) > 0 {
		exits = beyond
	}
	if len(exits) > 0 {
		exit = exits[turn%len(exits)]
		w.lines[i].exit = exit.ID
	}
	return exit, len(exits)
}

// beyond returns, for the last line, the exits that the relay reaches and the first line's
// exit does not. It calls each of those in turn, which carries the parcels across the cut.
func (w *Watcher) beyond(i int) []fleet.Exit {
	if i != lines-1 || len(w.lines[0].unseen) == 0 {
		return nil
	}
	return slices.DeleteFunc(w.ledger.Exits(), func(e fleet.Exit) bool {
		return !slices.Contains(w.lines[0].unseen, e.ID) || e.ID == w.lines[0].exit || !w.reaches(e)
	})
}

// wantedElsewhere reports whether an exit beyond a cut waits for the line.
func (w *Watcher) wantedElsewhere(i int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.beyond(i), func(e fleet.Exit) bool { return e.ID != w.lines[i].exit })
}

func (w *Watcher) reaches(e fleet.Exit) bool {
	return w.config.Reaches != nil && w.config.Reaches(e.ID)
}

// told returns how many exits are being called, and answer.
func (w *Watcher) told() (n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range w.lines {
		if l.answered {
			n++
		}
	}
	return n
}

// candidates returns the exits that are known to be up, or failing those all.
func (w *Watcher) candidates() []fleet.Exit {
	exits := w.ledger.Exits()
	up := slices.DeleteFunc(slices.Clone(exits), func(e fleet.Exit) bool { return !w.reaches(e) })
	if len(up) > 0 {
		return up
	}
	return exits
}

// stayWith announces to one exit until it fails or its turn is over.
func (w *Watcher) stayWith(ctx context.Context, i int, exit fleet.Exit) (answered bool, err error) {
	node := w.config.Node
	client := NewClient(node.Identity, node.BindAddr().Addr(), exit)
	defer client.Close()
	in := announcement{Records: w.known()}
	turnOver := make(chan struct{})
	defer close(turnOver)
	for n := range callsPerExit {
		out, err := w.announce(ctx, client, &in)
		held := w.holdBack(&out)
		if err = w.take(i, out, err); err != nil {
			return answered, err
		}
		if answered = true; held == nil {
			w.noteHeard()
		}
		if n == 0 && out.CaughtUp {
			w.running.Go(func() { w.passQuestions(ctx, client, turnOver) })
		}
		w.makeBridges(ctx, exit, out.Bridges)
		if n > 0 && !out.CaughtUp { // it may have restarted with an empty disk, and needs all that the first call brings
			break
		}
		own, even := w.ledger.Node(node.ID), out.SameParcels || w.ledger.Retired(node.ID)
		if !even {
			if even, err = w.parcelStore.swapWith(ctx, client, AnnounceInterval); err != nil {
				return true, err
			} else if even {
				w.parcelStore.keepTally(out.NextTally)
			}
		}
		if even && held != nil {
			if err := w.learnHeld(held); err != nil {
				return true, err
			}
		}
		if even || held == nil {
			in.Seen, in.Records, in.Swapped = out.Digest, [][]byte{own.Signed}, even
		}
		wait := AnnounceInterval
		if in.Load.Connecting && n < callsPerExit/2 || !even {
			wait = retryInterval
		}
		if !sleep(ctx, wait) || !out.CaughtUp || w.ledger.Retired(exit.ID) || w.wantedElsewhere(i) {
			break
		}
	}
	return true, nil
}

// holdBack takes out of a reply the operator's change of this relay, unless the relay has that exit's parcels. It would
// otherwise bring its new address to an exit that is behind, without the revocations that came before.
func (w *Watcher) holdBack(out *announceReply) (held [][]byte) {
	id, changed := w.config.Node.ID, false
	var others [][]byte
	for _, item := range out.Claims {
		if c, err := ledger.ParseClaim(item); err != nil || fleet.NodeID(c.Key().ID) != id {
			others = append(others, item)
		} else if held = append(held, item); c.Relay != nil {
			changed = c.State != fleet.Retired && c.Granted() > w.ledger.Node(id).Granted()
		}
	}
	if !changed || out.SameParcels {
		return nil
	}
	out.Claims = others
	return held
}

func (w *Watcher) learnHeld(claims [][]byte) error {
	defer w.noteHeard()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.learn(claims)
}

// announce completes an announcement with how the relay now is, and makes it.
func (w *Watcher) announce(ctx context.Context, client *Client, in *announcement) (announceReply, error) {
	w.mu.Lock()
	in.Load, in.Serials = w.config.Load().With(w.ledger), w.parcelStore.carried()
	if w.config.OnServerNames != nil {
		in.ServerNames = new(w.namesDigest)
	}
	w.mu.Unlock()
	in.Load.Told, in.Tally, in.Parcels = w.told(), w.parcelStore.lastTally(), w.parcelStore.sum()
	if w.config.Place != nil {
		in.Place = w.config.Place()
	}
	if w.config.Cells != nil {
		in.Cells = w.config.Cells.Status()
	}
	// An exit with an empty disk serves on this word, so it goes only with a first call, which brings the records.
	first := in.Seen == entry.ID{}
	in.OnlyExit = first && !slices.ContainsFunc(w.ledger.Exits(), func(e fleet.Exit) bool { return e.ID != client.Exit.ID })
	return call[announceReply](ctx, client, callTimeout, pathAnnounce, in)
}

// take acts on the outcome of a call.
func (w *Watcher) take(i int, out announceReply, err error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		err = w.learn(out.Claims)
	}
	w.lines[i].answered = err == nil
	if err == nil {
		w.parcelStore.carry(out.Serials)
		w.parcelStore.keepTally(out.Tally)
		w.lines[i].unseen = out.Unseen
		w.takeServerNamesLocked(out.ServerNames)
		w.takeDNSZoneLocked(&out)
	}
	if len(out.Cells) > 0 && w.config.Cells != nil {
		w.config.Cells.Order(out.Cells)
	}
	return err
}

func (w *Watcher) learn(claims [][]byte) error {
	news, err := w.ledger.AddFromExit(claims...)
	added := news.Records
	if slices.ContainsFunc(added, func(r *fleet.Record) bool { return r.Exit != nil }) {
		w.config.OnExits(w.ledger.Exits())
	}
	own, settings := w.ledger.Node(w.config.Node.ID), w.ledger.Settings(w.config.Node.ID)
	if (slices.Contains(added, own) || slices.Contains(added, settings)) && w.config.OnRecord != nil {
		w.config.OnRecord(own, settings)
	}
	return err
}

// sleep waits for about d, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	return ctxtime.Sleep(ctx, d*3/4+rand.N(d/2))
}
