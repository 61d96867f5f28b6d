package plot

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACurveEndsWhereItsFailuresBegin(t *testing.T) {
	var s Series
	for i := range 1000 {
		s.X = append(s.X, float64(1000-i))
		if i < 100 {
			s.X[i] = math.Inf(1)
		}
	}
	points := tail(s)
	if last := points[len(points)-1]; last.x < math.Log10(898) || last.x > math.Log10(900) || math.Abs(last.y-1) > 0.02 {
		t.Errorf("with a tenth failed, the curve ends at %+v", last)
	}
}

func TestFiguresSurviveAwkwardData(t *testing.T) {
	panels := []Panel{
		{Title: "a <b>", Series: []Series{{Name: "one point", X: []float64{5}, Y: []float64{1}}}},
		{Series: []Series{{Name: "all failed", X: []float64{math.Inf(1)}, Y: []float64{math.NaN()}}}},
		{},
	}
	path := filepath.Join(t.TempDir(), "figure.svg")
	for _, draw := range []func(string, ...Panel) error{Waits, Timeline} {
		if err := draw(path, panels...); err != nil {
			t.Fatal(err)
		}
		if svg, _ := os.ReadFile(path); !strings.Contains(string(svg), "a &lt;b&gt;") || !strings.Contains(string(svg), "all failed") {
			t.Error("the title or the legend is missing")
		}
		if draw(path+".gif", panels...) == nil || draw(path) == nil {
			t.Error("an unknown format or an empty figure was accepted")
		}
	}
}
