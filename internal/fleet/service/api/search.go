package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/service"
)

// A filter picks accounts. A field that is empty lets all pass.
type filter struct {
	names, owners, statuses []string
	text                    string // folded
	expiry                  *span

	keepsTerms, keepsUse bool // in each match
}

// A match is as little as will place an account in a list, since there may be millions.
type match struct {
	id      fleet.AccountID
	created int64
	terms   *matchTerms
}

type matchTerms struct {
	name        string
	account     fleet.Account
	limit, used uint64
}

// readsDetails reports whether an account's details matter, since opening them takes time.
func (f filter) readsDetails(u authority.User) bool {
	mayBeOnHold := f.statuses != nil && u.Expires.IsZero()
	filtersByThem := f.text != "" || f.owners != nil
	return filtersByThem || mayBeOnHold || f.keepsTerms
}

// admits leaves the status aside.
func (f filter) admits(u authority.User, d details) bool {
	switch {
	case u.Revoked:
		return false
	case f.owners != nil && (d.Owner == "" || !slices.Contains(f.owners, d.Owner)):
		return false
	case f.expiry != nil && (u.Expires.IsZero() || !f.expiry.has(u.Expires)):
		return false
	}
	return f.text == "" || strings.Contains(searchable(u.Name, d.Note), f.text)
}

func (f filter) admitsStatus(status string) bool {
	return f.statuses == nil || slices.Contains(f.statuses, status)
}

// search asks the exits only about the accounts whose use matters.
func (s *server) search(ctx context.Context, f filter) (matches []match, err error) {
	r, now := s.service.Registrar(), time.Now()
	add := func(u authority.User, d details, used uint64) {
		if !f.admitsStatus(statusAt(now, u, d, used)) {
			return
		}
		m := match{id: u.ID, created: u.Created().UnixNano()}
		if f.keepsTerms {
			m.terms = &matchTerms{u.Name, u.Account, d.limit(u), used}
		}
		matches = append(matches, m)
	}
	var waiting []authority.User
	ask := func() error {
		defer func() { waiting = nil }()
		return s.withUse(ctx, waiting, func(_ *authority.Registrar, u authority.User, sums directory.Sums) {
			add(u, detailsOf(r, u), charged(u.Account, sums[u.ID].Sum))
		})
	}
	err = s.eachUser(ctx, f.names, func(u authority.User) error {
		var d details
		if f.readsDetails(u) {
			d = detailsOf(r, u)
		}
		ifUnused, ifSpent := f.admitsStatus(statusAt(now, u, d, 0)), f.admitsStatus(statusAt(now, u, d, u.Quota()))
		switch {
		case !f.admits(u, d) || !ifUnused && !ifSpent:
		case f.keepsUse || ifUnused != ifSpent:
			waiting = append(waiting, u)
		default:
			add(u, d, 0)
		}
		if len(waiting) == askedAtOnce {
			return ask()
		}
		return nil
	})
	if err == nil {
		err = ask()
	}
	if errors.Is(err, errAmbiguous) {
		return nil, err
	} else if err != nil {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	return matches, nil
}

// eachUser calls f for the named accounts, or with no names for all.
func (s *server) eachUser(ctx context.Context, names []string, f func(authority.User) error) error {
	if err := s.refresh(ctx); err != nil {
		return err
	}
	r := s.service.Reader()
	seen := map[fleet.AccountID]bool{}
	for _, name := range names {
		u, err := find(r, name)
		if err == nil && !seen[u.ID] {
			seen[u.ID] = true
			err = f(u)
		}
		if err != nil && !errors.Is(err, errNotFound) {
			return err
		}
	}
	if len(names) > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listLimit)
	defer cancel()
	return s.listing.Take(ctx, func() error {
		return r.EachUser(func(u authority.User) error { return cmp.Or(ctx.Err(), f(u)) })
	})
}
