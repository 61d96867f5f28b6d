package exit

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// The sessions have no clients, and so are only handed their notes.
func TestAdviceReachesALargeExitsSessionsWithinFiveSeconds(t *testing.T) {
	const home, limit = advice.Network(1<<24 | 1), 5 * time.Second
	sessions := 4000
	if testkit.IsLong() {
		sessions = 20_000
	}
	a := newAdvisee(t)
	x := a.to
	var crowd []*live
	for i := range sessions {
		o := &offer{hello: startHello(a.invite), account: fleet.Account{ID: fleet.AccountID(1000 + i)}}
		o.hello.Session = o.hello.Key.Session()
		e := x.sessions.lock(o.hello.Session)
		o.ticket = e.ledger.Judge(x.now(), x.self, uint64(o.account.ID), &o.hello).Ticket
		e.ledger.Commit(x.now(), x.self, uint64(o.account.ID), &o.hello, o.ticket)
		x.open(x.now(), e, o)
		b := &binding{}
		b.network.Store(uint32(home))
		e.live.paths = append(e.live.paths, b)
		crowd = append(crowd, e.live)
		x.sessions.unlock(e)
	}

	began := time.Now()
	a.find(a.ranked(), home, advice.Blocked)
	for ; len(crowd) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > limit {
			t.Fatalf("%d of %d sessions had no advice after %v", len(crowd), sessions, limit)
		}
		x.hearRelays(a.invite.Account)
		for len(crowd) > 0 && crowd[0].isAdvised() {
			crowd = crowd[1:]
		}
	}
	t.Logf("%d sessions were advised within %v", sessions, time.Since(began))
}

func (s *live) isAdvised() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.advised.last != nil
}
