package desktop

import (
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/front/status"
	"larchway.example/larchway/internal/lab/lease"
)

type fakeSystem struct {
	mu            sync.Mutex
	proxies       map[string]Proxy
	atLogin, once bool
	refuses       string // a connection that cannot be changed
}

var usersOwn = map[string]Proxy{
	"":      {Flags: 15, Server: "office.test:3128", Bypass: "intranet", Script: "http://office.test/proxy.pac"},
	"PPPoE": {Flags: useDirect},
}

func newSystem() *fakeSystem {
	return &fakeSystem{proxies: maps.Clone(usersOwn), refuses: "none"}
}

func (s *fakeSystem) Proxies() (map[string]Proxy, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.proxies), nil
}

func (s *fakeSystem) SetProxy(connection string, p Proxy) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if connection == s.refuses {
		return os.ErrPermission
	}
	s.proxies[connection] = p
	return nil
}

func (s *fakeSystem) StartsAtLogin() bool           { return s.atLogin }
func (s *fakeSystem) SetStartAtLogin(on bool) error { s.atLogin = on; return nil }
func (s *fakeSystem) SetStartOnce(on bool) error    { s.once = on; return nil }
func (s *fakeSystem) Languages() []string           { return []string{"de-DE", "ru-RU"} }

func (s *fakeSystem) expect(t *testing.T, want map[string]Proxy) {
	t.Helper()
	if got, _ := s.Proxies(); !maps.Equal(got, want) || s.once {
		t.Fatalf("the proxies are %+v, want %+v; a start at the next login: %v", got, want, s.once)
	}
}

func newLink(t *testing.T) *string {
	link, _ := newLinks(t)
	return link
}

