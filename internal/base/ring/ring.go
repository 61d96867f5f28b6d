// Package ring is a first-in, first-out queue with access by index.
package ring

// Queue grows as needed. The zero value is empty and ready to use.
type Queue[T any] struct {
	slots []T // its length is zero or a power of two
	head  int
	n     int
	peak  int // of n, since the last Shrink
}

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return q.n }

// At returns the element i places from the front. The pointer is valid until
// the queue next grows.
func (q *Queue[T]) At(i int) *T { return &q.slots[(q.head+i)&(len(q.slots)-1)] }

// Push adds v at the back.
func (q *Queue[T]) Push(v T) {
	if q.n == len(q.slots) {
		q.resize(max(2, 2*q.n))
	}
	q.n++
	q.peak = max(q.peak, q.n)
	*q.At(q.n - 1) = v
}

// Pop removes and returns the front element. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	var zero T
	v := *q.At(0)
	*q.At(0) = zero
	q.head = (q.head + 1) & (len(q.slots) - 1)
	q.n--
	return v
}

// Shrink gives back the memory that was not needed since the last call. It
// reports whether another would give back more, if nothing is pushed meanwhile.
func (q *Queue[T]) Shrink() (again bool) {
	size := len(q.slots)
	for size > 2 && size >= 2*q.peak {
		size /= 2
	}
	if size < len(q.slots) {
		q.resize(size)
	}
	q.peak = q.n
	return size > 2 && size >= 2*q.n
}

func (q *Queue[T]) resize(size int) {
	slots := make([]T, size)
	for i := range q.n {
		slots[i] = *q.At(i)
	}
	q.slots, q.head = slots, 0
}
