package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/service"
)

const (
	maxPage = 10_000
	// askedAtOnce accounts' use is asked for in one job.
	askedAtOnce = 2000
)

// A match is as little as will place an account in a list, since there may be millions.
type match struct {
	id      fleet.AccountID
	created int64
}

type page struct {
	Users []*User `json:"users"`
	Total int     `json:"total"`
}

// list reads the database outside any job, so it may show a change that has yet to be confirmed.
func (s *server) list(c *call) (any, error) {
	q := c.URL.Query()
	offset, offsetErr := strconv.ParseUint(cmp.Or(q.Get("offset"), "0"), 10, 31)
	limit, limitErr := strconv.ParseUint(cmp.Or(q.Get("limit"), "0"), 10, 31)
	order := map[string]int{"": 1, "created_at": 1, "-created_at": -1}[q.Get("sort")]
	switch {
	case offsetErr != nil || limitErr != nil || limit > maxPage:
		return nil, fmt.Errorf("offset and limit are whole numbers, and limit is %d at most", maxPage)
	case order == 0:
		return nil, errors.New("sort can be created_at or -created_at")
	case q.Get("status") != "" && !slices.Contains(statuses, q.Get("status")):
		return nil, fmt.Errorf("there is no status %q", q.Get("status"))
	}
	matches, err := s.search(c, q["username"], strings.ToLower(q.Get("search")), q.Get("status"))
	if err != nil {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	slices.SortFunc(matches, func(a, b match) int {
		return order * cmp.Or(cmp.Compare(a.created, b.created), cmp.Compare(a.id, b.id))
	})
	out := page{Users: []*User{}, Total: len(matches)}
	matches = matches[min(int(offset), len(matches)):]
	if limit == 0 && len(matches) > maxPage {
		return nil, fmt.Errorf("there are %d users: give a limit of %d at most, and an offset", out.Total, maxPage)
	}
	matches = matches[:min(int(cmp.Or(limit, maxPage)), len(matches))]
	users, err := readMatches(s.service.Registrar(), matches)
	if err != nil {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	out.Total -= len(matches) - len(users)
	err = s.withUse(c.Context(), users, func(r *authority.Registrar, u authority.User, sums directory.Sums) {
		out.Users = append(out.Users, s.describeWhole(c, r, u, sums))
	})
	return out, err
}

// readMatches leaves out an account whose name the service has given again. That one was
// never confirmed, was lost with the database, and has come back from the one exit that had it.
func readMatches(r *authority.Registrar, matches []match) (users []authority.User, _ error) {
	for _, m := range matches {
		u, err := r.User(m.id)
		if err != nil {
			return nil, err
		}
		if latest, err := find(r, u.Name); err != nil || latest.ID == u.ID || !issuedHere(r, u) || !issuedHere(r, latest) {
			users = append(users, u)
		}
	}
	return users, nil
}

type useHandler = func(*authority.Registrar, authority.User, directory.Sums)

func (s *server) withUse(ctx context.Context, users []authority.User, each useHandler) error {
	return s.askEach(ctx, (*service.Work).Ask, users, each)
}

func (s *server) askEach(ctx context.Context, ask func(*service.Work, fleet.AccountID), users []authority.User, each useHandler) error {
	for some := range slices.Chunk(users, askedAtOnce) {
		var r *authority.Registrar
		sums, err := s.do(ctx, func(w *service.Work) error {
			r = w.Registrar
			for _, u := range some {
				ask(w, u.ID)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, u := range some {
			each(r, u, sums)
		}
	}
	return nil
}

func (s *server) search(c *call, names []string, text, status string) (matches []match, err error) {
	r, doubtful := s.service.Registrar(), []authority.User(nil)
	add := func(u authority.User) { matches = append(matches, match{u.ID, u.Created().UnixNano()}) }
	settle := func() error {
		defer func() { doubtful = nil }()
		return s.withUse(c.Context(), doubtful, func(_ *authority.Registrar, u authority.User, sums directory.Sums) {
			if _, spent := charged(u.Account, sums[u.ID].Sum); spent == (status == limited) {
				add(u)
			}
		})
	}
	err = s.eachUser(c.Context(), names, func(u authority.User) error {
		var d details
		if text != "" || status != "" && u.Expires.IsZero() { // opening them takes time
			d = detailsOf(r, u)
		}
		switch byTerms := statusOfTerms(u, d); {
		case u.Revoked || text != "" && !strings.Contains(strings.ToLower(u.Name+"\n"+d.Note), text):
		case byTerms == active && u.QuotaMB > 0 && (status == active || status == limited): // its use decides
			if doubtful = append(doubtful, u); len(doubtful) == askedAtOnce {
				return settle()
			}
		case status == "" || status == byTerms:
			add(u)
		}
		return nil
	})
	if err == nil {
		err = settle()
	}
	return matches, err
}

// eachUser calls f for the named accounts, or with no names for all.
func (s *server) eachUser(ctx context.Context, names []string, f func(authority.User) error) error {
	if err := s.refresh(ctx); err != nil {
		return err
	}
	r := s.service.Registrar()
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		u, err := find(r, name)
		if err == nil {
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
