package udpio

import "time"

const (
	// maxWait is about the longest that a datagram should wait in a server's socket.
	maxWait = 400 * time.Millisecond
	// datagramOverhead is roughly what the kernel charges for a datagram beside its bytes.
	datagramOverhead = 768
	leastBuffer      = 32 << 10
)

// A backlog sizes a server's receive buffer by the rate at which it is read.
//
// A buffer that suits a fast reader holds many seconds for a starved one, which
// then spends all its time on questions that were given up long ago. A shorter
// buffer has the kernel drop the excess, at no cost to the reader.
//
// The zero value is a socket with nothing waiting.
type backlog struct {
	since time.Time // the first of a series of reads that left datagrams behind
	reads int       // since then
	bytes int       // what the kernel had charged for what they took
	cut   bool      // the buffer is smaller than serverBuffer
}

// behind notes a read that left datagrams waiting. It returns a new size for
// the buffer, or zero for no change.
func (b *backlog) behind(now time.Time, packets []Packet) (size int) {
	if b.since.IsZero() {
		b.since = now
	}
	b.reads++
	for _, p := range packets {
		b.bytes += len(p.Data) + datagramOverhead
	}
	took := now.Sub(b.since)
	if took < maxWait {
		return 0
	}
	// The kernel allows twice the size that it is given.
	size = int(min(max(float64(b.bytes)/2*float64(maxWait)/float64(took), leastBuffer), serverBuffer))
	*b = backlog{since: now, cut: true}
	return size
}

// caughtUp is behind for a read that left nothing.
func (b *backlog) caughtUp() (size int) {
	if b.cut {
		size = serverBuffer
	}
	*b = backlog{}
	return size
}
