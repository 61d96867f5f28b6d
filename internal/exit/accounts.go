package exit

import (
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

// abandonedAfter is longer than an idle client goes between keep-alives.
const abandonedAfter = 35 * time.Second

// accountTable holds this exit's sessions of the accounts that have a limit.
type accountTable struct {
	mu       sync.Mutex
	sessions map[fleet.AccountID][]*live
}

func (t *accountTable) add(s *live) {
	if s.account.MaxSessions == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sessions == nil {
		t.sessions = map[fleet.AccountID][]*live{}
	}
	t.sessions[s.account.ID] = append(t.sessions[s.account.ID], s)
}

func (t *accountTable) remove(s *live) {
	t.mu.Lock()
	defer t.mu.Unlock()
	id := s.account.ID
	if rest := slices.DeleteFunc(t.sessions[id], func(other *live) bool { return other == s }); len(rest) > 0 {
		t.sessions[id] = rest
	} else {
		delete(t.sessions, id)
	}
}

func (t *accountTable) of(id fleet.AccountID) []*live {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.sessions[id])
}

func (t *accountTable) full(a fleet.Account) bool {
	return a.MaxSessions > 0 && len(t.of(a.ID)) >= int(a.MaxSessions)
}

// evictAbandoned makes room under an account's limit by expiring sessions whose
// clients have gone quiet. Otherwise a client that crashed would be shut out by
// its own old session for five minutes.
func (x *Exit) evictAbandoned(a fleet.Account) {
	for _, s := range x.accounts.of(a.ID) {
		s.do(func(now session.Time) {
			if x.accounts.full(a) && now-s.core.LastHeard() > abandonedAfter {
				s.end(now, standby.Expired)
			}
		})
	}
}
