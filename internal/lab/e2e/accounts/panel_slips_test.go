//go:build unix

package accounts

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/service/api"
	"larchway.example/larchway/internal/lab/shop"
)

const adasExpiry = 4_000_000_000

// deskWithAda returns a browser that shows the list of one account.
func deskWithAda(t *testing.T) (*rig, *desk) {
	testkit.Slow(t)
	chromiumProgram(t)
	r := newRig(t)
	r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "ada", "expire": adasExpiry})
	d := r.openDesk()
	d.logIn(r.Token)
	d.shows("1 account.")
	return r, d
}

func (r *rig) expectAda(status string, days uint64) {
	r.Helper()
	if ada := get[api.User](r, "/api/user/ada"); ada.Status != status || *ada.Expire != adasExpiry+days*24*3600 {
		r.Errorf("ada is %s, and has gained %d s", ada.Status, *ada.Expire-adasExpiry)
	}
}

func TestThePanelTakesWhatIsTypedAsMeantOrRefusesIt(t *testing.T) {
	r, d := deskWithAda(t)
	add := func(name, field, text string) {
		d.visit(d.url + "/panel/#add")
		d.fill("[name=username]", name)
		d.fill("[name="+field+"]", text)
		d.click("main button", 1)
	}
	for i, c := range []struct{ field, text, want string }{
		{"days", "۳۰", "in 30 days"}, {"gigabytes", "۵۰", "of 50 GB"}, {"gigabytes", "1,5", "of 1.5 GB"}, {"gigabytes", "٢٫٥", "of 2.5 GB"},
		{"gigabytes", "500MB", "of 500 MB"}, {"gigabytes", "1 tb", "of 1 TB"}, {"devices", "３", "at most 3"},
	} {
		add(fmt.Sprint("sold", i), c.field, c.text)
		d.shows(c.want)
	}
	for _, c := range []struct{ field, text, want string }{
		{"days", "0", "Days: give"}, {"days", "1.5", "Days: give"}, {"days", "month", "Days: give"}, {"days", " ", "Days: give"}, {"days", "36500", "Days: give"},
		{"gigabytes", "0", "Data: give"}, {"gigabytes", "1,500", "that comma"}, {"gigabytes", "5 ГБ", "Data: give"}, {"gigabytes", "-1", "Data: give"},
		{"devices", "33", fmt.Sprint("from 1 to ", fleet.MaxDevices)},
		{"username", strings.Repeat("n", 71), "at most 64"}, {"note", strings.Repeat("n", 519), "500 characters"},
	} {
		add("refused", c.field, c.text)
		d.shows(c.want)
	}
	if total := r.ok("GET /api/users", nil).Total; total != 8 {
		t.Errorf("there are %d accounts", total)
	}

	d.visit(d.url + "/panel/#account/ada")
	d.fill("[name=gigabytes]", "1")
	d.click("#extend button", 1)
	d.shows("data is not limited")
	d.visit(d.url + "/panel/#account/ada")
	d.fill("[name=days]", "30")
	x, y := d.centreOf("[name=days]")
	d.evaluate(`addEventListener("wheel", () => setTimeout(() => { window.turned = true }), {passive: false})`)
	d.call("Input.dispatchMouseEvent", object{"type": "mouseWheel", "x": x, "y": y, "deltaX": 0, "deltaY": 100})
	d.await("window.turned === true")
	d.evaluate("document.querySelector('#extend').requestSubmit()") // the page may still be scrolling
	d.shows("Added 30 days.")
	r.expectAda("active", 30)
}

func (b *tab) centreOf(selector string) (x, y float64) {
	at := b.evaluate("document.querySelector(%s).getBoundingClientRect().toJSON()", selector).(object)
	return at["x"].(float64) + at["width"].(float64)/2, at["y"].(float64) + at["height"].(float64)/2
}

func TestASecondClickDoesNothingInThePanel(t *testing.T) {
	r, d := deskWithAda(t)
	d.click(".rows a", 1)
	d.await("document.querySelector('#suspend').offsetWidth > 0")
	x, y := d.centreOf("#suspend")
	for _, kind := range []string{"mousePressed", "mouseReleased"} { // as if the row had been there
		d.call("Input.dispatchMouseEvent", object{"type": kind, "button": "left", "clickCount": 2, "x": x, "y": y})
	}
	d.fill("[name=days]", "10")
	d.click("#extend button", 1)
	d.shows("Added 10 days.")
	d.click("#extend button", 1)
	d.shows("Give the days", "Added 10 days.")
	d.await("!document.querySelector('#extend output.bad')")
	r.expectAda("active", 10)
}

func TestThePanelSaysWhatALogOutLeavesOpen(t *testing.T) {
	r, d := deskWithAda(t)
	extend := func() {
		d.fill("[name=days]", "10")
		d.click("#extend button", 1)
	}
	d.click(".rows a", 1)
	d.losing.Store(true)
	extend()
	d.shows("may have been made")
	d.losing.Store(false)
	d.click("#log-out", 2)
	d.shows("an extension of ada", "press Log out again")
	d.click("#log-out", 1)
	d.shows("Log in", "an extension of ada")

	d.logIn(r.operate("accounts admin add --name leaver"))
	d.shows("Days to add")
	r.operate("accounts admin revoke --name leaver")
	extend()
	d.shows("Log in", "has been revoked", "Nothing was added or extended")
	r.expectAda("active", 10)
}

func TestThePanelShowsNothingOldAsPresent(t *testing.T) {
	r, d := deskWithAda(t)
	phone := r.connect(r.ok("GET /api/user/ada", nil).Links[0]).works()
	d.click("[href='#fleet']", 1)
	d.await("document.querySelector('figcaption span').innerText === '1'")
	d.visit(d.url + "/panel/#account/ada")
	d.shows(", heard ")
	r.operate("user suspend --name ada")
	phone.refusedAs("suspended")
	d.await("document.querySelector('h1').innerText.endsWith('suspended') && document.querySelector('#connection').innerText.includes('no device')")

	for _, exit := range r.bed.Exits {
		exit.Kill()
	}
	d.shows("may be out of date")
	d.click("[href='#fleet']", 1)
	d.shows("0 of 3 exits answered")
	d.await("[...document.querySelectorAll('figcaption span')].map((s) => s.innerText).join() === 'unknown,unknown,unknown'")
}

func TestAPageSaysWhatItCannotKnow(t *testing.T) {
	testkit.Slow(t)
	h := newRig(t).withPages()
	ada := h.ok("POST /api/user", shop.Fields{"username": "ada", "data_limit": 5e9, "expire": time.Now().Add(time.Hour).Unix()}).SubscriptionURL
	h.shows(ada, "Hours left: 1<")
	h.bed.Exits[0].Kill()
	h.await("a bound to be shown as one", func() bool { return strings.Contains(h.visit(ada, "en").body, "5 GB of 5 GB (or less)") })

	h.bed.Exits[1].Kill()
	h.bed.Exits[2].Kill()
	h.operate("user add --name bob --offline")
	bob := h.operate("pages address --name bob")
	if status := h.visit(bob, "en").status; status != 503 {
		t.Errorf("an address that the service cannot have heard of gets %d", status)
	}
	h.await("the page to say that it cannot be shown", func() bool {
		page := h.visit(ada, "en")
		if strings.Contains(page.body, "is active") {
			t.Fatal("an account whose use is unknown is called active")
		}
		return page.status == 503
	})
}
