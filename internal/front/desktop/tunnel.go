package desktop

import (
	"context"
	"errors"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/daemon"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/front/sitelist"
	"larchway.example/larchway/internal/pilot/contacts"
)

// homeNetworks go direct, for the pages of routers and printers. The other private ranges
// do not, since providers use them too, and any web page could have a browser call there.
const homeNetworks = "192.168.0.0/16"

var errOff = errors.New("the app is disconnected")

// A tunnel is the front.Network behind the app's port, through any number of
// clients. It reaches nothing while there is none. Only one goroutine may change it at a time.
type tunnel struct {
	dir     string
	current atomic.Pointer[run]

	domestic, plainTCP, noDNSAdvice bool // the user's choices
}

type run struct {
	*core.Keeper
	network front.Network
	sites   *sitelist.Follower
	link    string // the last that the user was told is saved
}

func (t *tunnel) running() bool { return t.current.Load() != nil }

// wentBack reports whether the exits have refused a link since it was saved.
func (t *tunnel) wentBack() bool {
	r := t.current.Load()
	return r != nil && r.Client.Invite() != r.link
}

func (t *tunnel) hasLink() bool {
	_, err := os.Stat(filepath.Join(t.dir, core.InviteFile))
	return err == nil
}

func (t *tunnel) start() error {
	if t.running() {
		return nil
	}
	link, err := core.ReadInvite(filepath.Join(t.dir, core.InviteFile))
	if err != nil {
		return err
	}
	home := new(rules.Set)
	if err := home.Add(rules.Direct, homeNetworks); err != nil {
		return err
	}
	keeper, err := core.StartClient(context.Background(), client.Config{Invite: link, StateDir: t.dir, PlainTCP: t.plainTCP, NoDNSAdvice: t.noDNSAdvice, MemoryLimit: daemon.DefaultBuffer << 20})
	if err != nil {
		return err
	}
	go keeper.FinishTrial()
	shared := core.New(core.Config{Rules: home, Log: log.Default()})
	shared.Attach(keeper.Client)
	sites := sitelist.Follow(sitelist.Config{Client: keeper.Client, StateDir: t.dir, Rules: home, On: t.domestic, Log: log.Default()})
	t.current.Store(&run{keeper, shared.Network(), sites, link})
	return nil
}

func (t *tunnel) stop() {
	if r := t.current.Swap(nil); r != nil {
		r.sites.Close()
		r.Client.Close() // a count of dials that it could not save only makes the next client wait
	}
}

// choose follows the user's switches. A client keeps the habits that it began with, so a change of those leaves the tunnel stopped.
func (t *tunnel) choose(s settings) {
	if s.PlainTCP != t.plainTCP || s.NoDNSAdvice != t.noDNSAdvice {
		t.stop()
	}
	if r := t.current.Load(); r != nil && s.Domestic != t.domestic {
		r.sites.Turn(s.Domestic)
	}
	t.domestic, t.plainTCP, t.noDNSAdvice = s.Domestic, s.PlainTCP, s.NoDNSAdvice
}

// Describe and Text implement status.Domestic.
func (t *tunnel) Describe(l *texts.Language) string {
	if r := t.current.Load(); r != nil {
		return r.sites.Describe(l)
	}
	return ""
}

func (t *tunnel) Text(ctx context.Context, l *texts.Language) string {
	if r := t.current.Load(); r != nil {
		return r.sites.Text(ctx, l)
	}
	return l.Text("domestic_offline")
}

// fetch returns the link that text stands for, which may be a short address.
func (t *tunnel) fetch(ctx context.Context, text string) (link string, err error) {
	if r := t.current.Load(); r != nil {
		return r.Client.FetchInvite(ctx, text)
	}
	return client.FetchInvite(ctx, client.Config{Invite: text, StateDir: t.dir})
}

// setLink gives a running client the link, which keeps its streams. A link to another
// network needs another client, so then it leaves the tunnel stopped, with the link stored.
func (t *tunnel) setLink(ctx context.Context, text string) error {
	link, err := t.fetch(ctx, text)
	if err != nil {
		return err
	}
	if r := t.current.Load(); r != nil {
		if refusal, unstored := r.Change(ctx, link); !errors.Is(refusal, contacts.ErrOtherNetwork) {
			if refusal == nil {
				r.link = link
			}
			return errors.Join(refusal, unstored)
		}
		t.stop()
		if err := core.StoreInvite(t.dir, link); err != nil {
			return errors.Join(err, t.start())
		}
		return nil
	}
	return core.StoreInvite(t.dir, link)
}

func (t *tunnel) status() report.Status {
	if r := t.current.Load(); r != nil {
		return r.Client.Status()
	}
	return report.Status{Time: time.Now(), State: report.Closed, Detail: "The app is disconnected."}
}

func (t *tunnel) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	r := t.current.Load()
	if r == nil {
		return nil, errOff
	}
	if to.IP.IsValid() || strings.Contains(to.Name, ".") {
		return r.network.Dial(ctx, to)
	}
	// A name with no dot is a router's or a printer's, unless it leads to a public address.
	return front.Direct{Permit: r.permitLocal}.Dial(ctx, to)
}

func (r *run) permitLocal(_ context.Context, _ dest.Addr, addr netip.Addr) error {
	if dest.IsPrivate(addr) || addr.IsLinkLocalUnicast() {
		return nil
	}
	return front.Detour{Network: r.network}
}

func (t *tunnel) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	if r := t.current.Load(); r != nil {
		return r.network.Associate(ctx, receive)
	}
	return nil, errOff
}
