// Package sim runs whole Larchway networks on a virtual clock.
//
// The clients' pilots, the exits, the joins and the session cores are the code
// that ships, and so is the middlebox's engine. Only what touches a socket is
// modelled: carriers, relays, the links between exits, gossip and destinations.
//
// A [Scenario] and a seed decide a run, so any failure repeats exactly. Bytes,
// confirms and takeovers are checked as they happen. At the end every fault is
// lifted, all work must finish and all memory must come back, and the run's
// history goes to the same checker that judges real processes.
//
// A [Stage] is the same network with no scenario, for tests that tell a story.
package sim

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

const (
	// finishLimit is how long streams may take to end once all is well again. It
	// allows for a spent dial gate and a run of relays that freeze.
	finishLimit = 5 * time.Minute
	// releaseLimit is how long exits may hold the sessions of clients that have gone.
	releaseLimit = session.ResumeWindow + 45*time.Second
)

// Options change how a scenario is run. The zero value changes nothing.
type Options struct {
	Network string        // in place of the scenario's
	Length  time.Duration // likewise
	Clients int           // likewise
	Trace   io.Writer     // gets every fault and event
	Packets bool          // and every packet
	History *history.Writer
}

// Result is the outcome of one run.
type Result struct {
	// Broken lists the promises that were not kept.
	Broken []error
	// Digest covers every packet's time and size, so two runs agree on it only
	// if they went the same way.
	Digest           uint64
	Simulated        time.Duration
	Packets, Streams int
	Flows            int // by the middlebox's count
	Events           map[report.EventName]int
	Faults           map[string]int
	Report           check.Report
}

// Err joins the broken promises.
func (r Result) Err() error { return errors.Join(r.Broken...) }

// A world is one run.
type world struct {
	*model.World
	options Options
	result  Result
	checker check.Checker
	offered offered

	authority
	exits   []*exitNode
	relays  []*relay
	clients []*client
	streams []*stream // a stream's id is its place here, from 1

	cuts     map[hop]int // how many faults block each hop between servers
	meshLag  time.Duration
	destRTT  time.Duration // the longest between an exit and a destination
	carriers uint32        // relays number their carriers from it
	// kindInIDs has those numbers tell exits a carrier's kind, as real ones do.
	kindInIDs bool
	// resolverDown has the provider's resolver answer no query.
	resolverDown bool
	// resolverSlow has it answer only a query that comes again later, as one does that drops its own slow replies.
	resolverSlow bool
	// copied is the highest offset of each upload that has reached a standby.
	copied map[uploadID]uint64

	calmAt   time.Duration // every fault is over by then
	stopping bool          // no new work starts
	lossy    bool          // the link has lost a packet at random
}

func newWorld(p plan, seed uint64, o Options) (*world, error) {
	base, err := model.New(p.network, seed)
	if err != nil {
		return nil, err
	}
	return &world{
		World: base, options: o, cuts: map[hop]int{}, copied: map[uploadID]uint64{}, meshLag: p.meshLag, destRTT: 60 * time.Millisecond,
		authority: authority{signer: fleet.NewSigner([32]byte{1})},
		result:    Result{Events: map[report.EventName]int{}, Faults: map[string]int{}},
	}, nil
}

// Run runs one seed of a scenario. An error means that it could not start.
func Run(s Scenario, seed uint64, o Options) (Result, error) {
	plan := s.draw(seed, o)
	w, err := newWorld(plan, seed, o)
	if err != nil {
		return Result{}, err
	}
	w.OnEvent = w.operate
	w.trace("%s on %s: %d exits, %d clients", s.Name, plan.network, plan.exits, plan.clients)
	w.guard(func() { w.play(s, plan) })
	w.judge()
	return w.result, nil
}

// operate is observe, and an operator who moves each relay that is burned for good.
func (w *world) operate(e middlebox.Event) {
	if e.Event == middlebox.EventBurn && e.Until.IsZero() {
		w.After(middlebox.ReviveAfter, func() { w.readdress(e.Relay) })
	}
	w.observe(e)
}

// cutShort ends a run at once. The checker needs both ends' accounts of the streams that are still open.
func (w *world) cutShort(c *clientRun) {
	c.abortStreams()
	for _, x := range w.exits {
		x.run.die(true)
	}
}

