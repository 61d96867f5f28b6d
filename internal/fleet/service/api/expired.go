package api

import (
	"slices"
	"time"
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
