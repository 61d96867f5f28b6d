// Package receipt remembers which packets of one path arrived, and says so.
//
// Under heavy loss a list of ranges is longer than a bitmap, and receipts are
// lost as often as data. So a receipt is a bitmap that reaches back over what
// the last several receipts said.
package receipt

import (
	"math"
	"math/bits"
	"time"

	"larchway.example/larchway/internal/session/wire"
)

const (
	// window is how far behind the largest number a receipt can reach.
	window = 2048
	// Repeats is how many receipts in a row mention a packet.
	Repeats = 8
	// MaxBitmap is the longest bitmap, in bytes.
	MaxBitmap = window / 8
)

// Log is the arrivals on one path. The zero value is ready to use.
type Log struct {
	// Stalls says that earlier receipts may be held up for long, however many they
	// were. Each then speaks of the whole run of arrivals, which costs nothing.
	Stalls bool

	next    uint64 // one more than the largest number that arrived
	arrival time.Duration
	bits    [window / 64]uint64
	// lows holds, for each of the latest receipts, the lowest number that was
	// news to it, inverted so that zero means none. lows[0] is the next one's.
	lows [Repeats]uint64
}

// Next returns one more than the largest number that arrived.
func (l *Log) Next() uint64 { return l.next }

// Add records the arrival of a packet.
func (l *Log) Add(now time.Duration, number uint64) {
	if number+window < l.next+1 {
		return
	}
	// A gap is news too: it tells the sender of a loss.
	l.lows[0] = max(l.lows[0], ^min(number, l.next))
	if number >= l.next {
		for n := l.next; n < number && n < l.next+window; n++ {
			l.bits[n%window/64] &^= 1 << (n % 64)
		}
		l.next, l.arrival = number+1, now
	}
	l.bits[number%window/64] |= 1 << (number % 64)
}

// Frame returns the receipt to send now, with its bitmap in scratch. Something
// must have arrived.
func (l *Log) Frame(now time.Duration, path uint64, scratch *[MaxBitmap]byte) wire.Receipt {
	f := wire.Receipt{
		Path:    path,
		Largest: l.next - 1,
		Delay:   uint64((now - l.arrival).Microseconds()),
		Arrival: uint32(l.arrival.Microseconds() & math.MaxUint32),
	}
	oldest := l.next - min(l.next, window)
	low := f.Largest
	for _, inverted := range l.lows {
		low = min(low, ^inverted)
	}
	low = max(low, oldest)

	n, reach := f.Largest, low
	if l.Stalls {
		reach = oldest
	}
	for n > reach && l.has(n-1) {
		// All the ones that follow in this word.
		ones := bits.LeadingZeros64(^(l.bits[(n-1)%window/64] << (63 - (n-1)%64)))
		n -= min(uint64(ones), n-reach)
	}
	f.Run = f.Largest - n
	f.Bitmap = scratch[:(n-min(n, low)+7)/8]
	clear(f.Bitmap)
	for i := range min(uint64(len(f.Bitmap))*8, n-oldest) {
		if l.has(n - 1 - i) {
			f.Bitmap[i/8] |= 1 << (i % 8)
		}
	}
	return f
}

// Sent notes that a receipt has left. One without news repeats the one before.
func (l *Log) Sent() {
	if l.lows[0] != 0 {
		copy(l.lows[1:], l.lows[:])
		l.lows[0] = 0
	}
}

func (l *Log) has(n uint64) bool { return l.bits[n%window/64]&(1<<(n%64)) != 0 }

// Lowest returns the lowest number that f speaks of.
func Lowest(f *wire.Receipt) uint64 {
	return f.Largest - min(f.Largest, f.Run+8*uint64(len(f.Bitmap)))
}

// Arrived reports whether f lists number, which is from Lowest(f) to f.Largest.
func Arrived(f *wire.Receipt, number uint64) bool {
	back := f.Largest - number
	if back <= f.Run {
		return true
	}
	i := back - f.Run - 1
	return f.Bitmap[i/8]&(1<<(i%8)) != 0
}
