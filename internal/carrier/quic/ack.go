package quic

import (
	"slices"

	"github.com/apernet/quic-go/quicvarint"
)

const ackType = 2

// An ack is an ACK frame (RFC 9000, section 19.3). A stack that reads a pipe counts no ECN marks.
type ack struct {
	delay  uint64
	ranges []ackRange // the highest first
}

type ackRange struct{ least, most uint64 }

// cutAck returns the ACK frame with which a packet begins, as the stack's do if they have one.
func cutAck(frames []byte) (a ack, rest []byte, ok bool) {
	rest, ok = frames, true
	next := func() uint64 {
		v, n, err := quicvarint.Parse(rest)
		rest, ok = rest[n:], ok && err == nil
		return v
	}
	if next() != ackType {
		return a, nil, false
	}
	most := next()
	a.delay = next()
	for more := next(); ok; more-- {
		least := most - next()
		a.ranges = append(a.ranges, ackRange{least, most})
		if more == 0 {
			break
		}
		most = least - next() - 2
	}
	return a, rest, ok
}

func (a ack) covers(number uint64) bool {
	return slices.ContainsFunc(a.ranges, func(r ackRange) bool { return r.least <= number && number <= r.most })
}

// rangesOf returns the ranges that cover just those numbers.
func rangesOf(numbers []uint64) (ranges []ackRange) {
	slices.Sort(numbers)
	for _, n := range slices.Backward(numbers) {
		if last := len(ranges) - 1; last >= 0 && ranges[last].least <= n+1 {
			ranges[last].least = n
		} else {
			ranges = append(ranges, ackRange{n, n})
		}
	}
	return ranges
}

// frame encodes a, or gives padding if it covers nothing.
func (a ack) frame() (b []byte) {
	if len(a.ranges) == 0 {
		return make([]byte, numberSize)
	}
	fields := []uint64{ackType, a.ranges[0].most, a.delay, uint64(len(a.ranges) - 1)}
	for i, r := range a.ranges {
		if i > 0 {
			fields = append(fields, a.ranges[i-1].least-r.most-2)
		}
		fields = append(fields, r.most-r.least)
	}
	for _, v := range fields {
		b = quicvarint.Append(b, v)
	}
	return b
}
