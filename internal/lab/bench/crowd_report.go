package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/dist"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/people"
)

// A PeopleReport is everything that a run on People measured.
type PeopleReport struct {
	Version int           `json:"version"`
	Started time.Time     `json:"started"`
	Cores   int           `json:"cores"`
	Profile string        `json:"profile"`
	Length  time.Duration `json:"length_ns"` // of each visit
	Tunnels []string      `json:"tunnels"`
	Skipped []string      `json:"skipped,omitempty"`
	Strain  Strain        `json:"strain"`
	Groups  []*Group      `json:"groups"`
}

// Err returns an error unless every group ran, and every Larchway kept its promises.
func (r *PeopleReport) Err() (err error) {
	failed := 0
	for _, g := range r.Groups {
		if g.Error != "" {
			failed++
		}
	}
	if failed > 0 {
		err = fmt.Errorf("%d of %d groups failed or were interrupted", failed, len(r.Groups))
	}
	for _, tunnel := range r.Tunnels {
		if verdicts := r.verdicts(tunnel); verdicts != nil && verdicts.Err() != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", tunnel, verdicts.Err()))
		}
	}
	return err
}

// verdicts merges those of a tunnel's groups. It returns nil if the checker saw none.
func (r *PeopleReport) verdicts(tunnel string) (merged *check.Report) {
	for _, g := range r.Groups {
		if g.Tunnel != tunnel || g.Verdicts == nil {
			continue
		}
		if merged == nil {
			merged = new(new(check.Checker).Check()) // every clause, with no case
		}
		merged.Add(*g.Verdicts)
	}
	return merged
}

// A cohort is some users, whose figures make one row.
type cohort struct {
	name string
	has  func(*User) bool
}

var everyone = cohort{"all", func(*User) bool { return true }}

// circumstances cut across the classes, and overlap.
var circumstances = []cohort{
	{"UDP passes", func(u *User) bool { return !u.NoUDP && u.UDPEnds == 0 }},
	{"loses UDP", func(u *User) bool { return u.UDPEnds > 0 }},
	{"no UDP, no proxy", func(u *User) bool { return u.NoUDP && u.Proxy == "" }},
	{"no UDP, a proxy", func(u *User) bool { return u.NoUDP && u.Proxy != "" }},
	{"no UDP, conntrack", func(u *User) bool { return u.NoUDP && u.Checked }},
	{"a neighbour", func(u *User) bool { return u.Neighbour != "" }},
	{"a policer", func(u *User) bool { return u.Policed > 0 }},
}

func classes() (list []cohort) {
	for _, c := range people.Classes {
		list = append(list, cohort{c.Name, func(u *User) bool { return u.Class == c.Name }})
	}
	return append(list, everyone)
}

// pooled are a cohort's figures. Its waits are taken over all its users' samples together.
type pooled struct {
	users                           int
	fetches, floors, settled, pages load.Waits
	// The call is the percentage of packets on time, both ways. The download is the median user's Mbit/s.
	call, download float64
}

func (r *PeopleReport) pool(tunnel string, c cohort) (p pooled) {
	var fetches, floors, settled, pages []load.Sample
	var downloads []float64
	for _, g := range r.Groups {
		for _, u := range g.Users {
			if g.Tunnel != tunnel || !g.measured || !c.has(u) {
				continue
			}
			p.users++
			fetches = append(fetches, u.fetches...)
			floors = append(floors, u.floors...)
			settled = append(settled, u.settled...)
			pages = append(pages, u.pages...)
			downloads = append(downloads, u.Load.Download.Mbit)
			up, down := u.Load.Call.OnTime()
			p.call += (up + down) / 2
		}
	}
	p.fetches, p.floors = load.Summarize(fetches), load.Summarize(floors)
	p.settled, p.pages = load.Summarize(settled), load.Summarize(pages)
	p.call /= float64(max(p.users, 1))
	p.download = dist.Of(downloads).Percentile(50)
	return p
}

