package platforms

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/desktop"
	"larchway.example/larchway/internal/front/status"
)

const (
	windowsKey  = `Software\Microsoft\Windows\CurrentVersion\`
	browserFlag = "--be-the-browser"
	fetchFlag   = "--fetch"
	failed      = "not at all"
)

var visitFile = filepath.Join(os.TempDir(), "visit")

// TestMain also plays two of the user's programs: a browser that notes the address
// that it is given, and one that fetches an address.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) == 3 && os.Args[1] == browserFlag:
		_ = os.WriteFile(visitFile, []byte(os.Args[2]+"\n"), 0o600) // or else the test waits in vain
	case len(os.Args) == 3 && os.Args[1] == fetchFlag:
		if way, err := fetch(os.Args[2]); err != nil {
			fmt.Print(failed, ": ", err)
		} else {
			fmt.Print(way)
		}
	default:
		m.Run()
	}
}

func TestAUsersWholeDay(t *testing.T) {
	if os.Getenv(setupVariable) == "" {
		t.Skip("it changes the system's proxy, so only .ci/windows runs it")
	}
	u := user{T: t, folder: filepath.Join(os.Getenv("LOCALAPPDATA"), "Programs", "Larchway")}
	u.becomeTheBrowser()
	// A server that is entered but turned off must come back too.
	before := desktop.Proxy{Flags: 1, Server: "127.0.0.1:3128", Bypass: "intranet.test"}
	testkit.Check(t, desktop.Windows{}.SetProxy("", before))
	expectRestored := func(after string) {
		t.Helper()
		t.Log("after", after)
		if got := testkit.Must(desktop.Windows{}.Proxies())[""]; got != before || hasValue("RunOnce", "Larchway") {
			t.Fatalf("the proxy is %+v, want %+v and no start at the next login", got, before)
		}
	}
	expectTaken := func(after string) {
		t.Helper()
		t.Log("after", after)
		if got := testkit.Must(desktop.Windows{}.Proxies())[""]; got.Server != u.page.Host || !hasValue("RunOnce", "Larchway") {
			t.Fatalf("the proxy is %+v, want %s and a start at the next login", got, u.page.Host)
		}
	}

	u.run(os.Getenv(setupVariable), "/S")
	if !callsStayInside() {
		t.Error("the installer has set no policy")
	}
	app := u.open()
	expectRestored("a start with no link")
	u.expectSite(direct)
	u.change(status.AppChange{Link: new("Your link: " + os.Getenv(linkVariable)), AtLogin: new(true)})
	expectTaken("a link")
	u.expectSite(tunnelled)
	if !hasValue("Run", "Larchway") {
		t.Error("it would not start at login")
	}

	first := *u.page
	if testkit.Check(t, u.open().Wait()); *u.page != first {
		t.Errorf("a second start opened %v, want %v", u.page, first)
	}
	u.change(status.AppChange{SystemProxy: new(false)})
	expectRestored("the proxy's box was cleared")
	u.change(status.AppChange{SystemProxy: new(true)})

	u.crash(app)
	u.expectSite(failed)
	app = u.open()
	expectTaken("a crash and a start")
	u.expectSite(tunnelled)
	u.tellTray(wmCommand, quitItem)
	testkit.Check(t, app.Wait())
	expectRestored("Quit in the tray")
	u.expectSite(direct)

	app = u.open()
	u.tellTray(wmEndSession, 0)
	expectTaken("a shutdown that was cancelled")
	u.change(status.AppChange{})
	u.tellTray(wmEndSession, 1)
	u.crash(app)
	expectRestored("signing out")

	app = u.open()
	u.run(os.Getenv(setupVariable), "/S")
	testkit.Check(t, app.Wait())
	expectRestored("an upgrade")

	u.crash(u.open())
	expectTaken("another crash")
	u.run(filepath.Join(u.folder, "Uninstall.exe"), "/S") // which goes on as a copy of itself
	u.await("the program's folder is gone", func() bool {
		_, err := os.Stat(u.folder)
		return errors.Is(err, fs.ErrNotExist)
	})
	expectRestored("uninstalling")
	if callsStayInside() {
		t.Error("the policy is still set")
	}
	if hasValue("Run", "Larchway") || hasValue(`Uninstall\Larchway`, "DisplayName") {
		t.Error("the registry still names the app")
	}
}

type user struct {
	*testing.T
	folder string
	page   *url.URL // as last opened
}

func (u *user) await(what string, done func() bool) {
	u.Helper()
	testkit.Eventually(u, what, func() bool { time.Sleep(50 * time.Millisecond); return done() })
}

func (u *user) becomeTheBrowser() {
	_ = exec.Command("reg", "delete", `HKCR\http\shell`, "/f").Run() // there may be none
	key, _, err := registry.CreateKey(registry.CLASSES_ROOT, `http\shell\open\command`, registry.SET_VALUE)
	testkit.Check(u, err)
	defer key.Close()
	testkit.Check(u, key.SetStringValue("", `"`+testkit.Must(os.Executable())+`" `+browserFlag+` "%1"`))
}

func (u *user) run(program string, args ...string) {
	u.Helper()
	testkit.Check(u, exec.Command(program, args...).Run())
}

// open starts the app, and waits until it has opened its page.
func (u *user) open() *exec.Cmd {
	u.Helper()
	testkit.Check(u, os.WriteFile(visitFile, nil, 0o600))
	app := exec.Command(filepath.Join(u.folder, "Larchway.exe"))
	testkit.Check(u, app.Start())
	u.await("the browser is opened", func() bool {
		visit, _ := os.ReadFile(visitFile)
		address, whole := bytes.CutSuffix(visit, []byte("\n"))
		u.page, _ = url.Parse(string(address))
		return whole
	})
	return app
}

func (u *user) crash(app *exec.Cmd) {
	_ = app.Process.Kill()
	_ = app.Wait()
}

// change does what the page's controls do.
func (u *user) change(c status.AppChange) {
	u.Helper()
	req := testkit.Must(http.NewRequest(http.MethodPatch, "http://"+u.page.Host+status.AppPath, bytes.NewReader(testkit.Must(json.Marshal(c)))))
	req.SetBasicAuth("", u.page.Fragment)
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	testkit.Check(u, err)
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
		u.Fatalf("%s: %s", resp.Status, body)
	}
}

// expectSite fetches in a new process, since Wine's WinINet reads the setting only when it is loaded.
func (u *user) expectSite(want string) {
	u.Helper()
	way, err := exec.Command(testkit.Must(os.Executable()), fetchFlag, os.Getenv(siteVariable)).Output()
	if !bytes.HasPrefix(way, []byte(want)) {
		u.Fatalf("the site was reached %s (%v), want %s", way, err, want)
	}
}

func callsStayInside() bool {
	said, _ := exec.Command("reg", "query", `HKCU\Software\Policies\Microsoft\Edge`, "/v", "WebRtcLocalhostIpHandling").Output()
	return bytes.Contains(said, []byte("disable_non_proxied_udp"))
}

func hasValue(path, name string) bool {
	key, err := registry.OpenKey(registry.CURRENT_USER, windowsKey+path, registry.QUERY_VALUE)
	if err == nil {
		defer key.Close()
		_, _, err = key.GetValue(name, nil)
	}
	return err == nil
}

const (
	wmEndSession = 0x16
	wmCommand    = 0x111
	quitItem     = 5 // the tray's menu counts from 1, with its separator
)

// tellTray sends the tray's window a message, as Windows would. A click is repeated until
// the window is gone, since the menu is filled a moment after the window is made.
func (u *user) tellTray(message, value uintptr) {
	u.Helper()
	var window uintptr
	found := func() bool {
		window, _ = call("user32.dll", "FindWindowW", uintptr(unsafe.Pointer(windows.StringToUTF16Ptr("SystrayClass"))), 0)
		return window != 0
	}
	u.await("the tray has a window", found)
	u.await("the tray obeys", func() bool {
		_, _ = call("user32.dll", "SendMessageW", window, message, value, 0)
		return message != wmCommand || !found()
	})
}

// call treats a result of zero as a failure.
//
//go:uintptrescapes
func call(dll, function string, args ...uintptr) (uintptr, error) {
	result, _, err := windows.NewLazySystemDLL(dll).NewProc(function).Call(args...)
	if result != 0 {
		return result, nil
	}
	return 0, fmt.Errorf("%s: %w", function, err)
}

// fetch gets the site through WinINet with the system's settings, and returns the way that it came.
func fetch(address string) (way string, err error) {
	const preconfigured, receiveTimeout, reloadAndCacheNothing = 0, 6, 0x84000000
	internet, err := call("wininet.dll", "InternetOpenW", 0, preconfigured, 0, 0, 0)
	if err != nil {
		return "", err
	}
	defer call("wininet.dll", "InternetCloseHandle", internet) //nolint:errcheck // the outcome is known by then
	// A client that has just restarted may have to wait for its turn to dial.
	if _, err := call("wininet.dll", "InternetSetOptionW", internet, receiveTimeout, uintptr(unsafe.Pointer(new(uint32(150_000)))), 4); err != nil {
		return "", err
	}
	file, err := call("wininet.dll", "InternetOpenUrlW", internet, uintptr(unsafe.Pointer(windows.StringToUTF16Ptr(address))), 0, 0, reloadAndCacheNothing, 0)
	var body []byte
	for part, n := make([]byte, 1<<16), uint32(1); err == nil && n > 0; body = append(body, part[:n]...) {
		_, err = call("wininet.dll", "InternetReadFile", file, uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&n)))
	}
	rest, whole := bytes.CutPrefix(body, siteContent())
	if !whole {
		return "", errors.Join(err, fmt.Errorf("%d wrong bytes: %.200q", len(body), body))
	}
	return string(rest), err
}
