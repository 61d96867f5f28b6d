package device

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeBuffersGoToFastStreamsAndComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lent := &lender{make(chan struct{}, 1), fastBytes, fastPeriod}
		var loans [2]bufferLoan
		sizes := make([]int64, len(loans))
		for i := range loans {
			loans[i].init(lent, func(n int64, _ bool) { sizes[i] = n })
		}
		expect := func(when string, first, second int64) {
			t.Helper()
			synctest.Wait()
			loans[0].mu.Lock() // a timer may have written its size
			defer loans[0].mu.Unlock()
			if sizes[0] != first || sizes[1] != second {
				t.Errorf("%s: sizes are %d, want %d and %d", when, sizes, first, second)
			}
		}

		time.Sleep(time.Second)
		loans[0].moved(fastBytes)
		expect("slow", smallBuffer, smallBuffer)
		loans[0].moved(fastBytes)
		loans[1].moved(2 * fastBytes)
		loans[1].moved(fastBytes)
		expect("both fast, with one buffer to lend", largeBuffer, smallBuffer)
		time.Sleep(11 * fastPeriod)
		expect("after a rest", smallBuffer, smallBuffer)
		loans[1].moved(fastBytes)
		loans[1].moved(fastBytes)
		expect("the other is fast", smallBuffer, largeBuffer)
		loans[1].close()
		loans[1].moved(fastBytes)
		if expect("closed", smallBuffer, smallBuffer); len(lent.lent) != 0 {
			t.Error("a closed connection kept its loan")
		}
	})
}

func TestARemoteStreamThatItsSmallBufferHoldsBackGetsALargeOne(t *testing.T) {
	for _, rtt := range []time.Duration{5 * time.Millisecond, 60 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var loan bufferLoan
			var size int64
			loan.init(newLender(true), func(n int64, _ bool) { size = n })
			defer loan.close()
			time.Sleep(2 * rtt) // a write is larger than the buffer
			if loan.moved(2 * smallBuffer); size != largeBuffer {
				t.Errorf("at a round trip of %v the buffer has %d bytes", rtt, size)
			}
		})
	}
}
