package check

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// A moment is one line of a timeline.
type moment struct {
	at         time.Time
	kind, text string
}

// Timeline writes all that concerns one client, a line each and in order of time:
// its events, flows and streams, the faults that hit it or everyone, and its
// violations. Streams and stalls stand where they began.
func (k *Checker) Timeline(out io.Writer, name string) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	own := k.clients[name]
	if own == nil {
		return fmt.Errorf("the history has no client %q", name)
	}
	var moments []moment
	for _, r := range slices.Concat(k.faults, own.faults, own.flows, own.events, own.calls, own.streams) {
		moments = append(moments, k.momentsOf(r)...)
	}
	newClient(*own, faultsOf(k.faults), k.dests).check(newJudge(func(clause string, v Example) {
		last := slices.MaxFunc(v.Records, func(a, b record) int { return a.Time.Compare(b.Time) })
		moments = append(moments, moment{last.Time, string(Broken), clause + ": " + v.What})
	}))
	slices.SortStableFunc(moments, func(a, b moment) int { return a.at.Compare(b.at) })

	w := bufio.NewWriter(out)
	for _, m := range moments {
		fmt.Fprintf(w, "%s %-6s %s\n", clock(m.at), m.kind, m.text)
	}
	return w.Flush()
}

func (k *Checker) momentsOf(r record) []moment {
	switch {
	case r.Event != nil:
		return []moment{{r.Time, "event", brief(r.Event)}}
	case r.Flow != nil:
		return []moment{{r.Time, "flow", brief(r.Flow)}}
	case r.Fault != nil:
		f := *r.Fault
		f.Until = time.Time{}
		text := brief(f)
		if !r.Fault.Until.IsZero() {
			text += " until=" + clock(r.Fault.Until)
		}
		return []moment{{r.Time, "fault", text}}
	case r.Datagrams != nil:
		d := r.Datagrams
		return []moment{{d.Start, "call", fmt.Sprintf("until %s: sent %d, received %d", clock(r.Time), d.Sent, d.Received)}}
	}
	s := r.Stream
	title := fmt.Sprint(s.Kind, " ", s.ID)
	text := title + " " + account(r)
	if dest, ok := k.dests[s.ID]; ok {
		text += fmt.Sprintf("; destination from %s %s", clock(dest.Stream.Start), account(dest))
	}
	moments := []moment{{s.Start, "stream", text}}
	for _, stall := range s.Stalls {
		moments = append(moments, moment{stall.From, "stall", fmt.Sprintf("%s until %s: %v", title, clock(stall.To), round(stall.Length()))})
	}
	return moments
}

// account tells how one side's stream went.
func account(r record) string {
	s := r.Stream
	return fmt.Sprintf("until %s: wrote %d %s, read %d %s", clock(r.Time), s.Wrote, s.WriteEnd, s.Read, s.ReadEnd)
}

// brief gives a flat struct's JSON with less punctuation, and no name for its first field.
func brief(v any) string {
	text, _ := json.Marshal(v) // records always marshal
	_, fields, _ := strings.Cut(strings.Trim(string(text), "{}"), ":")
	return strings.NewReplacer(`":`, "=", `,"`, " ", `"`, "", `\u003e`, ">").Replace(fields)
}
