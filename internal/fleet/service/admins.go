package service

import (
	"maps"
	"slices"
)

// Admins returns the names of those whose tokens are valid, in order.
func (s *Service) Admins() []string {
	st, _ := s.current()
	return slices.Compact(slices.Sorted(maps.Values(st.admins)))
}
