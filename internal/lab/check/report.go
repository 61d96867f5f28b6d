package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// An Outcome is what a history says about one clause.
type Outcome string

// The outcomes.
const (
	Held         Outcome = "held"
	Broken       Outcome = "BROKEN"
	NotExercised Outcome = "not exercised" // the run had no case of it
	NotVisible   Outcome = "not visible"   // no history can show it
)

// A Verdict is the judgement of one clause.
type Verdict struct {
	Clause
	Outcome    Outcome `json:"outcome"`
	Cases      int     `json:"cases"`
	Violations int     `json:"violations"`
	// Extreme tells how near to its limit the run took the clause.
	Extreme string `json:"extreme,omitempty"`
	// Example is the smallest violation: the one with the fewest records, then
	// the fewest bytes read, then the earliest.
	Example *Example `json:"example,omitempty"`

	// Longest is what Extreme describes.
	Longest time.Duration `json:"longest_ns,omitempty"`
}

// An Example is a violation, and the records that show it.
type Example struct {
	Client  string           `json:"client,omitempty"` // its records may all be faults that hit everyone
	What    string           `json:"what"`
	Records []history.Record `json:"records"`

	Hardship Hardship `json:"hardship,omitempty"`
}

func compareEvidence(a, b []record) int {
	bytes := func(list []record) (n int64) {
		for _, r := range list {
			if r.Stream != nil {
				n += r.Stream.Read
			}
		}
		return n
	}
	return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(bytes(a), bytes(b)), a[0].Time.Compare(b[0].Time))
}

// A judge keeps the score for each clause, by its id.
type judge struct {
	clauses map[string]*Verdict
	each    func(clause string, violation Example) // may be nil
	client  string                                 // who is being judged, if anyone
	Counts
}

func newJudge(each func(string, Example)) *judge {
	j := &judge{clauses: map[string]*Verdict{}, each: each}
	for _, c := range Clauses {
		j.clauses[c.ID] = &Verdict{Clause: c}
	}
	return j
}

// count notes cases to which a clause applied.
func (j *judge) count(id string, n int) { j.clauses[id].Cases += n }

// measure keeps the longest of some durations.
func (j *judge) measure(id, what string, d time.Duration) {
	if v := j.clauses[id]; d > v.Longest {
		v.Longest, v.Extreme = d, fmt.Sprint(what, " ", round(d))
	}
}

func (j *judge) fail(id string, evidence []record, format string, args ...any) {
	j.failIn("", id, evidence, format, args...)
}

// failIn is fail for a violation that may have come in a hardship.
func (j *judge) failIn(h Hardship, id string, evidence []record, format string, args ...any) {
	v, e := j.clauses[id], Example{j.client, fmt.Sprintf(format, args...), slices.Clone(evidence), h}
	v.Violations++
	if h != "" {
		e.What += " (" + string(h) + ")"
	}
	if j.each != nil {
		j.each(id, e)
	}
	if v.Example == nil || compareEvidence(evidence, v.Example.Records) < 0 {
		v.Example = &e
	}
}

func (j *judge) verdicts() (list []Verdict) {
	for _, c := range Clauses {
		v := *j.clauses[c.ID]
		v.Cases = max(v.Cases, v.Violations)
		switch {
		case v.Unseen != "":
			v.Outcome = NotVisible
		case v.Violations > 0:
			v.Outcome = Broken
		case v.Cases == 0:
			v.Outcome = NotExercised
		default:
			v.Outcome = Held
		}
		list = append(list, v)
	}
	return list
}

// A Report has a verdict for each of Clauses, in order.
type Report struct {
	Version  int       `json:"version"`
	Records  int       `json:"records"`
	Clients  int       `json:"clients"`
	Verdicts []Verdict `json:"verdicts"`
	Notes    []string  `json:"notes,omitempty"`
	Counts   Counts    `json:"counts"`
}

