// Package span keeps sets of integers as ranges: stream offsets that have
// arrived, offsets to send again, stream ids that are closed.
package span

import (
	"slices"
	"sort"
)

// Span is the integers from Start up to, but not including, End.
type Span struct{ Start, End uint64 }

// Set is a set of integers. The zero value is empty and ready to use.
type Set struct {
	spans []Span // sorted, not empty, neither overlapping nor adjacent
}

// Len returns the number of separate ranges.
func (s *Set) Len() int { return len(s.spans) }

// First returns the lowest range, or an empty one.
func (s *Set) First() Span {
	if len(s.spans) == 0 {
		return Span{}
	}
	return s.spans[0]
}

// From returns the lowest range that ends at or after v, or an empty one.
func (s *Set) From(v uint64) Span {
	if i := s.search(v); i < len(s.spans) {
		return s.spans[i]
	}
	return Span{}
}

// Prefix returns the lowest integer that is not in the set.
func (s *Set) Prefix() uint64 {
	if first := s.First(); first.Start == 0 {
		return first.End
	}
	return 0
}

// Contains reports whether v is in the set.
func (s *Set) Contains(v uint64) bool {
	i := s.search(v + 1)
	return i < len(s.spans) && s.spans[i].Start <= v
}

// Add puts the integers from start to end in the set.
func (s *Set) Add(start, end uint64) {
	if start >= end {
		return
	}
	i := s.search(start)
	j := i
	for ; j < len(s.spans) && s.spans[j].Start <= end; j++ {
		start, end = min(start, s.spans[j].Start), max(end, s.spans[j].End)
	}
	if j == i+1 { // the usual case, for which Replace is slow
		s.spans[i] = Span{start, end}
		return
	}
	s.spans = slices.Replace(s.spans, i, j, Span{start, end})
}

// Remove takes the integers from start to end out of the set.
func (s *Set) Remove(start, end uint64) {
	i := s.search(start + 1)
	j := i
	for j < len(s.spans) && s.spans[j].Start < end {
		j++
	}
	if i == j || start >= end {
		return
	}
	kept := make([]Span, 0, 2)
	if first := s.spans[i]; first.Start < start {
		kept = append(kept, Span{first.Start, start})
	}
	if last := s.spans[j-1]; last.End > end {
		kept = append(kept, Span{end, last.End})
	}
	s.spans = slices.Replace(s.spans, i, j, kept...)
}

// AddExcept adds the integers from start to end that are not in other.
func (s *Set) AddExcept(start, end uint64, other *Set) {
	for _, o := range other.spans[other.search(start+1):] {
		if o.Start >= end {
			break
		}
		s.Add(start, o.Start)
		start = o.End
	}
	s.Add(start, end)
}

// search returns the index of the first range that ends at or after v.
func (s *Set) search(v uint64) int {
	return sort.Search(len(s.spans), func(i int) bool { return s.spans[i].End >= v })
}
