package scorecard

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"larchway.example/larchway/internal/lab/sim"
)

// Load reads a card that Save wrote.
func Load(file string) (c Card, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return c, err
	}
	if err := json.Unmarshal(text, &c); err != nil {
		return c, fmt.Errorf("%s is not a scorecard: %w", file, err)
	}
	if c.Version != Version {
		return c, fmt.Errorf("%s is not a scorecard of version %d", file, Version)
	}
	return c, nil
}

// Save writes the card as JSON.
func (c Card) Save(file string) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(text, '\n'), 0o644)
}

// Find returns the card's line for the same row and kind of network as l, or an empty one.
func (c Card) Find(l Line) Line {
	if i := slices.IndexFunc(c.Lines, func(o Line) bool { return o.title() == l.title() }); i >= 0 {
		return c.Lines[i]
	}
	return Line{}
}

func (l Line) title() string {
	if l.Drawn {
		return l.Row + " (drawn)"
	}
	return l.Row
}

// PrintFigures writes a line of text for each figure, and one for the promises
// that were broken. Old is what to compare with, and may be empty.
func (l Line) PrintFigures(out io.Writer, old Line) {
	title := l.title()
	for i, f := range l.Figures {
		text := fmt.Sprintf("%-27s %-15s %6v  %-16s %-16s", title, f.Name, f.Value, fmt.Sprintf("(%v to %v)", f.Low, f.High), f.verdict())
		if j := slices.IndexFunc(old.Figures, func(o Figure) bool { return o.Name == f.Name }); j >= 0 {
			text += fmt.Sprintf(" was %-6v %-7s", old.Figures[j].Value, f.change(old.Figures[j]))
		}
		if i == 0 {
			text += fmt.Sprint(" worst seeds ", l.Worst)
		}
		fmt.Fprintln(out, strings.TrimRight(text, " "))
		title = ""
	}
	costs := make([]string, 0, 4)
	for _, m := range []sim.Measure{sim.Dials, sim.Packets, sim.Alarms, sim.Penalties} {
		cost := fmt.Sprint(m, " ", l.Measures[m].Mean)
		if was, ok := old.Measures[m]; ok {
			cost += fmt.Sprintf(" (was %v)", was.Mean)
		}
		costs = append(costs, cost)
	}
	fmt.Fprintf(out, "%27s mean %s\n", "", strings.Join(costs, ", "))
	for _, clause := range slices.Sorted(maps.Keys(l.Broken)) {
		seeds := l.Broken[clause]
		fmt.Fprintf(out, "%27s %s broken in %d of %d, such as %v\n", "", clause, len(seeds), l.Seeds, seeds[:min(len(seeds), worstShown)])
	}
}

func (f Figure) verdict() string {
	switch {
	case f.Goal < 0:
		return ""
	case f.Value <= f.Goal:
		return fmt.Sprint("goal ", f.Goal, " met")
	}
	return fmt.Sprint("goal ", f.Goal, " MISSED")
}

// change says nothing of a difference that other seeds might undo.
func (f Figure) change(old Figure) string {
	switch {
	case f.High < old.Low:
		return "better"
	case f.Low > old.High:
		return "WORSE"
	}
	return ""
}

// PrintMeasures writes every distribution, and under each the old one if there is one.
func (l Line) PrintMeasures(out io.Writer, old Line) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(w, "\tsamples\tmean\tp50\tp90\tp99\tp99.9\tmax\t")
	row := func(name any, s Summary) {
		if s.Count > 0 {
			fmt.Fprintf(w, "%v\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t\n", name, s.Count, s.Mean, s.P50, s.P90, s.P99, s.P999, s.Max)
		}
	}
	for _, m := range sim.Measures {
		row(m, l.Measures[m])
		row("was", old.Measures[m])
	}
	fmt.Fprintln(w)
	return w.Flush()
}
