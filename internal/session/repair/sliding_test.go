package repair

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"larchway.example/larchway/internal/session/wire"
)

func TestSlidingRepairsRebuildWhatIsLostOrLate(t *testing.T) {
	const count, reach = 5000, 12
	r := rand.New(rand.NewPCG(1, 2))
	var sources [][]byte
	var symbols []wire.Sliding
	for n := range uint64(count) {
		source := []byte{byte(n >> 8), byte(n)}
		for range r.IntN(MaxSliding - 2) {
			source = append(source, byte(r.Uint32()))
		}
		sources = append(sources, source)
		symbols = append(symbols, wire.Sliding{Newest: n, Bytes: source})
		for row := 2 * n; row < 2*n+2; row++ {
			f := wire.Sliding{Newest: n, Row: row, Bytes: make([]byte, MaxSliding)}
			for back := range min(reach, n+1) {
				f.Mask |= 1 << back
				Combine(f.Bytes, row, n-back, sources[n-back])
			}
			symbols = append(symbols, f)
		}
	}
	for i := range len(symbols) - 9 {
		j := i + r.IntN(9)
		symbols[i], symbols[j] = symbols[j], symbols[i]
	}

	var d SlidingDecoder
	have := map[int]bool{}
	deliver := func(b []byte) {
		n := int(b[0])<<8 | int(b[1])
		if n >= count || !bytes.Equal(bytes.TrimRight(b, "\x00"), bytes.TrimRight(sources[n], "\x00")) {
			t.Fatalf("source %d was rebuilt wrongly", n)
		}
		have[n] = true
	}
	for _, f := range symbols {
		if r.Float64() < 0.35 {
			continue
		}
		if f.Mask == 0 {
			deliver(f.Bytes)
		}
		if err := d.Add(f, deliver); err != nil {
			t.Fatal(err)
		}
	}
	if len(have) < count-2 {
		t.Errorf("%d of %d sources were rebuilt", len(have), count)
	}
}
