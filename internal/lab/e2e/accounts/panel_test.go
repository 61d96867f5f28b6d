//go:build unix

package accounts

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/fleet/service/api"
	"larchway.example/larchway/internal/fleet/service/watch"
	"larchway.example/larchway/internal/lab/shop"
)

// get reads an answer of the first instance.
func get[T any](r *rig, path string) (answer T) {
	r.Helper()
	request := testkit.Must(http.NewRequestWithContext(r.ctx, http.MethodGet, r.URLs[0]+path, nil))
	request.Header.Set("Authorization", "Bearer "+r.Token)
	response := testkit.Must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		r.Fatal(path, response.Status)
	}
	testkit.Check(r, json.NewDecoder(response.Body).Decode(&answer))
	return answer
}

// A desk is an operator's browser. It reaches the service through a forwarder, as it would through ssh.
type desk struct {
	*tab
	url string
	// losing has the forwarder pass changes on, and answer that it has failed.
	losing atomic.Bool
	// survey, if set, is given in place of the service's.
	survey atomic.Pointer[watch.View]
}

func (r *rig) openDesk() *desk {
	d := &desk{tab: openTab(r.T)}
	service := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(r.URLs[0])))
	forwarder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if survey := d.survey.Load(); survey != nil && request.URL.Path == "/api/fleet" {
			_ = json.NewEncoder(w).Encode(survey)
		} else if d.losing.Load() && request.Method != http.MethodGet {
			service.ServeHTTP(httptest.NewRecorder(), request)
			w.WriteHeader(http.StatusBadGateway)
		} else {
			service.ServeHTTP(w, request)
		}
	}))
	r.Cleanup(forwarder.Close)
	d.url = forwarder.URL
	d.visit(d.url)
	return d
}

func (d *desk) logIn(token string) {
	d.t.Helper()
	d.fill("[name=token]", token)
	d.click("main button", 1)
}

func TestAnOperatorRunsAnAccountFromAPhone(t *testing.T) {
	testkit.Slow(t)
	chromiumProgram(t)
	h := newRig(t).withPages()
	d := h.openDesk()
	d.logIn(strings.ToLower(h.Token))
	d.shows("That token is wrong")
	d.fits("log-in")
	d.logIn(h.Token)
	d.shows("0 accounts")

	const name = "O'Neil (علی) +1"
	note := `<img src=x onerror="document.title='run'"></dd><script>alert(1)</script> ` + strings.Repeat("w", 200)
	d.click("[href='#add']", 1)
	d.fill("[name=username]", "<b>")
	d.click("main button", 1)
	d.shows(`"<b>": start with a letter`)
	for field, text := range map[string]string{"username": name, "days": "30", "gigabytes": "1.5", "devices": "1", "note": note} {
		d.fill("[name="+field+"]", text)
	}
	d.fits("add")
	d.click("main button", 2)
	d.shows("in 30 days", "0 B of 1.5 GB", note, "none known")
	read := func() api.User { return get[api.User](h.rig, "/api/user/"+url.PathEscape(name)) }
	sold := read()
	d.shows(sold.SubscriptionURL)
	d.await("document.querySelector('img').src === %s && document.querySelector('img').naturalWidth > 0", api.QRCode(sold.SubscriptionURL))
	hasGained := func(days, bytes uint64) {
		t.Helper()
		if now := read(); *now.Expire-*sold.Expire != days*24*3600 || *now.DataLimit-*sold.DataLimit != bytes {
			t.Fatalf("it has gained %d s and %d bytes", *now.Expire-*sold.Expire, *now.DataLimit-*sold.DataLimit)
		}
	}

	d.fill("[name=days]", "10")
	d.click("#extend button", 2)
	d.shows("Added 10 days.", "in 40 days")
	d.click("#extend button", 1)
	d.shows("Give the days or the data")
	hasGained(10, 0)

	d.losing.Store(true)
	d.fill("[name=days]", "10")
	d.fill("[name=gigabytes]", "2")
	d.click("#extend button", 1)
	d.shows("may have been made")
	hasGained(20, 2e9)
	d.losing.Store(false)
	page := d.evaluate("location.href").(string)
	d.visit(page)
	d.shows("may have been made")
	d.click("#extend button", 1)
	d.shows("Added 10 days and 2 GB.")
	hasGained(20, 2e9)

	phone := h.connect(sold.Links[0]).works()
	d.click("#suspend", 2)
	d.shows("suspended")
	phone.refusedAs("suspended")
	d.visit(page)
	d.await("document.querySelector('#connection').innerText.includes('suspended')")
	d.shows(h.contact(url.PathEscape(name)).Client, sold.SubscriptionURL)
	d.fits("account")
	d.click("#resume", 2)
	d.await("document.querySelector('h1').innerText.endsWith('active')")

	d.click("[href='#accounts']", 1)
	d.shows("2 accounts") // the rig has made one for the phone
	d.fits("accounts")
	d.fill("[type=search]", "ONERROR")
	d.shows("1 account.", name, "<img src=x")
	d.click(".rows a", 1)
	d.shows("in 50 days")

	h.operate("accounts admin revoke --name bot")
	d.click("[href='#accounts']", 1)
	d.shows("Log in")
	d.await("sessionStorage.length + localStorage.length + document.cookie.length === 0 && document.title === 'Larchway'")
}

