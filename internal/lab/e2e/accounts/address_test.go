//go:build unix

package accounts

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/shop"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// A host is where a rig's pages are served. Clients reach it through the middlebox, and browsers directly.
type host struct {
	*rig
	public, direct string
	addr           netip.AddrPort
}

// withPages starts the service on a delegated key, with a cover site of one page.
func (r *rig) withPages() host {
	site, folder := testkit.Must(r.bed.AddSite()), r.TempDir()
	testkit.Check(r, os.WriteFile(filepath.Join(folder, "index.html"), []byte("A blog"), 0o600))
	h := host{r, fmt.Sprintf("https://%v/", site.Public), fmt.Sprintf("https://%v/", site.Listen), site.Public}
	// With --offline the command makes no call of its own, which the middlebox would count against the first client.
	r.operate("pages set --offline --url", h.public, "--support", "@helpdesk", "--renew", "https://shop.example/renew?a=1&b=2",
		"--download", "<b>Android</b>=https://files.example/larchway.apk")
	r.serve(r.newKey("shop", "1d"), "--pages-listen", site.Listen.String(), "--pages-site-dir", folder)
	r.ok("GET /api/system", nil)
	return h
}

type visit struct {
	status int
	header http.Header
	body   string
}

func (h host) visit(address, language string) visit {
	browser := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	request := testkit.Must(http.NewRequestWithContext(h.ctx, http.MethodGet, strings.Replace(address, h.public, h.direct, 1), nil))
	request.Header.Set("Accept-Language", language)
	response := testkit.Must(browser.RoundTrip(request))
	defer response.Body.Close()
	response.Header.Del("Date")
	return visit{response.StatusCode, response.Header, string(testkit.Must(io.ReadAll(response.Body)))}
}

func (h host) shows(address string, wanted ...string) visit {
	h.Helper()
	v := h.visit(address, "en")
	for _, want := range wanted {
		if !strings.Contains(v.body, want) {
			h.Errorf("the page lacks %q:\n%s", want, v.body)
		}
	}
	return v
}

func (h host) lacks(address string) {
	h.Helper()
	if got, want := h.visit(address, "en"), h.visit(h.public+"no-such-page", "en"); !reflect.DeepEqual(got, want) || want.status != http.StatusNotFound {
		h.Errorf("%s gets %+v, and a missing page %+v", address, got, want)
	}
}

var linkOnPage = regexp.MustCompile(`larchway://\w+`)

func TestAnAddressIsAPageAndAnInvite(t *testing.T) {
	h := newRig(t).withPages()
	ada := h.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 5e9, "expire": time.Now().Add(72*time.Hour + time.Minute).Unix()})
	address := ada.SubscriptionURL
	if len(address) > fleet.MaxAddress || !strings.HasPrefix(address, h.public) {
		t.Fatalf("the address is %s", address)
	}
	page := h.shows(address, ada.Links[0], "is active", "5 GB of 5 GB", "Days left: 3<", "data:image/png;base64,",
		`href="https://t.me/helpdesk"`, `href="https://shop.example/renew?a=1&amp;b=2"`, "&lt;b&gt;Android")
	for name, want := range map[string]string{"Cache-Control": "no-store", "Referrer-Policy": "no-referrer", "X-Robots-Tag": "noindex"} {
		if !strings.Contains(page.header.Get(name), want) {
			t.Errorf("%s is %q", name, page.header.Get(name))
		}
	}
	for _, l := range texts.Languages() {
		for _, v := range []visit{h.visit(address, l.Tag+"-XX,de"), h.visit(address+"?lang="+l.Tag, "de")} {
			if !strings.Contains(v.body, l.Text("account_active")) || strings.Contains(v.body, `dir="rtl"`) != l.RTL || strings.Contains(v.body, "account_") {
				t.Errorf("in %s:\n%s", l.Tag, v.body)
			}
		}
	}
	h.connect("Your account: " + address + ".").works()
}

func TestAnAddressIsASecretThatCanBeReplaced(t *testing.T) {
	h := newRig(t).withPages()
	old := h.ok("POST /api/user", shop.Fields{"username": "ada"})
	phone := h.connect(old.SubscriptionURL).works()
	fresh := h.ok("POST /api/user/ada/revoke_sub", nil).SubscriptionURL
	h.shows(fresh, "is active")

	was, invite := testkit.Must(fleet.ParsePasted(old.SubscriptionURL)).Address, testkit.Must(fleet.ParseInvite(old.Links[0]))
	stranger := fleet.TicketOf([32]byte{}, invite.Account)
	for _, wrong := range []string{
		was.String(), was.Folder(), was.Folder() + was.Ticket.ReplyPath(), invite.Mirrors[0].URL + invite.MirrorKey.Path(),
		fresh[:len(fresh)-1], fresh + "/x", h.public + stranger.String(), h.public + "api/users", h.public + "health",
	} {
		h.lacks(wrong)
	}

	phone.refusedAs(string(report.SessionRefused))
	if out, err := phone.Host.Output(h.ctx, phone.Binary, "relink", was.String(), "--state", phone.StateDir); err == nil {
		t.Errorf("the old address was taken: %s", out)
	}
	testkit.Must(phone.Host.Output(h.ctx, phone.Binary, "relink", fresh, "--state", phone.StateDir))
	phone.works()
	if most := h.bed.Box.Stats().MostDials; most > 6 {
		t.Errorf("%d flows in a minute", most)
	}
	logs := testkit.Must(filepath.Glob(filepath.Join(h.bed.Dir, "*.log")))
	for _, name := range logs {
		text := string(testkit.Must(os.ReadFile(name)))
		if strings.Contains(text, path.Base(fresh)[:12]) {
			t.Errorf("%s has the address", name)
		}
	}
	if len(logs) == 0 {
		t.Error("there were no logs to read")
	}
}