// Counts are of things that break no clause by themselves, but that have a price.
type Counts struct {
	FalseAlarms  int `json:"false_alarms"`  // healthy quic carriers that were abandoned
	ForcedAlarms int `json:"forced_alarms"` // those of them that a late link forced
	Excused      int `json:"excused_flows"` // old flows that a NAT made look new
	// Forgiven flows were a seventh, or within a second of another, and passed only by the rule for those.
	Forgiven  int `json:"forgiven_flows"`
	Penalties int `json:"penalties"` // that the middlebox imposed
}

// Add adds other counts to c.
func (c *Counts) Add(o Counts) {
	c.FalseAlarms += o.FalseAlarms
	c.ForcedAlarms += o.ForcedAlarms
	c.Excused += o.Excused
	c.Forgiven += o.Forgiven
	c.Penalties += o.Penalties
}

func (c Counts) String() string {
	return fmt.Sprintf("%d moved flows excused, %d flows over the limit for that reason, %d penalties, %d false alarms (%d forced by the link)",
		c.Excused, c.Forgiven, c.Penalties, c.FalseAlarms, c.ForcedAlarms)
}

// Add merges in the report on other clients of the same run.
func (r *Report) Add(o Report) {
	r.Records += o.Records
	r.Clients += o.Clients
	r.Counts.Add(o.Counts)
	for _, from := range o.Verdicts {
		i := slices.IndexFunc(r.Verdicts, func(v Verdict) bool { return v.ID == from.ID })
		if i < 0 {
			continue
		}
		v := &r.Verdicts[i]
		v.Cases += from.Cases
		v.Violations += from.Violations
		v.Example = cmp.Or(v.Example, from.Example)
		if from.Longest > v.Longest {
			v.Longest, v.Extreme = from.Longest, from.Extreme
		}
		if from.Outcome == Broken || v.Outcome == NotExercised {
			v.Outcome = from.Outcome
		}
	}
}

// Err returns an error if a clause was broken, if none was exercised, or if a
// required one was not. A requirement is a clause's id, or a promise such as
// "P5" for all of its visible clauses.
func (r Report) Err(required ...string) error {
	var broken, missing []string
	for _, v := range r.Verdicts {
		if v.Outcome == Broken {
			broken = append(broken, fmt.Sprintf("%s (%s)", v.ID, v.Example.What))
		}
	}
	for _, want := range required {
		known := false
		for _, v := range r.Verdicts {
			if v.ID == want || strings.HasPrefix(v.ID, want+".") {
				if known = true; v.Outcome == NotExercised {
					missing = append(missing, v.ID)
				}
			}
		}
		if !known {
			return fmt.Errorf("there is no promise or clause %q", want)
		}
	}
	switch {
	case broken != nil:
		return fmt.Errorf("broken: %s", strings.Join(broken, ", "))
	case missing != nil:
		return fmt.Errorf("not exercised: %s", strings.Join(missing, ", "))
	case !slices.ContainsFunc(r.Verdicts, func(v Verdict) bool { return v.Outcome == Held }):
		return fmt.Errorf("the %d records exercise no promise", r.Records)
	}
	return nil
}

// Table writes the verdicts, and then each counter-example, for people.
func (r Report) Table(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "records: %d; clients: %d\n\nclause\tverdict\tcases\t\n", r.Records, r.Clients)
	for _, v := range r.Verdicts {
		text := v.Text
		if aside := v.Unseen + v.Extreme; aside != "" {
			text += " (" + aside + ")"
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", v.ID, v.Outcome, v.Cases, text)
	}
	fmt.Fprintf(w, "\n%v.", r.Counts)
	for _, note := range r.Notes {
		fmt.Fprintf(w, "\nNote: %s.", note)
	}
	fmt.Fprintln(w)
	for _, v := range r.Verdicts {
		if v.Example == nil {
			continue
		}
		fmt.Fprintf(w, "%s, the smallest of %d: %s", v.ID, v.Violations, v.Example.What)
		if v.Example.Client != "" {
			fmt.Fprintf(w, " (%s)", v.Example.Client)
		}
		fmt.Fprintln(w)
		for _, rec := range v.Example.Records {
			line, err := json.Marshal(rec)
			if err != nil {
				return err
			}
			fmt.Fprintf(w, "  %s\n", line)
		}
	}
	return w.Flush()
}