// Markdown returns the checker's verdicts and the tables. Its last lines give each tunnel's fetch p50 and p99.
func (r *PeopleReport) Markdown() string {
	var out strings.Builder
	fmt.Fprintf(&out, "Each user was a newcomer, and stayed for %v. Waits are in ms, and a p99 of under %d samples has a star.\n", r.Length, load.EnoughForP99)
	fmt.Fprintf(&out, "The limit is that of the same fetches, alone on the same links. Settled fetches leave out each user's first %v.\n\n", settledAfter)
	for _, g := range r.Groups {
		if g.Error != "" {
			fmt.Fprintf(&out, "FAILED %v: %s\n\n", g, g.Error)
		}
	}
	for _, tunnel := range r.Tunnels {
		fmt.Fprintf(&out, "## %s\n\n", tunnel)
		r.writeVerdicts(&out, tunnel)
		r.writeCauses(&out, tunnel)
		r.writeRows(&out, tunnel, "circumstance", circumstances)
		r.writeRows(&out, tunnel, "class", classes())
	}
	fmt.Fprintln(&out, r.Strain)
	for _, tunnel := range r.Tunnels {
		p := r.pool(tunnel, everyone)
		if p.fetches.Count == 0 {
			fmt.Fprintf(&out, "%s: no fetch was measured\n", tunnel)
			continue
		}
		fmt.Fprintf(&out, "%s: fetch p50 %v, p99 %v over %d fetches of %d users, %d failed; limit p50 %v, p99 %v\n",
			tunnel, p.fetches.P50, p.fetches.P99, p.fetches.Count, p.users, p.fetches.Failed, p.floors.P50, p.floors.P99)
	}
	return out.String()
}

func (r *PeopleReport) writeVerdicts(out *strings.Builder, tunnel string) {
	verdicts := r.verdicts(tunnel)
	if verdicts == nil {
		return
	}
	held := 0
	for _, v := range verdicts.Verdicts {
		switch v.Outcome {
		case check.Held:
			held++
		case check.Broken:
			fmt.Fprintf(out, "%s is BROKEN in %d of %d cases.\n", v.ID, v.Violations, v.Cases)
		}
	}
	fmt.Fprintf(out, "%d clauses held.\n\n", held)
}

func (r *PeopleReport) writeRows(out *strings.Builder, tunnel, title string, cohorts []cohort) {
	rows := [][]string{{title, "users", "p50", "limit", "p99", "limit", "failed", "settled p99", "page p95", "call", "Mbit/s"}}
	for _, c := range cohorts {
		p := r.pool(tunnel, c)
		if p.fetches.Count == 0 {
			continue
		}
		rows = append(rows, []string{
			c.name, fmt.Sprint(p.users),
			waitCell(p.fetches, p.fetches.P50), waitCell(p.floors, p.floors.P50),
			p99Cell(p.fetches), waitCell(p.floors, p.floors.P99),
			fmt.Sprintf("%.2f%%", 100*float64(p.fetches.Failed)/float64(p.fetches.Count)),
			p99Cell(p.settled), waitCell(p.pages, p.pages.P95),
			fmt.Sprintf("%.0f%%", p.call), fmt.Sprintf("%.1f", p.download),
		})
	}
	if len(rows) > 1 {
		writeTable(out, rows)
	}
}

// waitCell writes one percentile of some waits.
func waitCell(of load.Waits, w load.Wait) string {
	if of.Count == 0 {
		return "-"
	}
	return strings.TrimSuffix(w.String(), " ms")
}

func p99Cell(w load.Waits) string {
	if 0 < w.Count && w.Count < load.EnoughForP99 {
		return waitCell(w, w.P99) + "*"
	}
	return waitCell(w, w.P99)
}

// save writes the tables, and every user's link and numbers.
func (r *PeopleReport) save(dir string) error {
	numbers, err := json.MarshalIndent(r, "", "  ")
	return errors.Join(err,
		os.WriteFile(filepath.Join(dir, "results.json"), numbers, 0o644),
		os.WriteFile(filepath.Join(dir, "results.md"), []byte(r.Markdown()), 0o644))
}
