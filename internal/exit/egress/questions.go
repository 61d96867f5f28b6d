package egress

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
)

const (
	// maxOpenNames is about how many an account may ask the resolver at once, in two families
	// each. The resolver may be dnsmasq, which refuses everybody once it has 150 questions.
	maxOpenNames = 60
	// maxOpenSiblings of them may differ only in their first label, so that one silent domain leaves room for others.
	maxOpenSiblings = 40
	// A name is silent once it has been open for silentAfter, and until it is answered sooner.
	silentAfter = 5 * time.Second
	silentKept  = 8 << 10
)

// questions shares out the places that each account has at the resolver. The places of one user count twice
// against it, and silent names count once more against each other. So neither a device nor a program that retries dead
// names can take them all. Those who find no place get one in the order of asking.
type questions struct {
	mu       sync.Mutex
	accounts map[fleet.AccountID]*askers
	silent   recent.Map[question, struct{}]
}

type question struct {
	who  member
	name string
}

// askers are one account's questions.
type askers struct {
	open    []*openName
	waiting []*asker
}

// An openName is a place at the resolver.
type openName struct {
	user         share.User
	name, parent string
	silentAt     time.Time
	since        time.Time
	askers       int
}

type asker struct {
	question
	admitted chan struct{}
}

func (l accountLookups) BeginQuestion(ctx context.Context, name string) error {
	w := &asker{question{l.who, name}, make(chan struct{})}
	if l.questions.begin(w) {
		return nil
	}
	select {
	case <-w.admitted:
	case <-ctx.Done():
		if l.questions.withdraw(w) {
			return ctx.Err()
		}
	}
	return nil
}

func (l accountLookups) EndQuestion(name string) { l.questions.end(question{l.who, name}) }

// begin reports whether w has a place at once. If not, it waits in line.
func (q *questions) begin(w *asker) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.accounts == nil {
		q.accounts = map[fleet.AccountID]*askers{}
	}
	a := q.accounts[w.who.Holder]
	if a == nil {
		a = new(askers)
		q.accounts[w.who.Holder] = a
	}
	if q.admitLocked(time.Now(), a, w.question) {
		return true
	}
	a.waiting = append(a.waiting, w)
	return false
}

// withdraw reports whether w was still waiting.
func (q *questions) withdraw(w *asker) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	a := q.accounts[w.who.Holder] // it has some place open, w's or one that keeps w waiting
	i := slices.Index(a.waiting, w)
	if i >= 0 {
		a.waiting = slices.Delete(a.waiting, i, i+1)
	}
	return i >= 0
}

func (q *questions) end(x question) {
	q.mu.Lock()
	defer q.mu.Unlock()
	a, now := q.accounts[x.who.Holder], time.Now()
	place := a.place(x)
	place.askers--
	if place.askers > 0 {
		return
	}
	if now.Sub(place.since) >= silentAfter {
		q.silent.Put(x, struct{}{}, silentKept)
	} else {
		q.silent.Delete(x)
	}
	a.open = slices.DeleteFunc(a.open, func(o *openName) bool { return o == place })
	a.waiting = slices.DeleteFunc(a.waiting, func(w *asker) bool {
		admitted := q.admitLocked(now, a, w.question)
		if admitted {
			close(w.admitted)
		}
		return admitted
	})
	if len(a.open) == 0 {
		delete(q.accounts, x.who.Holder)
	}
}

// admitLocked gives a question a place, if it may have one. It may join one that its name has. But that keeps
// the place for longer, so the place of a silent name has to be earned again.
func (q *questions) admitLocked(now time.Time, a *askers, x question) bool {
	place := a.place(x)
	if place == nil {
		if len(a.open) >= maxOpenNames {
			return false
		}
		_, parent, _ := strings.Cut(x.name, ".")
		place = &openName{user: x.who.User, name: x.name, parent: parent, since: now, silentAt: now.Add(silentAfter)}
		if _, silent := q.silent.Get(x); silent {
			place.silentAt = now
		}
	}
	isNew := place.askers == 0
	if (isNew || now.Sub(place.since) >= silentAfter) && !a.affords(now, place) {
		return false
	}
	if isNew {
		a.open = append(a.open, place)
	}
	place.askers++
	return true
}

// place returns the one that a question has, or nil.
func (a *askers) place(x question) *openName {
	for _, o := range a.open {
		if o.user == x.who.User && o.name == x.name {
			return o
		}
	}
	return nil
}

// affords reports whether there is room for a place beside all others.
func (a *askers) affords(now time.Time, place *openName) bool {
	var all, siblings int
	for _, o := range a.open {
		if o == place {
			continue
		}
		weight := 1
		if o.user == place.user && o.user != 0 {
			weight++
		}
		if o.isSilent(now) && place.isSilent(now) {
			weight++
		}
		all += weight
		if o.parent == place.parent {
			siblings += weight
		}
	}
	return all < maxOpenNames && siblings < maxOpenSiblings
}

func (o *openName) isSilent(now time.Time) bool { return !now.Before(o.silentAt) }
