package dist

import (
	"math"
	"testing"
)

func TestPercentilesAreByNearestRank(t *testing.T) {
	samples := make([]float64, 1000)
	for i := range samples {
		samples[i] = float64(1000 - i)
	}
	samples[0] = math.Inf(1)
	for percent, want := range map[float64]float64{0: 1, 50: 500, 99: 990, 99.9: 999, 99.91: math.Inf(1), 100: math.Inf(1)} {
		if got := Of(samples).Percentile(percent); got != want {
			t.Errorf("p%v is %v, want %v", percent, got, want)
		}
	}
	if got := Of([]int(nil)).Percentile(50); got != 0 {
		t.Errorf("the median of nothing is %v", got)
	}
}
