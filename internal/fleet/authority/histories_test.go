package authority

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
)

var histories = flag.Int("histories", 100, "how many random histories of failed and repeated changes to run")

// A market is an operator's folder, two instances of the service with a database each, and the exits.
type market struct {
	*testing.T
	folder *Authority
	shops  [2]*Authority
	exits  *ledger.Ledger
}

func newMarket(t *testing.T) *market {
	m := &market{T: t, folder: newNetwork(t, 1)}
	m.exits = atAnExit(m.folder)
	for i := range m.shops {
		dir := filepath.Join(t.TempDir(), "shop")
		testkit.Check(t, os.CopyFS(dir, os.DirFS(m.folder.dir)))
		m.shops[i] = testkit.Must(Open(dir))
		t.Cleanup(func() { m.shops[i].Close() })
	}
	for _, a := range m.writers() {
		a.db.KeepOpen()
		t.Cleanup(func() { a.db.Pool.Close() })
	}
	return m
}

func (m *market) writers() []*Authority { return []*Authority{m.folder, m.shops[0], m.shops[1]} }

func (m *market) ask(a *Authority) {
	testkit.Check(m, a.update(func(tx *logdb.Tx) error {
		for _, signed := range testkit.Must(m.exits.All().Items(testkit.Must(m.exits.All().IDs(entry.AllBuckets())), 1<<30)) {
			tx.Add(testkit.Must(entry.Parse(signed)))
		}
		return nil
	}))
}

func (m *market) tell(a *Authority) {
	testkit.Check(m, a.view(func(tx *logdb.Tx) error {
		for _, id := range tx.IDsOf(entry.Accounts) {
			if m.exits.Wants(id) {
				testkit.Must(m.exits.Add(tx.Signed(id)))
			}
		}
		return nil
	}))
}

func (m *market) sync(a *Authority) {
	m.ask(a)
	m.tell(a)
	testkit.Check(m, a.Told())
}

func (m *market) serve(shop *Authority, work func(*Registrar) error) {
	testkit.Check(m, shop.db.Update(func(tx *logdb.Tx) error { return work(testkit.Must(shop.Within(tx, shop.Roster()))) }))
}

// A fate is how far one try of a change gets.
type fate struct {
	name                  string
	asks, tells, succeeds bool
}

var (
	succeeding = fate{"succeeds", true, true, true}
	fates      = []fate{
		succeeding, succeeding,
		{"is cut off", false, false, false},
		{"is killed before it tells the exits", true, false, false},
		{"is killed after it tells the exits", true, true, false},
		{"crosses other changes", false, true, true},
		{"stays with its writer", false, false, true}, // as under --offline, or in one half of the exits
	}
)

// A payment is repeated until it succeeds. The nth of a history is for 4ⁿ seconds, so the expiry shows how often each has counted.
type payment struct {
	seconds uint64
	byShop  bool
	key     string // empty for a command that is given none
	paid    bool

	least, most uint64 // how often it may count
}

// A history is that of one account.
type history struct {
	*market
	random   *rand.Rand
	user     User
	expiry   time.Time // as it was last set
	payments []*payment
	story    []string

	folderHasSet bool // since weeks last passed
}

func (h *history) note(format string, args ...any) {
	h.story = append(h.story, fmt.Sprintf(format, args...))
}

func (h *history) try(p *payment, f fate) {
	h.note("%+v %s", *p, f.name)
	writer := h.folder
	if p.byShop {
		writer = h.shops[h.random.IntN(len(h.shops))]
	}
	if f.asks {
		h.ask(writer)
	}
	h.folder.Level = f.asks && !h.folder.Untold()
	var at Attempts
	switch period := fmt.Sprint(p.seconds, "s"); {
	case p.byShop:
		h.serve(writer, func(r *Registrar) error {
			_, err := r.Apply(h.user, Change{Seconds: p.seconds}, p.key)
			return err
		})
	case p.key == "":
		testkit.Must(writer.ExtendOnce(&at, period, []User{testkit.Must(writer.User(h.user.ID))}))
	default:
		testkit.Must(writer.Apply(h.user, testkit.Must(h.user.Extension(period)), p.key))
	}
	if f.tells {
		h.tell(writer)
	}
	// A repeat with no key follows any setting. One with a key may find its first try, and leave that overruled.
	p.most = 1
	if p.key == "" {
		p.least = 1
	}
	p.paid = f.succeeds
	if !p.paid {
		_ = at.End(errors.New(f.name))
		return
	}
	if f.tells {
		testkit.Check(h, writer.Told())
	}
	testkit.Check(h, at.End(nil))
}

func (h *history) pay() {
	p := &payment{seconds: 1 << (2 * len(h.payments)), byShop: h.random.IntN(2) == 0, least: 1}
	if p.byShop || h.random.IntN(3) == 0 {
		p.key = fmt.Sprint("payment ", len(h.payments))
	}
	h.payments = append(h.payments, p)
	h.try(p, fates[h.random.IntN(len(fates))])
}

