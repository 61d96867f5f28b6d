package receipt

import (
	"math/rand/v2"
	"testing"
)

func TestReceiptsAreTrueAndRepeatThemselves(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var log Log
	var scratch [MaxBitmap]byte
	arrived := map[uint64]bool{}
	var news [][]uint64
	next := uint64(0)
	for range 2000 {
		var fresh []uint64
		for range 1 + random.IntN(40) {
			next += uint64(random.IntN(3))
			if n := next - min(next, uint64(random.IntN(10))); !arrived[n] {
				log.Add(0, n)
				arrived[n], fresh = true, append(fresh, n)
			}
		}
		news = append(news, fresh)
		f := log.Frame(0, 1, &scratch)
		log.Sent()
		for n := Lowest(&f); n <= f.Largest; n++ {
			if Arrived(&f, n) != arrived[n] {
				t.Fatalf("the receipt %+v is wrong about %d", f, n)
			}
		}
		for _, fresh := range news[max(0, len(news)-Repeats):] {
			for _, n := range fresh {
				if n < Lowest(&f) {
					t.Fatalf("the receipt %+v no longer speaks of %d", f, n)
				}
			}
		}
	}
}

func TestALongGapLeavesNoOldBits(t *testing.T) {
	var log Log
	for n := range uint64(window) {
		log.Add(0, n)
	}
	log.Add(0, 1<<40)
	f := log.Frame(0, 1, new([MaxBitmap]byte))
	for n := Lowest(&f); n < f.Largest; n++ {
		if Arrived(&f, n) {
			t.Fatalf("%d never arrived", n)
		}
	}
}

// Earlier receipts may be stuck on another path, however many they were.
func TestAReceiptSpeaksOfTheWholeRun(t *testing.T) {
	log := Log{Stalls: true}
	for n := range uint64(1000) {
		log.Add(0, n)
		log.Sent()
	}
	if f := log.Frame(0, 1, new([MaxBitmap]byte)); Lowest(&f) != 0 || len(f.Bitmap) > 0 {
		t.Errorf("the receipt is %+v", f)
	}
}
