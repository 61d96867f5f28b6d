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

type page struct {
	Users []*User `json:"users"`
	Total int     `json:"total"`
}

// A window is the part of a list that is asked for. A limit of zero is none.
type window struct{ offset, limit int }

func (q query) window() (window, error) {
	offset, offsetErr := strconv.ParseUint(cmp.Or(q.get("offset"), "0"), 10, 31)
	limit, limitErr := strconv.ParseUint(cmp.Or(q.get("limit"), "0"), 10, 31)
	if offsetErr != nil || limitErr != nil {
		return window{}, errors.New("offset and limit are whole numbers")
	}
	return window{int(offset), int(limit)}, nil
}

func within[T any](w window, all []T) []T {
	rest := all[min(w.offset, len(all)):]
	if w.limit == 0 {
		return rest
	}
	return rest[:min(w.limit, len(rest))]
}

// An order is the sortOptions that a list is sorted by, each with a minus if it is reversed. Ties go by age.
type order []string

var sortOptions = map[string]func(a, b match) int{
	"created_at":   byAge,
	"username":     func(a, b match) int { return cmp.Compare(strings.ToLower(a.terms.name), strings.ToLower(b.terms.name)) },
	"used_traffic": func(a, b match) int { return cmp.Compare(a.terms.used, b.terms.used) },
	"data_limit":   func(a, b match) int { return cmp.Compare(a.terms.limit, b.terms.limit) },
	"expire":       func(a, b match) int { return a.terms.account.Expires.Compare(b.terms.account.Expires) },
}

func byAge(a, b match) int { return cmp.Or(cmp.Compare(a.created, b.created), cmp.Compare(a.id, b.id)) }

func (q query) order() (order, error) {
	options := strings.FieldsFunc(q.get("sort"), func(r rune) bool { return r == ',' })
	for _, option := range options {
		if sortOptions[strings.TrimPrefix(option, "-")] == nil {
			return nil, fmt.Errorf("%q is not a valid sort option", option)
		}
	}
	return options, nil
}

func (o order) compare(a, b match) int {
	for _, option := range o {
		name, reversed := strings.CutPrefix(option, "-")
		if result := sortOptions[name](a, b); result != 0 && reversed {
			return -result
		} else if result != 0 {
			return result
		}
	}
	return byAge(a, b)
}

func (q query) filter(o order) (filter, error) {
	f := filter{names: q["username"], owners: q["admin"], text: fold(q.get("search"))}
	if q["status"] != nil {
		f.statuses = []string{q.get("status")}
		if !slices.Contains(statuses, f.statuses[0]) {
			return f, fmt.Errorf("there is no status %q", f.statuses[0])
		}
	}
	for _, option := range o {
		option = strings.TrimPrefix(option, "-")
		f.keepsTerms = f.keepsTerms || option != "created_at"
		f.keepsUse = f.keepsUse || option == "used_traffic"
	}
	return f, nil
}

// list reads the database outside any job, so it may show a change that has yet to be confirmed.
func (s *server) list(c *call) (any, error) {
	q, queryErr := c.query()
	w, windowErr := q.window()
	o, orderErr := q.order()
	f, filterErr := q.filter(o)
	if err := cmp.Or(queryErr, windowErr, orderErr, filterErr); err != nil {
		return nil, err
	} else if w.limit > maxPage {
		return nil, fmt.Errorf("limit is %d at most", maxPage)
	}
	matches, err := s.search(c.Context(), f)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(matches, o.compare)
	out := page{Users: []*User{}, Total: len(matches)}
	matches = within(w, matches)
	if len(matches) > maxPage {
		return nil, fmt.Errorf("there are %d users: give a limit of %d at most, and an offset", out.Total, maxPage)
	}
	users, err := readMatches(s.service.Reader(), matches)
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
	const readAtOnce = 100
	for some := range slices.Chunk(matches, readAtOnce) {
		err := r.Reading(func(r *authority.Registrar) error {
			for _, m := range some {
				u, err := r.User(m.id)
				if err != nil {
					return err
				}
				if !isSuperseded(r, u) {
					users = append(users, u)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return users, nil
}

func isSuperseded(r *authority.Registrar, u authority.User) bool {
	holders, _ := r.Holders(u.Name) // after an error there is none
	latest, err := holder(holders)
	if err != nil || latest.ID == u.ID {
		return false
	}
	return issuedHere(r, u) && issuedHere(r, latest) && latest.NameWasFree() // release 0.5 could confirm both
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
