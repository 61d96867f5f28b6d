// Package plot draws the lab's two kinds of figure: distributions of waits, and
// quantities over time. A file's extension, .svg or .png, chooses its format.
package plot

import (
	"errors"
	"fmt"
	"image/color"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
	"gonum.org/v1/plot/vg/vgsvg"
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
	return render(path, panels, tail, func(p *plot.Plot) {
		p.X.Min, p.X.Max = p.X.Min/1.1, p.X.Max*1.1
		p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(logTicks)
		p.Y.Min, p.Y.Max = 0, maxNines
		p.Legend.Left, p.Legend.XOffs = true, 2*vg.Millimeter // where no curve goes
		p.Y.Tick.Marker = plot.ConstantTicks{
			{Value: 0, Label: "0"}, {Value: nines(0.5), Label: "50%"}, {Value: 1, Label: "90%"},
			{Value: nines(0.95), Label: "95%"}, {Value: 2, Label: "99%"}, {Value: maxNines, Label: "99.9%"},
		}
	})
}

const maxNines = 3

// nines is 1 for 90%, 2 for 99% and so on.
func nines(share float64) float64 { return min(-math.Log10(1-share), maxNines) }

// tail returns a distribution's curve, without the points too close to be seen.
func tail(s Series) (points plotter.XYs) {
	for i, x := range slices.Sorted(slices.Values(s.X)) {
		y := nines(float64(i) / float64(len(s.X)))
		if x > 0 && !math.IsInf(x, 1) && (points == nil || y-points[len(points)-1].Y > 0.005) {
			points = append(points, plotter.XY{X: x, Y: y})
		}
	}
	return points
}

// logTicks marks 1, 2 and 5 times each power of ten, in plain digits.
func logTicks(from, to float64) (ticks []plot.Tick) {
	for power := math.Pow(10, math.Floor(math.Log10(from))); power <= to; power *= 10 {
		for step := 1.0; step < 10; step++ {
			t := plot.Tick{Value: step * power}
			if step == 1 || step == 2 || step == 5 || to < 5*from {
				t.Label = strconv.FormatFloat(t.Value, 'g', 6, 64)
			}
			if from <= t.Value && t.Value <= to {
				ticks = append(ticks, t)
			}
		}
	}
	return ticks
}

// Timeline draws each series' Y against its X, leaving out values that are not
// finite. All panels share one range of X, and each Y axis includes zero.
func Timeline(path string, panels ...Panel) error {
	from, to := math.Inf(1), math.Inf(-1)
	for _, panel := range panels {
		for _, s := range panel.Series {
			if len(s.X) != len(s.Y) {
				return fmt.Errorf("series %q has %d X values and %d Y values", s.Name, len(s.X), len(s.Y))
			}
			for _, p := range finite(s) {
				from, to = min(from, p.X), max(to, p.X)
			}
		}
	}
	return render(path, panels, finite, func(p *plot.Plot) {
		p.X.Min, p.X.Max, p.Y.Min = from, to, min(p.Y.Min, 0)
	})
}

func finite(s Series) (points plotter.XYs) {
	for i, x := range s.X {
		if plotter.CheckFloats(x, s.Y[i]) == nil {
			points = append(points, plotter.XY{X: x, Y: s.Y[i]})
		}
	}
	return points
}

// palette is Okabe and Ito's, which colour-blind readers can tell apart.
var palette = []color.RGBA{
	{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255},
	{230, 159, 0, 255}, {86, 180, 233, 255}, {0, 0, 0, 255},
}

const width, panelHeight = 18 * vg.Centimeter, 8 * vg.Centimeter

func render(path string, panels []Panel, points func(Series) plotter.XYs, setAxes func(*plot.Plot)) error {
	if len(panels) == 0 {
		return errors.New("there is nothing to draw")
	}
	var canvas vg.CanvasWriterTo
	switch height := panelHeight * vg.Length(len(panels)); filepath.Ext(path) {
	case ".svg":
		canvas = vgsvg.New(width, height)
	case ".png":
		canvas = vgimg.PngCanvas{Canvas: vgimg.NewWith(vgimg.UseWH(width, height), vgimg.UseDPI(130))}
	default:
		return fmt.Errorf("%s: a figure's name must end in .svg or .png", path)
	}

	var names []string
	plots := make([][]*plot.Plot, len(panels))
	for i, panel := range panels {
		p := newPlot(panel)
		for _, s := range panel.Series {
			if !slices.Contains(names, s.Name) {
				names = append(names, s.Name)
			}
			line := &plotter.Line{XYs: points(s), LineStyle: draw.LineStyle{
				Color: palette[slices.Index(names, s.Name)%len(palette)], Width: vg.Points(1.6),
			}}
			if len(line.XYs) > 0 {
				p.Add(line)
			}
			if s.Name != "" {
				p.Legend.Add(s.Name, line)
			}
		}
		if p.X.Min <= p.X.Max { // or nothing was added
			setAxes(p)
		}
		plots[i] = []*plot.Plot{p}
	}

	whole := draw.New(canvas)
	whole.SetColor(color.White) // for pages with a dark theme
	whole.Fill(whole.Path())
	const pad = 4 * vg.Millimeter
	tiles := draw.Tiles{Rows: len(plots), Cols: 1, PadY: pad, PadTop: pad, PadBottom: pad, PadLeft: pad, PadRight: pad}
	for i, row := range plot.Align(plots, tiles, whole) {
		plots[i][0].Draw(row[0])
	}
	return save(path, canvas)
}

func newPlot(panel Panel) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = panel.Title, panel.XLabel, panel.YLabel
	for _, style := range []*draw.TextStyle{
		&p.Title.TextStyle, &p.X.Label.TextStyle, &p.Y.Label.TextStyle, &p.X.Tick.Label, &p.Y.Tick.Label, &p.Legend.TextStyle,
	} {
		style.Font.Variant, style.Font.Size = "Sans", 10
	}
	p.Legend.Top = true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	p.Add(grid)
	return p
}

func save(path string, figure io.WriterTo) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = figure.WriteTo(f)
	return errors.Join(err, f.Close())
}
