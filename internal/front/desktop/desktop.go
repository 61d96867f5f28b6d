// Package desktop is a client for people who use no terminal. Its window is the
// status page, and it leads programs into the tunnel by the system's proxy setting.
package desktop

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/daemon"
	"larchway.example/larchway/internal/front/proxy"
	"larchway.example/larchway/internal/front/status"
)

// The app's own files in the state folder, which it shares with the command-line client.
const (
	settingsFile = "app.json"
	lockFile     = "app.lock"
	instanceFile = "app-running.json"
	formerFile   = "system-proxy.json"
	fileVersion  = 1
)

// reviewEvery is how often the app looks whether the system's proxy still leads to it.
const reviewEvery = 3 * time.Second

// A System is what an App needs of the desktop.
type System interface {
	// Proxies returns the proxy setting of each connection that has one of its own, by name.
	Proxies() (map[string]Proxy, error)
	SetProxy(connection string, p Proxy) error
	// StartsAtLogin reports what SetStartAtLogin last set.
	StartsAtLogin() bool
	SetStartAtLogin(bool) error
	// SetStartOnce asks for a start at the next login alone.
	SetStartOnce(bool) error
	// Languages returns the user's, the preferred one first.
	Languages() []string
}

type settings struct {
	On          bool   `json:"on"`
	SystemProxy bool   `json:"system_proxy"`
	Domestic    bool   `json:"domestic,omitempty"`
	PlainTCP    bool   `json:"plain_tcp,omitempty"`
	NoDNSAdvice bool   `json:"no_dns_advice,omitempty"`
	Language    string `json:"language,omitempty"` // empty for the system's
	Port        int    `json:"port"`
}

// An App is safe for concurrent use.
type App struct {
	Instance
	dir    string
	system System
	lock   *flock.Flock
	tunnel tunnel
	view   atomic.Pointer[status.AppView] // so that looking never waits for a change

	quitting context.Context
	quit     context.CancelFunc
	stop     context.CancelFunc // ends serving
	serving  sync.WaitGroup
	giveUp   atomic.Pointer[context.CancelFunc] // ends the fetch of the latest change, if it has one

	mu       sync.Mutex // held through each change
	settings settings
	borrowed bool  // the app has set the system's proxy, and not put it back
	failure  error // why the settings are not in force
}

// Start runs the app of a state folder, as its user last left it. It listens on the port
// that it had before, or on any, since a page could look for a well-known one. If the app is running already, the error is ErrRunning.
func Start(dir string, system System) (*App, error) {
	lock, err := lockFolder(dir)
	if err != nil {
		return nil, err
	}
	a := &App{dir: dir, system: system, lock: lock, tunnel: tunnel{dir: dir}}
	l, err := a.listen()
	if err != nil {
		defer lock.Close()
		return nil, errors.Join(err, a.systemProxy().restore())
	}
	a.quitting, a.quit = context.WithCancel(context.Background())
	a.tunnel.choose(a.settings)
	a.apply(true)
	a.publish()

	page := status.NewServer(a.Status, "", a.Key)
	page.Control(a)
	page.ShowDomestic(&a.tunnel)
	var ctx context.Context
	ctx, a.stop = context.WithCancel(context.Background())
	a.serving.Go(func() { front.Serve(ctx, l, proxy.Handler(&a.tunnel, "", page)) })
	a.serving.Go(func() { repeat(ctx, status.SampleEvery, func() { page.Record(a.Status()) }) })
	a.serving.Go(func() { repeat(ctx, reviewEvery, a.review) })
	return a, nil
}

func loadSettings(dir string) (settings, error) {
	s := settings{On: true, SystemProxy: true}
	err := statefile.Load(filepath.Join(dir, settingsFile), fileVersion, &s)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, statefile.ErrDamaged) { // three clicks replace them
		err = nil
	}
	return s, err
}

func (a *App) saveSettings() error {
	return statefile.Save(filepath.Join(a.dir, settingsFile), fileVersion, a.settings)
}

// listen opens the app's one port. If another program has it, the app moves for
// good, since its user has no flag to give, and browsers remember the port.
func (a *App) listen() (l *net.TCPListener, err error) {
	a.settings, err = loadSettings(a.dir)
	if err != nil {
		return nil, err
	}
	for _, port := range []int{a.settings.Port, 0} {
		if l, err = daemon.ListenOnLoopback(port); err == nil {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	a.settings.Port = l.Addr().(*net.TCPAddr).Port
	a.Instance = Instance{Proxy: l.Addr().String(), Key: front.Password(rand.Text())}
	// On a full disk the tunnel and the tray still work.
	_, _ = a.saveSettings(), a.announce(a.dir)
	return l, nil
}

func repeat(ctx context.Context, every time.Duration, f func()) {
	for tick := time.Tick(every); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			f()
		}
	}
}