// judge completes the result with the checker's verdicts.
func (w *world) judge() {
	w.result.Simulated, w.result.Streams = w.Now, len(w.streams)
	w.result.Broken = slices.Clone(w.Faults)
	w.checker.OnViolation = w.violated
	w.result.Report = w.checker.Check()
	for _, err := range w.result.Broken {
		w.trace("BROKEN %v", err)
	}
}

// guard makes a panic the run's failure, and not the whole sweep's.
func (w *world) guard(run func()) {
	defer func() {
		if cause := recover(); cause != nil {
			w.Broke("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	run()
}

func (w *world) play(s Scenario, p plan) {
	w.build(p)
	s.script(w, p)
	w.outlast(p.length)
}

// outlast runs for d, and on until every fault is over and all work has finished.
func (w *world) outlast(d time.Duration) {
	w.Run(d)
	for w.Now < w.calmAt {
		w.Run(w.calmAt - w.Now)
	}
	w.finish()
}

// finish checks that the network recovers, and that nothing is left behind.
func (w *world) finish() {
	w.trace("finishing")
	w.stopping = true
	unfinished := func(s *stream) bool { return !s.over }
	if !w.await(finishLimit, func() bool { return !slices.ContainsFunc(w.streams, unfinished) }) {
		s := w.streams[slices.IndexFunc(w.streams, unfinished)]
		w.Broke("sim.finishes: %v hangs", s)
	}
	for _, c := range w.clients {
		// The first try may be what tells the client that its session is gone.
		c.canFetch()
		if !c.canFetch() {
			w.Broke("sim.recovers: %s cannot fetch after the last fault", c.name)
		}
	}
	for _, c := range w.clients {
		c.stop()
	}
	holds := func(x *exitNode) bool { return x.run.Held() != 0 }
	if !w.await(releaseLimit, func() bool { return !slices.ContainsFunc(w.exits, holds) }) {
		x := w.exits[slices.IndexFunc(w.exits, holds)]
		w.Broke("P2.memory: %s holds %d bytes with no client left", x.name, x.run.Held())
	}
	for _, s := range w.streams {
		s.audit()
	}
}

func (w *world) await(limit time.Duration, done func() bool) bool {
	for end := w.Now + limit; !done(); w.Run(time.Second) {
		if w.Now >= end {
			return false
		}
	}
	return true
}

func (w *world) observe(e middlebox.Event) {
	if e.Event == middlebox.EventFlowStart {
		w.result.Flows++
	}
	r := e.Record()
	if r.Fault != nil {
		w.trace("middlebox %s %s%s", e.Event, r.Fault.Target, e.Detail)
	} else {
		w.trace("middlebox %s %v %v %s %s", e.Event, e.Client, e.Relay, e.Proto, e.Cause)
	}
	w.record(r)
}

func (w *world) record(r history.Record) {
	if r.Time.IsZero() {
		r.Time = w.Wall()
	}
	w.options.History.Add(r)
	w.checker.Add(r)
}

func (w *world) trace(format string, args ...any) {
	if w.options.Trace != nil {
		fmt.Fprintf(w.options.Trace, "%9.3f %s\n", w.Now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// offer puts a packet through the middlebox, and into the digest.
func (w *world) offer(p middlebox.Packet) middlebox.Verdict {
	const prime = 1099511628211 // FNV's
	w.result.Packets++
	w.result.Digest = (w.result.Digest ^ uint64(w.Now)<<12 ^ uint64(p.Size)<<1 ^ uint64(p.Dir)) * prime
	v := w.Offer(p)
	w.lossy = w.lossy || v.Cause == middlebox.CauseLoss
	if w.options.Packets {
		w.trace("packet %v %s %v %d bytes %s", p.Flow.Client, [...]string{"→", "←"}[p.Dir], p.Flow.Relay, p.Payload, v.Cause)
	}
	return v
}

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Random.Int64N(int64(hi-lo)+1))
}

func (w *world) exponential(mean time.Duration) time.Duration {
	return time.Duration(w.Random.ExpFloat64() * float64(mean))
}

func (w *world) oneIn(n int) bool { return w.Random.IntN(n) == 0 }

// must is for what only a bug in the simulator can make fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
