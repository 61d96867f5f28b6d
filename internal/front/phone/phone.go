//go:build linux

package phone

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/front/sitelist"
)

const (
	appsFile, appsVersion = "excluded-apps.json", 1
	rollFile              = "connections"
	// The status is read at each event, and also so often while it is watched, and while there is trouble.
	refreshVisible, refreshInTrouble = time.Second, 10 * time.Second
)

// Config is what Run needs.
type Config struct {
	StateDir string    // which no other app can enter
	Screens  io.Writer // gets a Screen once the socket listens, and then at each change and after each request
	OnEvent  func(client.Event)
	Log      *log.Logger
}

// A phone is the state of Run, on whose goroutine all its methods are called.
type phone struct {
	Config
	socket   string
	system   *android
	link     string // empty if there is none
	excluded excludedApps
	choices  choices
	rules    rules.Set                    // none but the list of domestic sites
	notice   func(*texts.Language) string // nil for none
	news     core.News                    // the client has had an event

	keeper   *core.Keeper       // not nil while there are both a link and a device
	serving  *serving           // likewise
	domestic *sitelist.Follower // likewise
	shown    []byte

	listing  <-chan string // nil unless the user waits to see that list
	listings int           // how often it has been written for them

	fetching *fetching // nil unless a short address is being fetched
}

// Run serves one app until that hangs up or ctx ends. After an error the app starts it again.
func Run(ctx context.Context, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := statefile.MakeDir(config.StateDir); err != nil {
		return fmt.Errorf("state folder: %w", err)
	}
	socket := rand.Text()
	requests, err := listen(ctx, socket)
	if err != nil {
		return err
	}
	p := &phone{Config: config, socket: socket, system: newAndroid(config.StateDir), news: make(core.News, 1)}
	p.load()
	defer p.disconnect()
	defer p.stopFetch()
	for {
		state, err := p.show()
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-p.news:
		case <-p.refresh(state):
		case <-p.fetching.ended():
			p.finishFetch()
			if err := p.carry(ctx); err != nil {
				return err
			}
		case text := <-p.listing:
			p.writeDomestic(text)
		case <-p.serving.ended():
			return fmt.Errorf("the device failed: %w", p.serving.err)
		case r := <-requests:
			if errors.Is(r.err, io.EOF) {
				return nil
			} else if r.err != nil {
				return fmt.Errorf("reading the app's request: %w", r.err)
			}
			p.shown = nil // the app ends a core that does not answer
			p.handle(ctx, r)
			if err := p.carry(ctx); err != nil {
				return err
			}
		}
	}
}

// load reads what the user has stored. The app must still start if that is damaged, so that they can replace it.
func (p *phone) load() {
	if err := statefile.Load(filepath.Join(p.StateDir, appsFile), appsVersion, &p.excluded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.tellFailure(err)
	}
	if err := statefile.Load(filepath.Join(p.StateDir, choicesFile), choicesVersion, &p.choices); err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.tellFailure(err)
	}
	var err error
	p.link, err = core.ReadInvite(filepath.Join(p.StateDir, core.InviteFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.tellFailure(err)
	}
}

func (p *phone) handle(ctx context.Context, r received) {
	switch {
	case r.Facts != nil:
		if p.system.facts.Load().Visible && !r.Facts.Visible {
			p.notice = nil
		}
		p.system.learn(r.Facts)
	case r.Connect:
		p.stopServing() // the client stays, so a new device costs no dial
		p.system.setDevice(r.device)
	case r.Disconnect:
		p.disconnect()
	case r.Link != nil:
		p.takeLink(ctx, *r.Link)
	case r.Domestic != nil, r.PlainTCP != nil, r.NoDNSAdvice != nil:
		p.choose(p.choices.with(r.Request))
	case r.ShowDomestic:
		p.showDomestic(ctx)
	case r.Exclude != nil:
		apps := slices.Compact(slices.Sorted(slices.Values(*r.Exclude)))
		if err := statefile.Save(filepath.Join(p.StateDir, appsFile), appsVersion, excludedApps{apps}); err != nil {
			p.tellFailure(err)
		} else {
			p.excluded, p.notice = excludedApps{apps}, nil
		}
	}
}

type excludedApps struct {
	Packages []string `json:"packages"`
}

// carry starts the client and the device's server, as far as they are wanted and not running.
func (p *phone) carry(ctx context.Context) (err error) {
	if p.link == "" || p.system.device == noDevice || p.serving != nil {
		return nil
	}
	if p.keeper == nil && p.fetching != nil {
		return nil // the fetch has the state folder, and its end leads here again
	}
	shared := core.New(core.Config{Rules: &p.rules, Services: names.OpenResolver, RollFile: filepath.Join(p.StateDir, rollFile), Log: p.Log})
	config := client.Config{Invite: p.link, StateDir: p.StateDir, PlainTCP: p.choices.PlainTCP, NoDNSAdvice: p.choices.NoDNSAdvice, OnEvent: p.news.After(p.OnEvent)}
	if err := shared.OpenDevice(ctx, p.system, &config); err != nil {
		return err
	}
	if p.keeper == nil {
		p.system.forgetChanges()
		p.keeper, err = core.StartClient(ctx, config)
		if err != nil {
			shared.Close()
			return err
		}
		go p.keeper.FinishTrial()
		p.domestic = sitelist.Follow(sitelist.Config{
			Client: p.keeper.Client, StateDir: p.StateDir, Rules: &p.rules, On: p.choices.Domestic, Changed: p.news.Tell, Log: p.Log,
		})
	}
	shared.Attach(p.keeper.Client)
	p.serving = serve(ctx, shared)
	return nil
}

func (p *phone) stopServing() {
	if p.serving != nil {
		p.serving.stop()
		<-p.serving.done
		p.serving = nil
	}
}

func (p *phone) stopClient() {
	p.stopServing()
	if p.keeper == nil {
		return
	}
	p.domestic.Close()
	if err := p.keeper.Client.Close(); err != nil {
		p.Log.Printf("closing the client: %v", err)
	}
	p.followLink()
	p.keeper, p.domestic = nil, nil
}

// disconnect lets go of the device first, since the phone is offline until then.
func (p *phone) disconnect() {
	p.stopServing()
	p.system.setDevice(noDevice)
	if p.keeper != nil { // whose dials the fetch takes
		p.stopFetch()
	}
	p.stopClient()
}

// A serving is one run of a device's server.
type serving struct {
	stop context.CancelFunc
	done chan struct{}
	err  error // valid once done is closed
}

func serve(ctx context.Context, shared *core.Core) *serving {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	s := &serving{stop: stop, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		defer shared.Close()
		s.err = shared.Serve(ctx)
	}()
	return s
}

func (s *serving) ended() <-chan struct{} {
	if s == nil {
		return nil
	}
	return s.done
}
