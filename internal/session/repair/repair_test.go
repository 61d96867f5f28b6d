package repair

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/wire"
)

func TestAnyKSymbolsRebuildABlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pool := budget.NewPool(1 << 24)
	decoder := NewDecoder(pool.Open())
	for id := range uint64(300) {
		k := 1 + random.IntN(MaxSources)
		var encoder Encoder
		var symbols []wire.Symbol
		missing := map[string]bool{}
		for i := range k {
			source := []byte{byte(i + 1)}
			for range random.IntN(MaxSymbol) {
				source = append(source, byte(1+random.IntN(255)))
			}
			encoder.Add(source)
			symbols = append(symbols, wire.Symbol{Block: id, Index: uint64(i), Bytes: source})
			missing[string(source)] = true
		}
		for _, i := range random.Perm(MaxRepairs)[:k] {
			symbols = append(symbols, wire.Symbol{Block: id, Index: uint64(i), Count: uint64(k), Bytes: bytes.Clone(encoder.Repair(i, make([]byte, MaxSymbol)))})
		}
		random.Shuffle(len(symbols), func(i, j int) { symbols[i], symbols[j] = symbols[j], symbols[i] })

		for _, f := range symbols[:k] {
			delete(missing, string(f.Bytes))
			err := decoder.Add(0, f, func(b []byte) bool {
				delete(missing, string(bytes.TrimRight(b, "\x00")))
				return true
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		needed := slices.ContainsFunc(symbols[:k], func(f wire.Symbol) bool { return f.Count > 0 })
		if len(missing) > 0 || needed != (decoder.Report().Mask&1 == 1) {
			t.Fatalf("block %d: %d of %d sources missing, report %+v", id, len(missing), k, decoder.Report())
		}
	}
	if decoder.Expire(patience); pool.Used() != 0 {
		t.Errorf("%d bytes still held", pool.Used())
	}
}

func TestCountMeetsItsRiskWithNoneToSpare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const loss, risk, trials = 0.3, 0.02, 40_000
	failures := func(k, r int) float64 {
		failed := 0
		for range trials {
			lost := 0
			for range k + r {
				if random.Float64() < loss {
					lost++
				}
			}
			if lost > r {
				failed++
			}
		}
		return float64(failed) / trials
	}
	for _, k := range []int{1, 3, 10, 40} {
		r := Count(k, loss, 1, risk)
		if with, without := failures(k, r), failures(k, r-1); with > 1.1*risk || without < 0.9*risk {
			t.Errorf("%d+%d fails %.4f of the time, and with one fewer %.4f", k, r, with, without)
		}
	}
	if r := Count(10, 0, 1, risk); r != 0 {
		t.Errorf("a clean link pays %d repairs", r)
	}
}

func BenchmarkRepair(b *testing.B) {
	for _, k := range []int{9, 32, 64} {
		b.Run(strconv.Itoa(k), func(b *testing.B) {
			repairs, symbol := Count(k, 0.3, 1, 0.05), bytes.Repeat([]byte{7}, 1171)
			out := make([]byte, MaxSymbol)
			for b.Loop() {
				var e Encoder
				for range k {
					e.Add(symbol)
				}
				for i := range repairs {
					e.Repair(i, out)
				}
				e.Release()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*repairs), "ns/repair")
		})
	}
}
