package authority

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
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

// A market is two copies of an operator's folder, two instances of the service with a database each, and the exits.
type market struct {
	*testing.T
	folder *Authority
	laptop *Authority // the second copy, which only extends
	shops  [2]*Authority
	exits  *ledger.Ledger
}

func newMarket(t *testing.T) *market {
	m := &market{T: t, folder: newNetwork(t, 1)}
	m.exits = atAnExit(m.folder)
	m.laptop = copyOf(t, m.folder)
	for i := range m.shops {
		m.shops[i] = copyOf(t, m.folder)
	}
	for _, a := range m.writers() {
		a.db.KeepOpen()
		t.Cleanup(func() { a.db.Pool.Close() })
	}
	return m
}

func (m *market) writers() []*Authority {
	return []*Authority{m.folder, m.shops[0], m.shops[1], m.laptop}
}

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

// unit is the least payment's seconds, which is more than can pass between its tries.
const unit = 16

// A payment is repeated until it succeeds. The nth of a history is for 4ⁿ units, so the expiry shows
// how often each has counted. One at the shop tops the quota up by as many bytes.
type payment struct {
	seconds uint64
	byShop  bool
	copy    int    // of the folder, if it has no key
	key     string // empty for a command that is given none
	paid    bool

	least, most uint64 // how often it may count
	first, last int64  // the times from which it may count, if the account has lapsed
}

// A history is that of one account.
type history struct {
	*market
	random   *rand.Rand
	user     User
	expiry   time.Time // as it was last set
	quota    uint32    // likewise, in megabytes
	lapses   bool      // each expiry that is set is only seconds away
	payments []*payment
	story    []string
}

func (h *history) note(format string, args ...any) {
	h.story = append(h.story, fmt.Sprintf(format, args...))
}

func (h *history) try(p *payment, f fate) {
	h.note("%+v %s", *p, f.name)
	p.last = time.Now().Unix()
	if p.key != "" {
		p.copy = h.random.IntN(2)
	}
	writer := []*Authority{h.folder, h.laptop}[p.copy]
	if p.byShop {
		writer = h.shops[h.random.IntN(len(h.shops))]
	}
	if f.asks {
		h.ask(writer)
	}
	writer.Level = f.asks && !writer.Untold()
	var at Attempts
	switch period := fmt.Sprint(p.seconds, "s"); {
	case p.byShop:
		h.serve(writer, func(r *Registrar) error {
			r.Level = true // as if it had not yet noticed a cut
			_, err := r.Apply(h.user, Change{Seconds: p.seconds, Bytes: p.seconds}, p.key)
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
	p := &payment{seconds: unit << (2 * len(h.payments)), byShop: h.random.IntN(2) == 0, least: 1}
	p.copy, p.first = h.random.IntN(2), time.Now().Unix()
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

func (h *history) drawTerms() {
	h.expiry = time.Unix(3e9+h.random.Int64N(1e9), 0)
	if h.lapses {
		h.expiry = time.Unix(time.Now().Unix()+1+h.random.Int64N(6), 0)
	}
	h.quota = 1 + h.random.Uint32N(1000)
}

// set gives the account a new expiry and quota, of which the exits may hear only later.
func (h *history) set() {
	writer, f := h.random.IntN(3), fates[h.random.IntN(len(fates))]
	h.note("writer %d sets the expiry, and %s", writer, f.name)
	a := h.writers()[writer]
	if f.asks {
		h.ask(a)
	}
	h.drawTerms()
	testkit.Check(h, a.Amend([]User{h.user}, func(terms *fleet.Account) { terms.Expires, terms.QuotaMB = h.expiry, h.quota }))
	if f.tells {
		h.tell(a)
	}
	for _, p := range h.payments {
		p.least, p.most = 0, 0
	}
}

// rest lets weeks pass, so that later changes fold the earlier. Each copy of the folder may keep its changes to itself meanwhile.
func (h *history) rest() {
	h.repeatAll()
	h.note("weeks pass")
	for _, a := range h.writers() {
		mayKeep := a == h.laptop || a == h.folder
		if !mayKeep || h.random.IntN(2) == 0 {
			h.sync(a)
		}
	}
	for _, a := range h.shops {
		h.ask(a)
	}
	time.Sleep(40 * 24 * time.Hour)
	for _, p := range h.payments {
		if !p.byShop && (h.folder.Untold() || h.laptop.Untold()) { // it counts from when the exits hear of it, at the latest
			p.last = time.Now().Unix()
		}
	}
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
	h.checkQuota()
	if h.lapses {
		h.checkLapsed(got.Unix())
		return
	}
	h.checkTimes(uint64(got.Unix()-h.expiry.Unix()), func(*payment) bool { return true })
}

func (h *history) checkQuota() {
	u := testkit.Must(h.folder.User(h.user.ID))
	if got := h.exits.Terms(h.user.Account).QuotaMB; got != u.QuotaMB {
		h.Errorf("a writer has a quota of %d MB, and the exits %d", u.QuotaMB, got)
	}
	h.checkTimes(cmp.Or(u.ToppedUp, u.Quota())-uint64(h.quota)*1e6, func(p *payment) bool { return p.byShop })
}

// checkLapsed compares an expiry with what the payments give in turn, each at its first try and at its last.
func (h *history) checkLapsed(got int64) {
	after := func(of func(*payment) (at int64, times uint64)) int64 {
		expiry := h.expiry.Unix()
		for _, p := range slices.SortedFunc(slices.Values(h.payments), func(p, q *payment) int {
			atP, _ := of(p)
			atQ, _ := of(q)
			return cmp.Compare(atP, atQ)
		}) {
			if at, times := of(p); times > 0 {
				expiry = max(expiry, at) + int64(p.seconds)
			}
		}
		return expiry
	}
	least := after(func(p *payment) (int64, uint64) { return p.first, p.least })
	most := after(func(p *payment) (int64, uint64) { return p.last, p.most })
	if got < least || got > most {
		h.Errorf("the expiry is %d, want %d to %d", got, least, most)
	}
}

// checkTimes takes what has been added to a term since it was set, and which payments add to that term.
func (h *history) checkTimes(added uint64, adds func(*payment) bool) {
	rest := added / unit
	for _, p := range h.payments {
		least, most := p.least, p.most
		if !adds(p) {
			least, most = 0, 0
		}
		if times := rest % 4; times < least || times > most {
			h.Errorf("%+v has counted %d times", *p, times)
		}
		rest /= 4
	}
	if rest != 0 || added%unit != 0 {
		h.Errorf("%d has been added, which does not rest on the last setting", int64(added))
	}
}

func (m *market) runHistory(seed int) {
	h := &history{market: m, random: rand.New(rand.NewPCG(uint64(seed), 0)), lapses: seed%3 == 0}
	h.drawTerms()
	h.user = testkit.Must(m.folder.Enrol(fmt.Sprint("user", seed), fleet.Account{Expires: h.expiry, QuotaMB: h.quota}))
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
	h.check()
	if m.Failed() {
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