func (a *App) systemProxy() systemProxy { return newSystemProxy(a.dir, a.system, a.settings.Port) }

// Status returns the client's status, whose state is closed while the app is off.
func (a *App) Status() report.Status { return a.tunnel.status() }

// View implements status.App.
func (a *App) View() status.AppView { return *a.view.Load() }

// Quitting is closed once the app has been asked to quit. Its owner should then call Close.
func (a *App) Quitting() <-chan struct{} { return a.quitting.Done() }

// Change implements status.App. A link also turns the app on.
func (a *App) Change(ctx context.Context, c status.AppChange) error {
	if c.Quit {
		a.quit()
		return nil
	}
	if c == (status.AppChange{}) && a.quitting.Err() == nil { // another copy asks whether this one lives
		return nil
	}
	// The fetch of a short address can hold the lock for a minute. It yields to a quit, and to what the user asks of the tunnel next.
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer context.AfterFunc(a.quitting, giveUp)()
	if c.Link != nil || c.On != nil || c.SystemProxy != nil {
		if earlier := a.giveUp.Swap(&giveUp); earlier != nil {
			(*earlier)()
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.quitting.Err() != nil {
		return errors.New("the app is quitting")
	}
	if c.Link != nil {
		if err := a.tunnel.setLink(ctx, *c.Link); err != nil {
			return err
		}
		a.settings.On = true
	}
	var err error
	if c.AtLogin != nil {
		err = a.system.SetStartAtLogin(*c.AtLogin)
	}
	if c.On != nil {
		a.settings.On = *c.On
	}
	if c.SystemProxy != nil {
		a.settings.SystemProxy = *c.SystemProxy
	}
	if c.Language != nil {
		a.settings.Language = texts.Match(*c.Language).Tag
	}
	if c.Domestic != nil {
		a.settings.Domestic = *c.Domestic
	}
	if c.PlainTCP != nil {
		a.settings.PlainTCP = *c.PlainTCP
	}
	if c.NoDNSAdvice != nil {
		a.settings.NoDNSAdvice = *c.NoDNSAdvice
	}
	a.tunnel.choose(a.settings)
	if c.Link != nil || c.On != nil || c.SystemProxy != nil || c.PlainTCP != nil || c.NoDNSAdvice != nil {
		a.apply(c.On != nil || c.SystemProxy != nil || !a.borrowed)
		err = errors.Join(err, a.failure)
	}
	a.publish()
	return errors.Join(err, a.saveSettings())
}

// apply makes the tunnel and the system's proxy follow the settings. Without retake, a proxy that another program has set since the app's stays.
func (a *App) apply(retake bool) {
	var tunnelErr, proxyErr error
	if a.settings.On && a.tunnel.hasLink() {
		tunnelErr = a.tunnel.start()
	}
	if !a.wantsProxy() {
		proxyErr = a.systemProxy().restore()
	} else if retake {
		proxyErr = a.systemProxy().take()
	}
	a.borrowed = a.wantsProxy() && proxyErr == nil
	if !a.settings.On {
		a.tunnel.stop()
	}
	if proxyErr != nil {
		proxyErr = fmt.Errorf("the system's proxy setting: %w", proxyErr)
	}
	a.failure = errors.Join(tunnelErr, proxyErr)
}

func (a *App) wantsProxy() bool { return a.settings.On && a.settings.SystemProxy && a.tunnel.running() }

func (a *App) review() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.borrowed && !a.wantsProxy() { // another program may have put the app's address back
		_ = a.systemProxy().restore() // the next change reports a failure
	}
	a.publish()
}

func (a *App) publish() {
	v := &status.AppView{
		HasLink: a.tunnel.hasLink(), On: a.tunnel.running(), SystemProxy: a.settings.SystemProxy, AtLogin: a.system.StartsAtLogin(),
		Language: texts.Match(append([]string{a.settings.Language}, a.system.Languages()...)...).Tag, Proxy: a.Proxy,
		Domestic: a.settings.Domestic, PlainTCP: a.settings.PlainTCP, NoDNSAdvice: a.settings.NoDNSAdvice,
	}
	v.LinkRefused = a.tunnel.wentBack()
	v.Displaced = v.On && v.SystemProxy && !a.systemProxy().held()
	if a.failure != nil {
		v.Error = a.failure.Error()
	}
	a.view.Store(v)
}

// Close puts the system's proxy back, and then ends the session.
func (a *App) Close() error {
	a.quit()
	a.mu.Lock()
	err := a.systemProxy().restore()
	a.mu.Unlock()
	a.stop()
	a.serving.Wait()
	a.tunnel.stop()
	withdraw(a.dir)
	return errors.Join(err, a.lock.Close())
}
