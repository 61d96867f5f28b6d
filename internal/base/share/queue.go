package share

// A Queue is a [Table] at which consumers can wait.
type Queue[H, V comparable] struct {
	*Table[H, V]
	ready chan struct{}
}

// NewQueue returns a queue for limit values, at least one. The name is for the operator.
func NewQueue[H, V comparable](name string, limit int) Queue[H, V] {
	return Queue[H, V]{NewTable[H, V](name, limit), make(chan struct{}, 1)}
}

// Add is as a Table's, and wakes a consumer.
func (q Queue[H, V]) Add(id H, v V) (victim V, evicted bool) {
	defer q.signal()
	return q.Table.Add(id, v)
}

// Ready can be received from when Pop may have something. Pop must follow.
func (q Queue[H, V]) Ready() <-chan struct{} { return q.ready }

// Pop is as a Table's.
func (q Queue[H, V]) Pop() (v V, ok bool) {
	if v, ok = q.Table.Pop(); ok {
		q.signal()
	}
	return v, ok
}

func (q Queue[H, V]) signal() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}