// newLinks returns two accounts' links to a new network, whose nodes never run.
func newLinks(t *testing.T) (_, _ *string) {
	a := testkit.Must(authority.Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	for i, role := range []fleet.Role{fleet.RoleExit, fleet.RoleExit, fleet.RoleRelay} {
		l := testkit.Must(lease.New())
		t.Cleanup(func() { l.Close() })
		testkit.Must(a.AddNode(authority.NodeSpec{Role: role, Name: string(rune('a' + i)), Addr: l.Own()}, ""))
	}
	return new(testkit.Must(a.AddUser("u", fleet.Account{})).String()), new(testkit.Must(a.AddUser("v", fleet.Account{})).String())
}

func start(t *testing.T, dir string, system System) (app *App, quit func()) {
	app = testkit.Must(Start(dir, system))
	quit = sync.OnceFunc(func() {
		if err := app.Close(); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(quit)
	return app, quit
}

func TestTheProxyComesBackAfterCrashesOnDifferentPorts(t *testing.T) {
	dir, system := t.TempDir(), newSystem()
	testkit.Check(t, newSystemProxy(dir, system, 1).take())
	system.refuses = "PPPoE" // as if the next crash came between the two
	if second := newSystemProxy(dir, system, 2); second.take() == nil || second.held() || second.restore() == nil {
		t.Error("a connection that could not be changed went unnoticed")
	}
	system.refuses = "none"
	testkit.Check(t, newSystemProxy(dir, system, 3).take())
	start(t, dir, system) // with no link, so it does not connect
	system.expect(t, usersOwn)
}

func TestTheProxyIsNotTakenUnlessItCanBeRecorded(t *testing.T) {
	dir, system := filepath.Join(t.TempDir(), "a file"), newSystem()
	testkit.Check(t, os.WriteFile(dir, nil, 0o600))
	if newSystemProxy(dir, system, 1).take() == nil {
		t.Error("no error")
	}
	system.expect(t, usersOwn)
}

func TestADamagedRecordLeavesNoDeadProxy(t *testing.T) {
	system := newSystem()
	proxy := newSystemProxy(t.TempDir(), system, 1)
	testkit.Check(t, proxy.take())
	testkit.Check(t, os.WriteFile(proxy.path, []byte("\x00"), 0o600))
	testkit.Check(t, errors.Join(proxy.take(), proxy.restore()))
	system.expect(t, map[string]Proxy{"": {Flags: useDirect, Script: usersOwn[""].Script}, "PPPoE": {Flags: useDirect}})
}

func TestAnotherProgramsProxyIsReportedAndLeftAlone(t *testing.T) {
	link, system, theirs := newLink(t), newSystem(), Proxy{Flags: useServer, Server: "other.test:1"}
	app, quit := start(t, t.TempDir(), system)
	if testkit.Check(t, app.Change(t.Context(), status.AppChange{Link: link})); app.View().Displaced || !system.once {
		t.Fatalf("after a link: %+v", app.View())
	}
	testkit.Check(t, system.SetProxy("", theirs))
	if app.review(); !app.View().Displaced {
		t.Error("the app does not say that the system goes around it")
	}
	if testkit.Check(t, app.Change(t.Context(), status.AppChange{Language: new("en")})); !app.View().Displaced {
		t.Error("a change of language took the proxy from the other program")
	}
	quit()
	system.expect(t, map[string]Proxy{"": theirs, "PPPoE": usersOwn["PPPoE"]})
}

func TestChoicesOutlastARestartThoughThePortIsTaken(t *testing.T) {
	first, second, dir, system := newLink(t), newLink(t), t.TempDir(), newSystem()
	app, quit := start(t, dir, system)
	if v := app.View(); v.On || v.HasLink || v.Language != "ru" {
		t.Errorf("at first: %+v", v)
	}
	for _, link := range []*string{first, second} {
		if testkit.Check(t, app.Change(t.Context(), status.AppChange{Link: link})); app.tunnel.current.Load().Client.Invite() != *link {
			t.Error("the client has another link")
		}
	}
	testkit.Check(t, app.Change(t.Context(), status.AppChange{On: new(false), Language: new("fa"), AtLogin: new(true)}))
	system.expect(t, usersOwn)
	if _, err := app.tunnel.Dial(t.Context(), testkit.Must(dest.Parse(app.Proxy))); !errors.Is(err, errOff) {
		t.Errorf("a dial while off: %v", err)
	}
	quit()

	squatter := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer squatter.Close()
	app.settings.Port = squatter.Addr().(*net.TCPAddr).Port
	testkit.Check(t, app.saveSettings())
	app, _ = start(t, dir, system)
	if v, want := app.View(), (status.AppView{HasLink: true, SystemProxy: true, AtLogin: true, Language: "fa", Proxy: app.Proxy}); v != want {
		t.Errorf("got %+v, want %+v", v, want)
	}
}

func TestOnlyItsOwnPageChangesTheApp(t *testing.T) {
	link, system := `{"link": "`+*newLink(t)+`", "at_login": true}`, newSystem()
	app, _ := start(t, t.TempDir(), system)
	key, before := string(app.Key), app.View()
	send := func(method, key, body string, header ...string) (int, string) {
		req := testkit.Must(http.NewRequest(method, "http://"+app.Proxy+status.AppPath+"?lang=fa", strings.NewReader(body)))
		if req.SetBasicAuth("", key); len(header) > 0 {
			req.Header.Set(header[0], header[1])
			req.Host = req.Header.Get("Host")
		}
		resp := testkit.Must((&http.Transport{DisableKeepAlives: true}).RoundTrip(req))
		defer resp.Body.Close()
		return resp.StatusCode, strings.TrimSpace(string(testkit.Must(io.ReadAll(resp.Body))))
	}
	for _, r := range [][]string{
		{"PATCH", "", link}, {"PATCH", "wrong", link}, {"POST", key, link}, {"OPTIONS", key, link}, {"GET", key, link},
		{"PATCH", key, link, "Sec-Fetch-Site", "cross-site"}, {"PATCH", key, link, "Sec-Fetch-Site", "same-site"},
		{"PATCH", key, link, "Origin", "http://site.test"}, {"PATCH", key, link, "Origin", "null"}, {"PATCH", key, link, "Host", "rebound.test"},
		{"PATCH", key, `{"on": 1}`}, {"PATCH", key, `{"lnik": ""}`}, {"PATCH", key, `{"link": "", "at_login": true}`},
	} {
		if code, _ := send(r[0], r[1], r[2], r[3:]...); code < 400 || app.View() != before {
			t.Fatalf("%.30q: status %d, and the app is %+v", r, code, app.View())
		}
	}
	if _, why := send("PATCH", key, link[:200]+`"}`); why != texts.Match("fa").Text("link_damaged") {
		t.Errorf("half a link: %s", why)
	}
	if code, why := send("PATCH", key, link, "Origin", "http://"+app.Proxy); code != http.StatusOK || !app.View().On {
		t.Errorf("from its own page: status %d, %s", code, why)
	}
}

func TestASecondCopyFindsTheFirstAndCanEndIt(t *testing.T) {
	link, dir, system := newLink(t), t.TempDir(), newSystem()
	app, quit := start(t, dir, system)
	testkit.Check(t, app.Change(t.Context(), status.AppChange{Link: link}))
	if second, found, err := Open(t.Context(), dir, system); second != nil || found != app.Instance {
		t.Fatalf("found %v (%v), want %v", found, err, app.Instance)
	}
	go func() { <-app.Quitting(); quit() }()
	testkit.Check(t, Quit(t.Context(), dir, system))
	quit()
	system.expect(t, usersOwn)
}

func TestNoOtherProgramIsBlamedForAProxyThatCouldNotBeRecorded(t *testing.T) {
	link, dir, l := newLink(t), t.TempDir(), texts.Match("en")
	app, _ := start(t, dir, newSystem())
	record := filepath.Join(dir, formerFile)
	testkit.Check(t, os.Mkdir(record, 0o700))
	if app.Change(t.Context(), status.AppChange{Link: link}) == nil {
		t.Error("no error")
	}
	if s := app.View().Describe(l, app.Status()); s.Headline != l.Text("desktop_displaced") || s.Detail != l.Texts["desktop_unset_detail"] {
		t.Errorf("the app says %+v", s)
	}
	testkit.Check(t, os.Remove(record))
	if testkit.Check(t, app.Change(t.Context(), status.AppChange{On: new(true)})); app.View().Displaced || app.View().Error != "" {
		t.Errorf("once it can be recorded: %+v", app.View())
	}
}

func TestALinkThatIsGivenUpAfterItWasSavedIsReported(t *testing.T) {
	first, second := newLinks(t)
	app, _ := start(t, t.TempDir(), newSystem())
	for _, link := range []string{*first, "Your link: " + *second} {
		testkit.Check(t, app.Change(t.Context(), status.AppChange{On: new(false)}))
		if testkit.Check(t, app.Change(t.Context(), status.AppChange{Link: &link})); app.View().LinkRefused {
			t.Error("a link that nobody has judged is called refused")
		}
	}
	testkit.Check(t, app.tunnel.current.Load().Client.SetInvite(*first)) // as a refusal does
	if app.review(); !app.View().LinkRefused {
		t.Error("the app does not say that it went back")
	}
}
