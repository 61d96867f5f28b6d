// Package dist has the lab's one definition of a percentile: the nearest rank,
// which is always one of the samples. What never finished is a sample too, and
// callers give it the largest value of its type.
package dist

import (
	"cmp"
	"math"
	"slices"
)

// Rank returns the place of a percentile among n sorted samples, counting from 1.
// It is 0 only if n is.
func Rank(n int, percent float64) int {
	// In floating point, 99.9% of 1,000 is a little over 999.
	const slack = 1e-9
	return min(n, max(1, int(math.Ceil(float64(n)*percent/100-slack))))
}

// Sorted is samples in ascending order.
type Sorted[T cmp.Ordered] []T

// Of sorts a copy of the samples.
func Of[T cmp.Ordered](samples []T) Sorted[T] { return slices.Sorted(slices.Values(samples)) }

// Percentile returns the least sample that so many percent of them do not exceed,
// or zero if there is none.
func (s Sorted[T]) Percentile(percent float64) (v T) {
	if len(s) > 0 {
		v = s[Rank(len(s), percent)-1]
	}
	return v
}
