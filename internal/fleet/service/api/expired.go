package api

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet/service"
)

// findExpired returns the accounts that have run out of time or data, and whose expiry is in the span that the call gives.
func (s *server) findExpired(c *call) ([]match, error) {
	q, err := c.query()
	if err != nil {
		return nil, err
	}
	expiry, err := q.span(time.Now(), "expired_after", "expired_before")
	if err != nil {
		return nil, err
	}
	matches, err := s.search(c.Context(), filter{statuses: []string{expired, limited}, expiry: &expiry, keepsTerms: true})
	slices.SortFunc(matches, order(nil).compare)
	return matches, err
}

func (s *server) listExpired(c *call) (any, error) {
	matches, err := s.findExpired(c)
	names := []string{}
	for _, m := range matches {
		names = append(names, m.terms.name)
	}
	return names, err
}

// removeExpired spares an account whose terms have changed since it was found, as by a renewal.
func (s *server) removeExpired(c *call) (any, error) {
	matches, err := s.findExpired(c)
	if err != nil {
		return nil, err
	}
	var names []string
	for some := range slices.Chunk(matches, removedAtOnce) {
		_, err := s.do(c.Context(), func(w *service.Work) error {
			for _, found := range some {
				u, err := w.User(found.id)
				if err == nil && u.Account == found.terms.account {
					names = append(names, u.Name)
					_, err = w.Revoke(u.ID)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(names) == 0 {
		return nil, errNoneExpired
	}
	return names, nil
}

// removedAtOnce keeps a job short, since other changes wait for it.
const removedAtOnce = 500
