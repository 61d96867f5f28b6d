package session

import "time"

// newcomerPeriod is longer than most servers take to begin a reply.
const newcomerPeriod = 2 * time.Second

// newcomers counts the open streams that began in this period or the last. They may be about
// to fill their windows. An older stream is idle, or has borrowed what it holds already.
type newcomers struct {
	period          int64
	current, before int
}

func (n *newcomers) advance(now Time) {
	switch period := int64(now / newcomerPeriod); {
	case period == n.period+1:
		*n = newcomers{period: period, before: n.current}
	case period > n.period:
		*n = newcomers{period: period}
	}
}

// add counts a stream, and returns the period to give to remove.
func (n *newcomers) add(now Time) (period int64) {
	n.advance(now)
	n.current++
	return n.period
}

func (n *newcomers) remove(period int64) {
	switch period {
	case n.period:
		n.current--
	case n.period - 1:
		n.before--
	}
}

func (n *newcomers) count(now Time) int {
	n.advance(now)
	return n.current + n.before
}
