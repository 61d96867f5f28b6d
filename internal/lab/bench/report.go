package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/plot"
)

// A Report is everything that one run of the bench measured.
type Report struct {
	Version   int        `json:"version"`
	Started   time.Time  `json:"started"`
	Cores     int        `json:"cores"`
	Lag       load.Wait  `json:"timer_lag_p99_ms"` // how late the bench's own timers fired
	Scenarios []Scenario `json:"scenarios"`
	Trials    []*Trial   `json:"trials"`
	Skipped   []string   `json:"skipped,omitempty"` // tunnels, and why
}

const maxLag = load.Wait(3 * time.Millisecond)

// Err returns an error unless every trial ran, and every Larchway in them kept
// its promises. Another tunnel's failures are figures, not errors.
func (r *Report) Err() error {
	bad := 0
	for _, t := range r.Trials {
		if t.Error != "" {
			bad++
		}
	}
	if bad > 0 {
		return fmt.Errorf("%d of %d trials failed or were interrupted", bad, len(r.Trials))
	}
	return nil
}

// An entry is one tunnel's finished trials in one scenario.
type entry struct {
	tunnel string
	trials []*Trial
}

func (r *Report) entries(s Scenario) (list []entry) {
	for _, t := range r.Trials {
		if t.Scenario != s.Name {
			continue
		}
		i := slices.IndexFunc(list, func(e entry) bool { return e.tunnel == t.Tunnel })
		if i < 0 {
			i, list = len(list), append(list, entry{tunnel: t.Tunnel})
		}
		if t.stats != nil {
			list[i].trials = append(list[i].trials, t)
		}
	}
	return list
}

// Markdown returns a table for each scenario, and one grid for the sweep.
func (r *Report) Markdown() string {
	var out strings.Builder
	grid := [][]string{{"cell", "tunnel"}}
	for _, f := range sweepFigures {
		grid[0] = append(grid[0], f.name)
	}
	for _, s := range r.Scenarios {
		if s.Group == Sweep {
			grid = append(grid, r.gridRows(s)...)
			continue
		}
		fmt.Fprintf(&out, "%s: %s; %v on `%s`\n\n", s.Name, s.About, s.duration, s.Network)
		writeTable(&out, r.figureRows(s))
		out.WriteString(r.drawnLinks(s))
	}
	if len(grid) > 1 {
		writeTable(&out, grid)
	}

	out.WriteString("Waits are over all seeds' samples, and other figures are medians; brackets give the range over seeds.\n")
	fmt.Fprintf(&out, "A star marks a p99 from fewer than %d samples, or a p99.9 from fewer than ten times that. The machine has %d cores; timers were %v late at p99.\n", load.EnoughForP99, r.Cores, r.Lag)
	if r.Lag > maxLag {
		out.WriteString("\nThe machine was too busy, and the waits are inflated. Stop other work, or lower --parallel.\n")
	}
	for _, skipped := range r.Skipped {
		fmt.Fprintf(&out, "\nSkipped %s.\n", skipped)
	}
	for _, t := range r.Trials {
		if t.Error != "" && t.Error != interrupted {
			fmt.Fprintf(&out, "\nFAILED %v: %s\n", t, t.Error)
		}
	}
	return out.String()
}

func (r *Report) figureRows(s Scenario) [][]string {
	entries := r.entries(s)
	rows := [][]string{{""}}
	for _, e := range entries {
		rows[0] = append(rows[0], fmt.Sprintf("%s (runs: %d)", e.tunnel, len(e.trials)))
	}
	for _, f := range s.figures {
		row := []string{f.name}
		for _, e := range entries {
			value, spread := f.over(e.trials)
			row = append(row, value+spread)
		}
		if !f.optional || slices.ContainsFunc(row[1:], func(cell string) bool { return cell != "-" }) {
			rows = append(rows, row)
		}
	}
	return rows
}

// drawnLinks describes each seed's link and load, unless all seeds have the same and it is the scenario's own.
func (r *Report) drawnLinks(s Scenario) string {
	var lines, links []string
	for _, t := range r.Trials {
		if t.Scenario != s.Name || t.Link == "" {
			continue
		}
		line := fmt.Sprintf("- Seed %d: %s", t.Seed, t.Link)
		if mix := t.scenario.mix; mix != s.mix {
			line, links = line+fmt.Sprintf("; %.2g fetches and %.2g pages a second", mix.Fetches, mix.Pages), append(links, "")
		}
		lines, links = append(lines, line+".\n"), append(links, t.Link)
	}
	if len(slices.Compact(links)) < 2 {
		return ""
	}
	return strings.Join(slices.Compact(lines), "") + "\n"
}

func (r *Report) gridRows(s Scenario) (rows [][]string) {
	for _, e := range r.entries(s) {
		row := []string{strings.TrimPrefix(s.Name, Sweep+"-"), e.tunnel}
		for _, f := range s.figures {
			value, _ := f.over(e.trials)
			row = append(row, value)
		}
		rows = append(rows, row)
	}
	return rows
}

// writeTable writes Markdown that also lines up in a terminal.
func writeTable(out *strings.Builder, rows [][]string) {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	for _, row := range slices.Insert(rows, 1, slices.Repeat([]string{"---"}, len(rows[0]))) {
		fmt.Fprintf(w, "| %s\t|\n", strings.Join(row, "\t| "))
	}
	w.Flush()
	out.WriteByte('\n')
}

// List describes the built-in scenarios.
func List() string {
	rows := [][]string{{"scenario", "group", "length", "peers", "network", "load"}}
	for _, s := range Scenarios() {
		rows = append(rows, []string{s.Name, s.Group, s.duration.String(), strings.Join(s.peers, " "), shorten(s.Network), s.About})
	}
	rows = append(rows, []string{People, "", peopleLength.String(), "", "a link for each user", mainJob + ", for each of --users"})
	var out strings.Builder
	writeTable(&out, rows)
	return out.String()
}

func shorten(network string) string {
	if len(network) > 72 {
		return network[:69] + "..."
	}
	return network
}

// save writes the tables, every trial's numbers, and the scenarios' plots.
func (r *Report) save(dir string) error {
	var numbers bytes.Buffer
	encoder := json.NewEncoder(&numbers)
	encoder.SetIndent("", "  ")
	err := errors.Join(encoder.Encode(r),
		os.WriteFile(filepath.Join(dir, "results.json"), numbers.Bytes(), 0o644),
		os.WriteFile(filepath.Join(dir, "results.md"), []byte(r.Markdown()), 0o644))
	for _, s := range r.Scenarios {
		if panels := r.panels(s); panels != nil {
			err = errors.Join(err, plot.Waits(filepath.Join(dir, s.Name+".svg"), panels...))
		}
	}
	return err
}

func (r *Report) panels(s Scenario) (panels []plot.Panel) {
	for _, kind := range []load.Kind{load.Fetch, load.Page, load.BigPage} {
		panel := plot.Panel{Title: fmt.Sprintf("%s: wait for a %s", s.Name, kind), XLabel: "milliseconds", YLabel: "share finished"}
		for _, e := range r.entries(s) {
			series := plot.Series{Name: e.tunnel}
			for _, sample := range samples(e.trials, kind) {
				series.X = append(series.X, sample.Wait.Milliseconds())
			}
			if series.X != nil {
				panel.Series = append(panel.Series, series)
			}
		}
		if panel.Series != nil {
			panels = append(panels, panel)
		}
	}
	return panels
}
