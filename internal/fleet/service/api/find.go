package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/service"
)

const (
	// maxFound accounts are shown of those that a search finds.
	maxFound = 30
	// The index is brought up to date every indexEvery, and for each search, which gives that indexWait.
	indexEvery, indexWait = 5 * time.Second, 80 * time.Millisecond
)

type found struct {
	page
	// Partial says that the index is behind, as after a start. An account is then sure to be found only by its whole name.
	Partial bool `json:"partial"`
}

// keepIndex runs until ctx ends.
func (s *server) keepIndex(ctx context.Context) {
	r := s.service.Registrar()
	forget := func() {
		s.refilling.Store(true)
		s.index.clear()
	}
	follower := authority.Follower{Forget: forget, Note: func(u authority.User) {
		account := indexed{id: u.ID, created: u.Created().UnixNano()}
		if !u.Revoked {
			account.text = searchable(u.Name, detailsOf(r, u).Note)
		}
		s.index.set(account)
	}}
	for {
		result := make(chan error, 1)
		select {
		case <-ctx.Done():
			return
		case result = <-s.indexRounds:
		case <-time.After(indexEvery):
			if s.service.Fault() != nil {
				continue // it may be filling its database, which comes first
			}
		}
		result <- follower.CatchUp(ctx, r)
		s.refilling.Store(false)
	}
}

// awaitIndex reports whether the index has, in good time, all that the database had.
func (s *server) awaitIndex() bool {
	if s.refilling.Load() {
		return false
	}
	result, late := make(chan error, 1), time.After(indexWait)
	select {
	case s.indexRounds <- result:
	case <-late:
		return false
	}
	select {
	case err := <-result:
		return err == nil
	case <-late:
		return false
	}
}

// findQuickly answers a person who types. The account with that very name comes first, and then the newest.
func (s *server) findQuickly(c *call) (any, error) {
	q, err := c.query()
	if err != nil {
		return nil, err
	}
	if err := s.refresh(c.Context()); err != nil {
		return nil, err
	}
	r, text := s.service.Reader(), strings.TrimSpace(q.get("search"))
	out := found{page: page{Users: []*User{}}, Partial: !s.awaitIndex()}
	matches, total := s.index.newest(fold(text), maxFound)
	if named, err := find(r, text); err == nil {
		matches = slices.DeleteFunc(matches, func(m match) bool { return m.id == named.ID })
		matches = slices.Insert(matches[:min(len(matches), maxFound-1)], 0, match{id: named.ID})
	} else if errors.Is(err, service.ErrUnavailable) {
		return nil, err
	}
	users, err := readMatches(r, matches)
	if err != nil {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	users = slices.DeleteFunc(users, func(u authority.User) bool { return u.Revoked || u.Name == "" })
	out.Total = max(total-len(matches), 0) + len(users)
	err = s.withUse(c.Context(), users, func(r *authority.Registrar, u authority.User, sums directory.Sums) {
		out.Users = append(out.Users, Describe(r, u).WithUse(sums[u.ID].Sum, sums[u.ID].Behind))
	})
	return out, err
}
