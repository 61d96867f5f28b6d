package api

import (
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/usage"
)

const day = 86400

// A writer has a copy of the log, with one account.
type writer struct {
	*authority.Authority
	t  *testing.T
	id fleet.AccountID
}

func changeIn(body string) *change {
	var c change
	testkit.Must(0, json.Unmarshal([]byte(body), &c))
	return &c
}

// twoWriters hear of each other only when they meet.
func twoWriters(t *testing.T, sale string) (a, b writer) {
	dir, other := filepath.Join(t.TempDir(), "net"), t.TempDir()
	first := testkit.Must(authority.Init(dir))
	t.Cleanup(func() { first.Close() })
	testkit.Must(first.AddNode(authority.NodeSpec{Role: fleet.RoleExit, Name: "e", Addr: netip.MustParseAddrPort("192.0.2.1:7000")}, ""))
	testkit.Must(first.AddNode(authority.NodeSpec{Role: fleet.RoleRelay, Name: "r", Addr: netip.MustParseAddrPort("192.0.2.2:443")}, ""))
	c := changeIn(sale)
	c.Username = "ada"
	id := testkit.Must(c.enrol(&first.Registrar, nil)).ID
	testkit.Check(t, os.CopyFS(other, os.DirFS(dir)))
	second := testkit.Must(authority.Open(other))
	t.Cleanup(func() { second.Close() })
	return writer{first, t, id}, writer{second, t, id}
}

func (w writer) ada() authority.User { return testkit.Must(w.User(w.id)) }

func (w writer) shows() *User { return Describe(&w.Registrar, w.ada()) }

func (w writer) put(body string) { testkit.Check(w.t, changeIn(body).apply(&w.Registrar, w.ada())) }

// hears has the writer learn that so much was used, under the present hold or before it.
func (w writer) hears(total uint64, marked bool) {
	use := usage.Holding{Sum: usage.Sum{Total: total}, Marks: true}
	if marked {
		use.Marked = w.ada().Hold
	}
	testkit.Check(w.t, beginHold(&w.Registrar, w.id, use))
}

func (w writer) meet(other writer) {
	var entries []*entry.Entry
	for _, signed := range testkit.Must(other.Entries()) {
		entries = append(entries, testkit.Must(entry.Parse(signed)))
	}
	testkit.Must(w.DB().Add(entries))
}

func (w writer) expectDays(days float64) {
	w.t.Helper()
	u := w.shows()
	if left := time.Until(u.account.Expires).Hours() / 24; u.Status != active || u.HoldSeconds != nil || left < days-0.1 || left > days {
		w.t.Errorf("it is %s until %v, and should have %v days", u.Status, u.account.Expires, days)
	}
}

func (w writer) expectHold(seconds uint64) {
	w.t.Helper()
	if u := w.shows(); u.Status != onHold || *u.HoldSeconds != seconds {
		w.t.Errorf("it is %s with the hold %+v, and should have one of %d s", u.Status, u.details.Hold, seconds)
	}
}

const dayOnHold, monthOnHold = `{"status":"on_hold","on_hold_expire_duration":86400}`, `{"status":"on_hold","on_hold_expire_duration":2592000}`

func TestEachFactMergesByItself(t *testing.T) {
	for _, sale := range []string{`{"expire":4000000000}`, dayOnHold} {
		a, b := twoWriters(t, sale)
		a.put(monthOnHold)
		a.put(`{"data_limit":1500001}`)
		b.put(`{"note":"routers"}`)
		testkit.Check(t, storeFact(&b.Registrar, b.ada(), entry.Owner, new("bot")))
		a.meet(b)
		a.expectHold(30 * day)
		if u := a.shows(); u.Note != "routers" || *u.DataLimit != 1500001 || u.Admin.Username != "bot" {
			t.Errorf("it is %+v", u)
		}
		b.put(`{"data_limit":2000000}`)
		if a.meet(b); *a.shows().DataLimit != 2000000 {
			t.Error("the later limit is shown as", *a.shows().DataLimit)
		}
	}
}

func TestAHoldThatBeginsOverrulesNoSettingThatItHasMissed(t *testing.T) {
	for _, later := range []bool{false, true} {
		shop, folder := twoWriters(t, dayOnHold)
		if later {
			shop.put(dayOnHold)
		}
		year := time.Now().Add(365 * day * time.Second)
		testkit.Check(t, folder.Amend([]authority.User{folder.ada()}, func(a *fleet.Account) { a.Expires = year }))
		shop.hears(1, true)
		shop.expectDays(1)
		testkit.Must(shop.Apply(shop.ada(), authority.Change{Seconds: 10 * day}, "payment"))
		shop.meet(folder)
		shop.expectDays(375)
	}
}

func TestAPaymentThatCrossesAHoldCountsOnceThatBegins(t *testing.T) {
	a, b := twoWriters(t, `{"expire":4000000000}`)
	a.put(monthOnHold)
	testkit.Must(b.Apply(b.ada(), authority.Change{Seconds: 10 * day}, "payment"))
	a.meet(b)
	a.expectHold(30 * day)
	a.hears(1, true)
	a.expectDays(40)
}

func TestALongerHoldIsNotUndoneByTheShortOnesBeginning(t *testing.T) {
	a, b := twoWriters(t, dayOnHold)
	b.put(`{"on_hold_expire_duration":2592000}`)
	a.hears(1, false)
	a.meet(b)
	a.hears(1, false)
	a.expectDays(30)
}

func TestAHoldBeginsByItsMarkWhateverTheTotal(t *testing.T) {
	a, _ := twoWriters(t, `{}`)
	c := changeIn(monthOnHold)
	c.usedBefore = 20
	testkit.Check(t, c.apply(&a.Registrar, a.ada()))
	a.hears(25, false)
	a.expectHold(30 * day)
	a.hears(5, true)
	a.expectDays(30)
	if a.put(`{"expire":0}`); a.shows().Status != active || a.shows().Expire != nil {
		t.Errorf("with its expiry lifted it is %+v", a.shows())
	}
}

func TestAHoldOfRelease05GetsALabel(t *testing.T) {
	a, _ := twoWriters(t, `{}`)
	a.put(`{"expire":0}`)
	testkit.Check(t, a.Attach(a.id, entry.Details, []byte(`{"n":"paid","h":{"s":86400,"u":20},"s":true}`)))
	a.hears(0, false)
	a.expectHold(day)
	a.hears(5, true)
	a.expectDays(1)
}
