package authority

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// Roster returns today's assignment of nodes to accounts.
func (a *Authority) Roster() *fleet.Roster { return fleet.NewRoster(a.rosterKey(), a.nodeRecords()) }

// UsersInService returns the accounts that are neither revoked nor expired, oldest first.
func (a *Authority) UsersInService() (users []User, err error) {
	revoked, err := a.Revoked()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	for u, err := range a.Users() {
		if err != nil {
			return nil, err
		}
		if !revoked[u.ID] && !u.Expired(now) {
			users = append(users, u)
		}
	}
	return users, nil
}

// UsersOf returns the accounts in service that have a relay among their first so many.
func (a *Authority) UsersOf(relay *Node, first int) (found []User, err error) {
	users, err := a.UsersInService()
	roster, has := a.Roster(), make([]bool, len(users))
	inParallel(len(users), func(i int) {
		if users[i].Pool == relay.Pool {
			rank := slices.Index(roster.Rank(users[i].Account).Ranked, relay.Record)
			has[i] = rank >= 0 && rank < first
		}
	})
	for i, u := range users {
		if has[i] {
			found = append(found, u)
		}
	}
	return found, err
}