func TestThePageOfARefusedAccountGivesTheReasonAndNoRelay(t *testing.T) {
	h := newRig(t).withPages()
	sell := func(name string, fields shop.Fields) shop.Reply {
		fields["username"] = name
		return h.ok("POST /api/user", fields)
	}
	ended := map[string]shop.Reply{"has expired": sell("a", shop.Fields{}), "is suspended": sell("b", shop.Fields{}), "has been closed": sell("c", shop.Fields{})}
	h.ok("PUT /api/user/a", shop.Fields{"expire": time.Now().Unix() - 1})
	h.ok("PUT /api/user/b", shop.Fields{"status": "disabled"})
	h.ok("DELETE /api/user/c", nil)
	for reason, account := range ended {
		page := h.shows(account.SubscriptionURL, reason).body
		if linkOnPage.MatchString(page) {
			t.Errorf("an account that %s is given a link", reason)
		}
		if offered := strings.Contains(page, "shop.example/renew"); offered == (reason == "has been closed") {
			t.Errorf("an account that %s is offered a renewal: %v", reason, offered)
		}
		invite := testkit.Must(fleet.ParseInvite(account.Links[0]))
		if _, list, _, err := invite.MirrorKey.Open([]byte(h.visit(invite.Mirrors[0].URL+invite.MirrorKey.Path(), "").body)); err != nil || len(list) > 0 {
			t.Errorf("an account that %s is given %d bytes of relays, %v", reason, len(list), err)
		}
		out, err := h.bed.OriginHost.Output(h.ctx, bedtest.Binary(t), "client", strings.Replace(account.SubscriptionURL, h.public, h.direct, 1),
			"--state", t.TempDir(), "--listen", "127.0.0.1:0")
		if !strings.Contains(fmt.Sprint(string(out), err), reason) {
			t.Errorf("its client says %s, %v", out, err)
		}
	}

	address := sell("d", shop.Fields{"data_limit": 1e6}).SubscriptionURL
	phone := h.connect(address)
	h.await("the page to say that the quota is spent", func() bool {
		_ = phone.fetch() // it fails in the end
		return strings.Contains(h.visit(address, "en").body, "used all of your data")
	})
}

func TestADelegatedKeyServesTheAccountsThatCommandsIssue(t *testing.T) {
	r := newRig(t)
	r.operate("user add --name earlier")
	h := r.withPages()
	r.operate("user add --name later --expires 1d")
	r.operate("user set --name later --expires 30d")
	for _, name := range []string{"earlier", "later"} {
		address := r.operate("pages address --name", name)
		if given := r.ok("GET /api/user/"+name, nil).SubscriptionURL; given != address {
			t.Errorf("the command gives %s, and the API %s", address, given)
		}
		h.connect(address).works()
	}
}

func TestAClientRestartsOnItsAddressWhileThatIsBlocked(t *testing.T) {
	h := newRig(t).withPages()
	phone := h.connect(h.ok("POST /api/user", shop.Fields{"username": "ada"}).SubscriptionURL).works()
	testkit.Must(h.bed.Box.Fault("burn relay=" + h.addr.String()))
	phone.Kill()
	testkit.Check(t, phone.Start())
	phone.works()
}

func TestUsersAreBackSoonAfterTheOnlyRelayIsReplaced(t *testing.T) {
	testkit.Long(t)
	h := newRig(t).withPages()
	ada := h.ok("POST /api/user", shop.Fields{"username": "ada"})
	phones := []device{h.connect(ada.SubscriptionURL).works(), h.connect(h.operate("user add --name bob")).works()}
	testkit.Must(h.bed.Box.Fault("burn relay=" + h.bed.Relays[0].Addr.String()))
	for _, phone := range phones {
		go phone.fetch() //nolint:errcheck // its user goes on trying
	}
	time.Sleep(20 * time.Second) // so that the first fetches from the mirror bring nothing new
	testkit.Must(h.bed.AddRelay(h.ctx))
	replaced := time.Now()
	for _, phone := range append(phones, h.connect(ada.Links[0])) {
		phone.works()
		t.Logf("back after %v", time.Since(replaced))
	}
	if most := h.bed.Box.Stats().MostDials; most > 6 || time.Since(replaced) > 2*time.Minute {
		t.Errorf("it took %v, and %d flows in a minute", time.Since(replaced), most)
	}
}

func TestWithNoHostForPagesTheAddressIsAtTheAPI(t *testing.T) {
	r := newRig(t)
	r.serve(r.bed.Net)
	ada := r.ok("POST /api/user", shop.Fields{"username": "ada"})
	if !strings.HasPrefix(ada.SubscriptionURL, r.URLs[0]+"/sub/") {
		t.Fatalf("the address is %s", ada.SubscriptionURL)
	}
	host{rig: r}.shows(ada.SubscriptionURL, ada.Links[0], "not limited", "no end date")
}