func (h *history) repeatOne() {
	for _, i := range h.random.Perm(len(h.payments)) {
		if !h.payments[i].paid {
			h.try(h.payments[i], fates[h.random.IntN(len(fates))])
			return
		}
	}
}

func (h *history) repeatAll() {
	for _, i := range h.random.Perm(len(h.payments)) {
		if !h.payments[i].paid {
			h.try(h.payments[i], succeeding)
		}
	}
}

// set gives the account a new expiry, of which the exits may hear only later.
func (h *history) set() {
	writer, f := h.random.IntN(3), fates[h.random.IntN(len(fates))]
	h.note("writer %d sets the expiry, and %s", writer, f.name)
	a := h.writers()[writer]
	h.folderHasSet = h.folderHasSet || a == h.folder
	if f.asks {
		h.ask(a)
	}
	h.expiry = time.Unix(3e9+h.random.Int64N(1e9), 0)
	testkit.Check(h, a.Amend([]User{h.user}, func(terms *fleet.Account) { terms.Expires = h.expiry }))
	if f.tells {
		h.tell(a)
	}
	for _, p := range h.payments {
		p.least, p.most = 0, 0
	}
}

// rest lets weeks pass, so that later changes fold the earlier. The folder may keep extensions to itself meanwhile.
func (h *history) rest() {
	h.repeatAll()
	h.note("weeks pass")
	for _, a := range h.writers() {
		if a != h.folder || h.folderHasSet || h.random.IntN(2) == 0 {
			h.sync(a)
		}
	}
	for _, a := range h.shops {
		h.ask(a)
	}
	h.folderHasSet = false
	time.Sleep(40 * 24 * time.Hour)
}

func (h *history) expiryAt(a *Authority) time.Time { return testkit.Must(a.User(h.user.ID)).Expires }

func (h *history) check() {
	for range 2 {
		for _, a := range h.writers() {
			h.sync(a)
		}
	}
	got := h.exits.Terms(h.user.Account).Expires
	for _, a := range h.writers() {
		if !h.expiryAt(a).Equal(got) {
			h.Errorf("a writer has the expiry %s, and the exits %s", h.expiryAt(a), got)
		}
		if sumOf(h.T, a) != h.exits.Summary().Sum {
			h.Error("a writer and the exits keep different entries")
		}
	}
	rest := uint64(got.Unix() - h.expiry.Unix())
	for _, p := range h.payments {
		if times := rest % 4; times < p.least || times > p.most {
			h.Errorf("%+v has counted %d times", *p, times)
		}
		rest /= 4
	}
	if rest != 0 {
		h.Errorf("the expiry is %s, which does not rest on the last setting, %s", got, h.expiry)
	}
}

func (m *market) runHistory(seed int) {
	h := &history{market: m, random: rand.New(rand.NewPCG(uint64(seed), 0)), expiry: time.Unix(3e9, 0)}
	h.user = testkit.Must(m.folder.Enrol(fmt.Sprint("user", seed), fleet.Account{Expires: h.expiry}))
	for _, a := range m.writers() {
		m.sync(a)
	}
	otherCommand := func() {
		h.note("another command runs")
		h.sync(h.folder)
	}
	steps := []func(){h.pay, h.pay, h.pay, h.pay, h.repeatOne, h.repeatOne, h.set, otherCommand, h.rest}
	for range 12 {
		time.Sleep(time.Second)
		steps[h.random.IntN(len(steps))]()
	}
	time.Sleep(time.Second)
	h.repeatAll()
	if h.check(); m.Failed() {
		m.Fatalf("seed %d:\n%s", seed, strings.Join(h.story, "\n"))
	}
}

func TestEveryPaymentCountsOnceInRandomHistories(t *testing.T) {
	const inOneMarket = 10
	for first := 0; first < *histories; first += inOneMarket {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newMarket(t)
				for seed := first; seed < first+inOneMarket; seed++ {
					m.runHistory(seed)
				}
			})
		})
	}
}

func TestAnExtensionThatAnotherCopyKeptToItselfForAMonthCounts(t *testing.T) {
	testkit.KnownIssue(t, `^only the late extension is missing$`, "an extension is lost if it stays in one copy of the folder for a month, while another copy extends the account twice")
	synctest.Test(t, func(t *testing.T) {
		first := newNetwork(t, 1)
		ada := testkit.Must(first.Enrol("ada", fleet.Account{Expires: time.Unix(3e9, 0)}))
		second := copyOf(t, first)
		first.Level = true
		testkit.Must(second.Apply(ada, Change{Seconds: 1}, "late"))
		for _, seconds := range []uint64{10, 100} {
			time.Sleep(31 * 24 * time.Hour)
			testkit.Must(first.Apply(ada, Change{Seconds: seconds}, fmt.Sprint(seconds)))
		}
		switch added := atAnExit(first, second).Terms(ada.Account).Expires.Unix() - 3e9; added {
		case 111:
		case 110:
			t.Error("only the late extension is missing")
		default:
			t.Errorf("extensions by 1, 10 and 100 s added %d", added)
		}
	})
}