func TestThePanelSaysHowFarAChangeGoes(t *testing.T) {
	testkit.Slow(t)
	chromiumProgram(t)
	r := newRig(t)
	r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 1_000_000_000, "data_limit_reset_strategy": "month"})
	d := r.openDesk()
	d.logIn(r.Token)
	d.click(".rows a", 1)
	d.shows("GB to add to every month")
	d.fill("[name=gigabytes]", "2")
	d.click("#extend button", 1)
	d.shows("Added 2 GB to every month.", "of 3 GB this month")

	d.losing.Store(true)
	d.click("#suspend", 1)
	d.shows("may have been made. Press Suspend again")
	d.losing.Store(false)
	d.click("#suspend", 1)
	d.await("document.querySelector('h1').innerText.endsWith('suspended')")
}

func TestThePanelShowsTheFleetEvenWithNoExit(t *testing.T) {
	testkit.Slow(t)
	chromiumProgram(t)
	r := newRig(t)
	key := r.newKey("shop", "1d")
	r.operate("node add --role relay --name later --pool apart --addr 127.0.0.1:1 --out", filepath.Join(t.TempDir(), "later.toml"))
	r.serve(key)
	r.connect(r.ok("POST /api/user", shop.Fields{"username": "ada"}).Links[0]).works()
	d := r.openDesk()
	d.logIn(r.Token)
	d.click("[href='#fleet']", 1)
	d.shows("3 of 3 exits answered", "1 of 2 relays", "1 session,", "Peak 1", "Not ok: later", r.bed.Exits[0].Name, "None is known to be")
	d.await("[...document.querySelectorAll('.plots path')].filter((p) => p.getAttribute('d').match(/^[ML\\d. h]+$/)).length === 3")

	// A relay needs many accounts on a network for a verdict, so this one is made up.
	view := get[watch.View](r, "/api/fleet")
	network := advice.NetworkOf(netip.MustParseAddr("198.51.100.7"))
	view.Relays[0].Where = operator.Where{WorksOn: 7, BlockedOn: 3, Troubles: []operator.Trouble{{Network: network, QUIC: "blocked", TLS: "freezes"}}}
	view.Notes = []string{"<i>a node's own words</i>"}
	d.survey.Store(&view)
	d.shows(network.String()+": quic blocked, tls freezes", "and at least 2 more", view.Notes[0])
	d.fits("fleet")
	d.survey.Store(nil)

	for _, exit := range r.bed.Exits {
		exit.Kill()
	}
	d.click("#log-out", 1)
	d.logIn(r.Token)
	d.shows("0 of 3 exits answered", r.bed.Exits[0].Name+" does not answer")
	d.click("[href='#accounts']", 1)
	d.shows("cannot confirm anything")
}

