// Package upgrade replaces a running node's program, and breaks no connection.
//
// A node is one or more processes. The newest is the head: it alone reads the
// node's sockets, speaks to other nodes and writes the state folder. Each older
// one finishes what cannot be moved, behind the head and linked to it, and ends.
//
//	operator          head                    its successor
//	Request      →    Prepare, start it  →    opens all that can fail, changes nothing
//	                                     ←    ready
//	                  stop reading; Yield →
//	                  Follow              →   Lead; so do the older ones, anew
//	                                     ←    serving
//	             ←    result
//
// Until ready, a failure costs nothing. The first process stays to the end, if
// only to wait, so that to its supervisor the node keeps one process id.
//
// journal/upgrades.md has the alternatives. The processes are of different
// releases, so what they say to each other is in docs/reference/formats.md.
package upgrade

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"larchway.example/larchway/internal/upgrade/sockets"
)

// protocol is raised when a release can no longer lead the processes of earlier ones.
const protocol = 2

const (
	kindRequest Kind = 1 + iota // operator to head: a Request
	kindResult                  // and back: a result
	kindReady                   // successor to head: what node it is
	kindFailed                  // or else why it is not
	kindFollow                  // older to head, first: its release
	kindTold                    // it has said all that the head needs to begin: how many more will follow
	kindServing                 // successor to its predecessor
	kindRejoin                  // head to older: there is a new head
	kindMoved                   // older to the old head, last: it has told the new one
	kindFinish                  // head to older: drain
	kindSentAt                  // either way: when the next frame, which has packets, was sent, by uptime.Now (8)
)

const (
	// startLimit is how long a successor may take to be ready.
	startLimit = time.Minute
	// The sockets go unread while the older processes change heads. One that is
	// starved or stopped gets this long from each, since without it its streams would be reset.
	olderWait = time.Second
	// maxOlder bounds the processes behind the head.
	maxOlder = 8
)

// A Node is an exit or a relay, as its Process drives it.
type Node interface {
	// Identity describes what must be the same after an upgrade.
	Identity() string
	// Prepare comes before a successor starts. Either Abandon or Yield follows.
	Prepare()
	Abandon()
	// Yield hands over what only the head may have. The sockets are no longer read.
	Yield(to *Link)
	// Follow tells a new head what this process holds, and sends through it from now on.
	Follow(head *Link) Handler
	// Close stops a process that has lost its head, and so can reach nobody.
	Close()
	// Lead takes on an older process. A successor's first is the one that yields.
	Lead(older *Link) Older
}

// A Handler gets one link's frames, one at a time. It must not keep body. An error ends the link.
type Handler func(kind Kind, body []byte) error

// An Older is an older process, as the head serves it.
type Older interface {
	Handle(kind Kind, body []byte) error
	// Ended is the last call. The process has gone, or has moved to a new head with all that it holds.
	Ended(moved bool)
}

// Config is what a Process is started with.
type Config struct {
	StateDir string
	Release  string // this program's version
	Log      *slog.Logger
}

// A Process is this one's place in its node. A nil one cannot be upgraded, and
// is otherwise of use.
type Process struct {
	cfg     Config
	sockets *sockets.Set
	node    Node
	ctx     context.Context // ends when this process is to drain
	finish  context.CancelFunc

	// predecessor is the head that started this process, until that has yielded.
	predecessor *Link
	postponed   []func() // until then
	note        []byte   // from the predecessor, and then for a successor
	lifeline    lifeline
	later       *flock.Flock      // kept from the collector, which would close it
	control     *net.UnixListener // nil if it could not be made

	upgrading sync.Mutex // held for an upgrade

	mu      sync.Mutex
	older   map[*Link]*elder
	head    *Link // nil while this process is the head
	serving bool
}

type elder struct {
	release string
	moved   chan bool // says, when the link has ended, whether it went to a new head
}

// Run runs a node, whose context also ends when the head or the operator wants
// this process to drain. In the node's first process it returns only when all
// later ones have ended too.
func Run(ctx context.Context, cfg Config, run func(context.Context, *Process) error) error {
	p := &Process{cfg: cfg, older: map[*Link]*elder{}}
	p.ctx, p.finish = context.WithCancel(ctx)
	defer p.finish()
	defer context.AfterFunc(ctx, p.lifeline.askToStop)()
	defer context.AfterFunc(p.ctx, p.finishOlder)()
	err := p.inherit()
	if err == nil && p.predecessor == nil {
		var unlock func()
		if unlock, err = lockFolder(ctx, cfg.StateDir); err == nil {
			defer unlock()
		}
	} else if err == nil {
		p.later = lockAsLater(cfg.StateDir)
	}
	if err == nil {
		err = run(p.ctx, p)
	}
	p.finish()
	p.upgrading.Lock() // for good
	p.mu.Lock()
	head := p.head
	p.node = nil
	p.mu.Unlock()
	switch {
	case p.predecessor != nil && err != nil:
		p.predecessor.Send(kindFailed, []byte(err.Error()))
		p.predecessor.Close()
	case head != nil:
		head.Close()
		p.cfg.Log.Info("an older process has ended", "pid", os.Getpid(), "release", cfg.Release)
		debug.FreeOSMemory()
		return p.lifeline.wait()
	case err == nil:
		p.lifeline.reportSuccess()
	}
	return err
}

// Sockets returns the set in which the node must open all that it listens on.
func (p *Process) Sockets() *sockets.Set {
	if p == nil {
		return nil
	}
	return p.sockets
}

// Succeeds reports whether Serve is yet to take over from another process.
func (p *Process) Succeeds() bool { return p != nil && p.predecessor != nil }

// Leave is for Node.Prepare. It gives the successor a few bytes that it needs before it opens its sockets.
func (p *Process) Leave(note []byte) { p.note = note }

// Left returns what the predecessor gave to Leave, until this process has taken over.
func (p *Process) Left() []byte {
	if !p.Succeeds() {
		return nil
	}
	return p.note
}

// AsHead calls f now or, in a successor, once that has taken over. An upgrade may be
// refused until then, so all that would change the disk or the fleet begins this way.
// It is for the goroutine that calls Serve.
func (p *Process) AsHead(f func()) {
	if p.Succeeds() {
		p.postponed = append(p.postponed, f)
	} else {
		f()
	}
}

// Releases returns this process's release, and those of the older ones behind it.
func (p *Process) Releases() (own string, older []string) {
	if p == nil {
		return "", nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.older {
		older = append(older, e.release)
	}
	return p.cfg.Release, older
}

// Serve makes this process the head, and lets it be upgraded in turn. Call it
// once nothing more can fail.
func (p *Process) Serve(n Node) error {
	if p == nil {
		return nil
	}
	p.node = n
	if p.predecessor != nil {
		return p.takeOver()
	}
	var err error
	p.control, err = listen(p.cfg.StateDir)
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			p.cfg.Log.Warn("this node cannot be upgraded without a restart", "error", err)
		}
		return nil
	}
	p.serving = true
	go p.accept(nil)
	return nil
}

func (p *Process) finishOlder() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for l := range p.older {
		l.Send(kindFinish, nil)
	}
}
