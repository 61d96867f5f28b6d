package plot

import (
	"bytes"
	"errors"
	"fmt"
	"html"
	"os"
	"path/filepath"
	"slices"
)

type point struct{ x, y float64 }

type tick struct {
	at    float64
	label string
}

// An axis has from < to.
type axis struct {
	from, to float64
	ticks    []tick
}

// share returns how far along the axis v lies, from 0 to 1.
func (a axis) share(v float64) float64 { return (v - a.from) / (a.to - a.from) }

// A panel's size and the edges of its axes, in pixels.
const (
	width, height            = 720, 310
	left, right, top, bottom = 70, 695, 52, 265
)

// palette is Okabe and Ito's, which colour-blind readers can tell apart.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000"}

// A figure is an SVG document being written.
type figure struct {
	bytes.Buffer
	names []string // of the series so far, in the order of their colours
}

// render draws each series' points, on the axes chosen for its panel's extents.
func render(path string, panels []Panel, points func(Series) []point, axes func(x, y extent) (axis, axis)) error {
	if len(panels) == 0 {
		return errors.New("there is nothing to draw")
	}
	if filepath.Ext(path) != ".svg" {
		return fmt.Errorf("%s: a figure's name must end in .svg", path)
	}
	f := new(figure)
	f.tag(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12">`,
		width, height*len(panels))
	f.tag(`<rect width="100%%" height="100%%" fill="white"/>`) // for pages with a dark theme
	for i, panel := range panels {
		var lines [][]point
		var xs, ys extent
		for _, s := range panel.Series {
			lines = append(lines, points(s))
		}
		for _, p := range slices.Concat(lines...) {
			xs.add(p.x)
			ys.add(p.y)
		}
		x, y := axes(xs, ys)
		f.tag(`<g transform="translate(0 %d)">`, i*height)
		f.frame(panel, x, y)
		f.lines(panel, lines, x, y)
		f.tag(`</g>`)
	}
	f.tag(`</svg>`)
	return os.WriteFile(path, f.Bytes(), 0o644)
}

func (f *figure) tag(format string, args ...any) { fmt.Fprintf(f, format+"\n", args...) }

func (f *figure) text(x, y float64, anchor, text string) {
	f.tag(`<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`, x, y, anchor, html.EscapeString(text))
}

func across(x axis, v float64) float64 { return left + x.share(v)*(right-left) }
func up(y axis, v float64) float64     { return bottom - y.share(v)*(bottom-top) }

// frame draws the titles, the grid and the axes.
func (f *figure) frame(panel Panel, x, y axis) {
	f.tag(`<text x="%d" y="22" font-weight="bold">%s</text>`, left, html.EscapeString(panel.Title))
	f.text((left+right)/2, bottom+36, "middle", panel.XLabel)
	f.tag(`<g transform="rotate(-90)">`)
	f.text(-(top+bottom)/2, 18, "middle", panel.YLabel)
	f.tag(`</g>`)
	for _, t := range x.ticks {
		f.tag(`<path d="M%.1f %dV%d" stroke="#e1e1e1"/>`, across(x, t.at), top, bottom)
		f.text(across(x, t.at), bottom+17, "middle", t.label)
	}
	for _, t := range y.ticks {
		f.tag(`<path d="M%d %.1fH%d" stroke="#e1e1e1"/>`, left, up(y, t.at), right)
		f.text(left-6, up(y, t.at)+4, "end", t.label)
	}
	f.tag(`<path d="M%d %dV%dH%d" stroke="#444" fill="none"/>`, left, top, bottom, right)
}

// lines draws the series, and their legend as a row above the axes.
func (f *figure) lines(panel Panel, lines [][]point, x, y axis) {
	legend := fmt.Sprintf(`<text x="%d" y="%d" xml:space="preserve">`, left, top-11)
	for i, s := range panel.Series {
		if !slices.Contains(f.names, s.Name) {
			f.names = append(f.names, s.Name)
		}
		colour := palette[slices.Index(f.names, s.Name)%len(palette)]
		var points []byte
		for _, p := range lines[i] {
			points = fmt.Appendf(points, "%.1f,%.1f ", across(x, p.x), up(y, p.y))
		}
		f.tag(`<polyline points="%s" stroke="%s" stroke-width="2" stroke-linejoin="round" fill="none"/>`, points, colour)
		if s.Name != "" {
			legend += fmt.Sprintf(`<tspan fill="%s">■</tspan> %s     `, colour, html.EscapeString(s.Name))
		}
	}
	f.tag(`%s</text>`, legend)
}