func TestAnotherSiteCannotUseThePanelsLogIn(t *testing.T) {
	testkit.Slow(t)
	chromiumProgram(t)
	r := newRig(t)
	r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	d := r.openDesk()
	d.logIn(r.Token)
	d.shows("ada")
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><form method=post enctype=text/plain action="%s/api/user"><button name='{"username": "eve", "note": "' value='"}'>Win</button></form>`, d.url)
	}))
	defer other.Close()
	d.visit(other.URL)
	d.click("button", 1)
	d.shows("Could not validate credentials")
	r.expect(404, "GET /api/user/eve", nil)
	d.visit(d.url)
	d.shows("1 account.")
}

type findings struct {
	Users   []api.User
	Total   int
	Partial bool
}

// finds checks the first names that a search gives once the index is whole.
func (r *rig) finds(text string, total int, first ...string) {
	r.Helper()
	var found findings
	r.await("the index", func() bool {
		found = get[findings](r, "/api/users/find?search="+url.QueryEscape(text))
		return !found.Partial
	})
	var names []string
	for _, u := range found.Users {
		names = append(names, u.Username)
	}
	if found.Total != total || len(names) != min(total, 30) || !slices.Equal(names[:len(first)], first) {
		r.Fatalf("%q finds %d: %q", text, found.Total, names)
	}
}

func (r *rig) checkSearches() {
	r.ok("POST /api/user", shop.Fields{"username": "user", "note": "Иван, 100% paid"})
	r.operate("user bulk --count 2000 --out", filepath.Join(r.TempDir(), "links.csv"))
	r.ok("GET /api/admin", nil) // which fetches what commands have changed
	r.finds("", 2001, "user2000", "user1999")
	r.finds(" USER ", 2001, "user", "user2000")
	r.finds("er199", 11, "user1999")
	r.finds("иван", 1, "user")
	r.finds("%", 1, "user")
	r.finds("_", 0)
	r.finds("\x00\xff'", 0)
	r.ok("PUT /api/user/user", shop.Fields{"note": "Olga"})
	r.ok("DELETE /api/user/user1999", nil)
	r.finds("иван", 0)
	r.finds("olg", 1, "user")
	r.finds("er199", 10, "user1998")
}

func TestASearchFollowsEveryChange(t *testing.T) {
	r := newRig(t)
	key := r.newKey("shop", "1d")
	r.serve(key)
	r.checkSearches()

	// The new file takes in the same entries in other places.
	testkit.Check(t, os.Remove(filepath.Join(filepath.Dir(key), "accounts.db")))
	r.ok("POST /api/user", shop.Fields{"username": "bob", "note": "Olga's son"})
	r.finds("olga", 2, "bob", "user")
	r.finds("", 2001, "bob")
}

func TestASearchFindsWhatAnotherKeyboardHasTyped(t *testing.T) {
	r := newRig(t)
	r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "کیان", "note": "۰۹۱۲۳۴۵ مهدی\u200cپور +44 7700 ΟΔΟΣ Пётр Jose\u0301 微信ＡＢ１"})
	r.ok("POST /api/user", shop.Fields{"username": "other"})
	for _, typed := range []string{"كيان", "0912345", "٠٩١٢", "مهدیپور", "\u202a+44 7700\u202c", "οδος", "петр", "josé", "微信ab1"} {
		r.finds(typed, 1, "کیان")
		if listed := get[findings](r, "/api/users?search="+url.QueryEscape(typed)); listed.Total != 1 {
			t.Errorf("the list has %d for %q", listed.Total, typed)
		}
	}
	r.finds("0913", 0)
}

func TestASearchFollowsAnotherInstance(t *testing.T) {
	testkit.Slow(t)
	postgresPrograms(t)
	r := newRig(t)
	database, key := r.newServer(), r.newKey("shop", "1d")
	database.wipe()
	database.start()
	for range 2 {
		r.serve(key, "--database", urlOf(database)+"&synchronous_commit=local") // it has no standby
	}
	r.await("the first instance", func() bool { return r.isHealthy(r.URLs[0]) })
	r.checkSearches()
}

func (r *rig) isHealthy(service string) bool {
	response, err := (&http.Client{Timeout: time.Second}).Get(service + "/health")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestOneTargetExportsTheFleetAndNoAddress(t *testing.T) {
	r := newRig(t)
	target := r.bed.OriginHost.Endpoint(9750)
	r.serve(r.newKey("shop", "1d"), "--metrics", target.String())
	r.ok("GET /api/admin", nil)
	var page string
	r.await("four nodes to be up", func() bool {
		response := testkit.Must(http.Get("http://" + target.String() + "/metrics"))
		defer response.Body.Close()
		page = string(testkit.Must(io.ReadAll(response.Body)))
		return len(regexp.MustCompile(`larchway_fleet_node_up\{node="[er]\d".* 1\n`).FindAllString(page, -1)) == 4
	})
	if !strings.Contains(page, "larchway_accounts_serving 1") || !strings.Contains(page, "key_expiry") || regexp.MustCompile(`\d+\.\d+\.\d+\.\d+`).MatchString(page) {
		t.Error(page)
	}
}
