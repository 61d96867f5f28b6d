// Package sitelist keeps a client's copy of the operator's list of domestic sites, which go direct if the user
// chooses. Nothing is fetched until the user turns the list on or asks to see it. See journal/domestic-sites.md.
package sitelist

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front/rules"
)

const (
	listFile = "domestic.list" // as it was signed

	// A list that is on is asked for every hour. While there is none, or after a failure, that is sooner.
	checkEvery, retryAfter = time.Hour, 5 * time.Minute
	// fetchWait allows for the largest list on a slow link. showWait is as long as someone would look at a screen.
	fetchWait, showWait = 10 * time.Minute, 20 * time.Second
)

var errOlder = errors.New("it is older than the one that this client has")

// A Client is the part of *client.Client that leads to the list.
type Client interface {
	Invite() string
	DomesticList(ctx context.Context, after uint64) (signed []byte, err error)
}

// Config is what Follow needs.
type Config struct {
	Client   Client
	StateDir string
	Rules    *rules.Set // which get the list while it is on
	On       bool
	Changed  func() // if set, it is called when Describe may say something else
	Log      *log.Logger
}

// A Follower follows the list for as long as one client runs. It is safe for concurrent use.
type Follower struct {
	config  Config
	stop    context.CancelFunc
	running sync.WaitGroup
	wake    chan struct{}
	loading sync.Once // of the stored list

	mu       sync.Mutex
	on       bool
	held     *list // nil until one is known
	answered bool  // an exit has been asked
	refusal  error // of what the exit last sent
	fetched  chan struct{}
	wanted   bool // someone waits for fetched to be closed
}

type list struct {
	serial uint64
	signed []byte
	sites  *rules.Domestic
}

// Follow puts a stored list into force before it returns, if that is on. Call Close.
func Follow(config Config) *Follower {
	ctx, stop := context.WithCancel(context.Background())
	f := &Follower{config: config, stop: stop, wake: make(chan struct{}, 1), fetched: make(chan struct{})}
	f.Turn(config.On)
	f.running.Go(func() { f.run(ctx) })
	return f
}

// Close takes the list out of force.
func (f *Follower) Close() {
	f.stop()
	f.running.Wait()
	f.Turn(false)
	f.loading.Do(func() {}) // or a late Text could still change the rules, which by then may be another Follower's
}

// Turn switches the list on or off for new connections.
func (f *Follower) Turn(on bool) {
	if on {
		f.loading.Do(f.readStored)
	}
	f.change(func() { f.on = on })
	if on {
		f.askSoon()
	}
}

// change runs edit under the lock, and has the rules follow.
func (f *Follower) change(edit func()) {
	f.mu.Lock()
	edit()
	if f.on && f.held != nil {
		f.config.Rules.SetDomestic(f.held.sites)
	} else {
		f.config.Rules.SetDomestic(nil)
	}
	f.mu.Unlock()
	if f.config.Changed != nil {
		f.config.Changed()
	}
}

func (f *Follower) askSoon() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *Follower) path() string { return filepath.Join(f.config.StateDir, listFile) }

func (f *Follower) readStored() {
	signed, err := os.ReadFile(f.path())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err == nil {
		err = f.adopt(signed)
	}
	if err != nil { // as after a link to another network
		f.config.Log.Printf("not using %s: %v", f.path(), err)
	}
}

func (f *Follower) verify(signed []byte) (fleet.DomesticList, error) {
	invite, err := fleet.ParseInvite(f.config.Client.Invite())
	if err != nil {
		return fleet.DomesticList{}, err
	}
	return invite.Authority.VerifyDomestic(signed)
}

func (f *Follower) serial() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held == nil {
		return 0
	}
	return f.held.serial
}

// adopt takes a list if the network's authority has signed it, it is the latest yet, and it is not too wide.
func (f *Follower) adopt(signed []byte) error {
	published, err := f.verify(signed)
	if err != nil {
		return err
	}
	if published.Serial <= f.serial() {
		return errOlder
	}
	sites, err := rules.ParseDomestic(published.Text)
	if err != nil {
		return err
	}
	f.change(func() { f.held = &list{published.Serial, signed, sites} })
	return nil
}

func (f *Follower) run(ctx context.Context) {
	var due <-chan time.Time
	for said := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-f.wake:
		case <-due:
		}
		f.mu.Lock()
		isNeeded := f.on || f.wanted
		f.mu.Unlock()
		if !isNeeded {
			continue
		}
		due = time.After(f.fetch(ctx))
		f.mu.Lock()
		close(f.fetched)
		f.fetched, f.wanted = make(chan struct{}), false
		f.mu.Unlock()
		if now := f.Describe(texts.Match()); now != said && now != "" && ctx.Err() == nil {
			said = now
			f.config.Log.Printf("domestic sites: %s", now)
		}
	}
}

// fetch asks the exit for a later list, and returns when to ask again.
func (f *Follower) fetch(ctx context.Context) (again time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, fetchWait)
	defer cancel()
	signed, err := f.config.Client.DomesticList(ctx, f.serial())
	if err != nil {
		return retryAfter
	}
	var refusal error
	if signed != nil {
		refusal = f.take(signed)
	}
	f.change(func() { f.answered, f.refusal = true, refusal })
	if signed == nil && f.serial() == 0 {
		return retryAfter
	}
	return checkEvery
}

// take is adopt for a list that has just come, and stores it.
func (f *Follower) take(signed []byte) (refusal error) {
	if err := f.adopt(signed); err != nil {
		return err
	}
	if err := statefile.Write(f.path(), signed); err != nil {
		f.config.Log.Printf("the list of domestic sites will have to be fetched again after a restart: %v", err)
	}
	return nil
}

// Describe says in a line what goes direct. It is empty while the list is off.
func (f *Follower) Describe(l *texts.Language) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.on {
		return ""
	}
	return f.describeLocked(l)
}

func (f *Follower) describeLocked(l *texts.Language) string {
	line := l.Text("domestic_none")
	if f.held == nil && !f.answered {
		line = l.Text("domestic_fetching")
	} else if f.held != nil && f.held.sites.Names+f.held.sites.Ranges > 0 {
		line = Summary(l, fleet.DomesticList{Serial: f.held.serial}.Published(), f.held.sites)
	}
	if f.refusal != nil {
		line += " " + l.Text("domestic_refused", f.refusal.Error())
	}
	return line
}

// Summary says how large a list is, and names the top-level domains that it has whole.
func Summary(l *texts.Language, published time.Time, sites *rules.Domestic) string {
	line := l.Text("domestic_summary", l.Count(sites.Names), l.Count(sites.Ranges), published.Format(time.DateOnly))
	if len(sites.TopLevel) > 0 {
		line += " " + l.Text("domestic_whole", strings.Join(sites.TopLevel, ", "))
	}
	return line
}

// Text returns the list for a person to read, whether or not it is on: a comment that describes it, and then an
// entry a line. It asks the exit first, and makes do with the list that it has if that takes long.
func (f *Follower) Text(ctx context.Context, l *texts.Language) string {
	f.loading.Do(f.readStored)
	f.mu.Lock()
	fetched := f.fetched
	f.wanted = true
	f.mu.Unlock()
	f.askSoon()
	select {
	case <-fetched:
	case <-ctx.Done():
	case <-time.After(showWait):
	}
	f.mu.Lock()
	line, held := f.describeLocked(l), f.held
	f.mu.Unlock()
	var published fleet.DomesticList
	if held != nil {
		published, _ = f.verify(held.signed) // as it was before
	}
	return fmt.Sprintf("# %s\n%s", line, published.Text)
}
