package egress

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
)

const (
	// maxOpenNames is about how many an account may ask the resolver at once, in two families
	// each. The resolver may be dnsmasq, which refuses everybody once it has 150 questions.
	maxOpenNames = 60
	// maxOpenSiblings of them may differ only in their first label, so that one silent domain leaves room for others.
	maxOpenSiblings = 40
)

// questions counts those that each account has open at the resolver, by name.
type questions struct {
	mu   sync.Mutex
	open map[fleet.AccountID]map[string]int
}

func (l accountLookups) BeginQuestion(ctx context.Context, name string) error {
	for !l.questions.begin(l.account, name) {
		if !ctxtime.Sleep(ctx, portRetry+rand.N(portRetry)) {
			return ctx.Err()
		}
	}
	return nil
}

func (q *questions) begin(account fleet.AccountID, name string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	names := q.open[account]
	if names[name] == 0 && (len(names) == maxOpenNames || siblings(names, name) == maxOpenSiblings) {
		return false
	}
	if q.open == nil {
		q.open = map[fleet.AccountID]map[string]int{}
	}
	if names == nil {
		q.open[account] = map[string]int{}
	}
	q.open[account][name]++
	return true
}

func siblings(names map[string]int, name string) (n int) {
	_, parent, _ := strings.Cut(name, ".")
	for other := range names {
		if _, its, _ := strings.Cut(other, "."); its == parent {
			n++
		}
	}
	return n
}

func (l accountLookups) EndQuestion(name string) {
	q := &l.questions
	q.mu.Lock()
	defer q.mu.Unlock()
	names := q.open[l.account]
	names[name]--
	if names[name] == 0 {
		delete(names, name)
	}
	if len(names) == 0 {
		delete(q.open, l.account)
	}
}
