package device

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeBuffersGoToFastStreamsAndComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lent := &lender{make(chan struct{}, 1), fastBytes}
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
