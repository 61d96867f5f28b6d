// Package plot draws the lab's two kinds of figure as SVG: distributions of
// waits, and quantities over time. It uses no plotting library, because the lab
// is in the same program as the client, and a library's fonts and tables cost
// every client 3 MB of memory.
package plot

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

// A Panel is one set of axes. Panels are drawn one above another.
type Panel struct {
	Title, XLabel, YLabel string
	Series                []Series
}

// A Series is a named line. Series with the same name have the same colour.
type Series struct {
	Name string
	// For Waits, X holds the samples in any order, with +Inf for a failure.
	X, Y []float64
}

// Waits draws each series' X as a curve of the share of samples that took no
// longer. The share's axis stretches the tail, and a curve ends where its
// failures begin.
func Waits(path string, panels ...Panel) error {
	shares := axis{from: 0, to: maxNines, ticks: []tick{
		{0, "0"}, {nines(0.5), "50%"}, {1, "90%"}, {nines(0.95), "95%"}, {2, "99%"}, {maxNines, "99.9%"},
	}}
	return render(path, panels, tail, func(x, _ extent) (axis, axis) { return logAxis(x), shares })
}

const maxNines = 3

// nines is 1 for 90%, 2 for 99% and so on.
func nines(share float64) float64 { return min(-math.Log10(1-share), maxNines) }

// tail returns a distribution's curve, without the points too close to be seen.
// Its x is the logarithm of the wait.
func tail(s Series) (points []point) {
	for i, x := range slices.Sorted(slices.Values(s.X)) {
		y := nines(float64(i) / float64(len(s.X)))
		if x > 0 && !math.IsInf(x, 1) && (points == nil || y-points[len(points)-1].y > 0.005) {
			points = append(points, point{math.Log10(x), y})
		}
	}
	return points
}

// Timeline draws each series' Y against its X, leaving out values that are not
// finite. All panels share one range of X, and each Y axis includes zero.
func Timeline(path string, panels ...Panel) error {
	var times extent
	for _, panel := range panels {
		for _, s := range panel.Series {
			if len(s.X) != len(s.Y) {
				return fmt.Errorf("series %q has %d X values and %d Y values", s.Name, len(s.X), len(s.Y))
			}
			for _, p := range finite(s) {
				times.add(p.x)
			}
		}
	}
	return render(path, panels, finite, func(_, y extent) (axis, axis) {
		y.add(0)
		y.add(y.to * 1.05)
		return linearAxis(times), linearAxis(y)
	})
}

func finite(s Series) (points []point) {
	for i, x := range s.X {
		if sum := x + s.Y[i]; !math.IsNaN(sum) && !math.IsInf(sum, 0) {
			points = append(points, point{x, s.Y[i]})
		}
	}
	return points
}

// An extent is the range of the values added to it.
type extent struct {
	from, to float64
	any      bool
}

func (e *extent) add(v float64) {
	if !e.any {
		*e = extent{v, v, true}
	}
	e.from, e.to = min(e.from, v), max(e.to, v)
}

// linearAxis has up to eight ticks, 1, 2 or 5 times a power of ten apart.
func linearAxis(e extent) axis {
	a := axis{from: e.from, to: e.to}
	if a.to == a.from {
		a.to++
	}
	least := (a.to - a.from) / 8
	power := math.Pow(10, math.Floor(math.Log10(least)))
	steps := []float64{power, 2 * power, 5 * power, 10 * power}
	i, _ := slices.BinarySearch(steps[:3], least)
	for n := math.Ceil(a.from / steps[i]); n*steps[i] <= a.to && len(a.ticks) <= 8; n++ {
		a.ticks = append(a.ticks, tick{n * steps[i], digits(n * steps[i])})
	}
	return a
}

// logAxis takes logarithms, and labels 1, 2 and 5 times each power of ten.
func logAxis(e extent) axis {
	a := axis{from: e.from - 0.04, to: e.to + 0.04}
	for power := math.Floor(a.from); power <= a.to; power++ {
		for step := 1.0; step < 10; step++ {
			t := tick{at: power + math.Log10(step)}
			if step == 1 || step == 2 || step == 5 || a.to-a.from < 1 {
				t.label = digits(step * math.Pow(10, power))
			}
			if a.from <= t.at && t.at <= a.to {
				a.ticks = append(a.ticks, t)
			}
		}
	}
	return a
}

func digits(v float64) string { return strconv.FormatFloat(v, 'g', 6, 64) }
