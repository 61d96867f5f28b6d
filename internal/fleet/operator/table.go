package operator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// String returns the survey as two tables, and then what needs attention.
func (s Survey) String() string {
	var b bytes.Buffer
	t := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "EXIT\tADDRESS\tZONE\tHEALTH\tSESSIONS\tMBIT/S\tMEMORY\tFULL\tUPTIME\tVERSION")
	for _, e := range s.Exits {
		load := "-\t-\t-\t-\t-"
		if e.answered() {
			load = fmt.Sprintf("%d\t%.1f\t%s\t%.0f%%\t%s", e.Load.Sessions, float64(e.Load.BitsPerSecond)/1e6,
				humanize.IBytes(uint64(max(e.Load.MemoryBytes, 0))), 100*e.Load.Fullness, time.Duration(e.UptimeSeconds)*time.Second)
		}
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\t%s\t%s\n", e.Name, e.Addr, cmp.Or(e.Zone, "-"), e.Health, load, e.release())
	}
	fmt.Fprintln(t, "\nRELAY\tADDRESS\tPOOL\tHEALTH\tCARRIERS\tMBIT/S\tFULL\tTO CLIENTS\tWORKED\tUNREACHABLE\tFROZE\tVERSION")
	for _, r := range s.Relays {
		load := "-\t-\t-"
		if r.Runs() {
			load = fmt.Sprintf("%d\t%.1f\t%.0f%%", r.Load.Carriers, float64(r.Load.BitsPerSecond)/1e6, 100*r.Load.Fullness)
		}
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n", r.Name, r.Addr, cmp.Or(r.Pool, "-"), r.Health, load, r.Looks,
			r.QUIC.Worked+r.TLS.Worked, r.QUIC.Unreachable+r.TLS.Unreachable, r.QUIC.Froze+r.TLS.Froze, r.release())
	}
	_ = t.Flush() // a bytes.Buffer takes everything
	if notes := s.Notes(); len(notes) > 0 {
		fmt.Fprintf(&b, "\n%s\n", strings.Join(notes, "\n"))
	}
	return b.String()
}

func (n NodeState) release() string { return cmp.Or(n.Load.Sane().Release, "-") }

// ownNotes are quoted, because the words are the node's and go to a terminal.
func (n NodeState) ownNotes() (notes []string) {
	if n.Load.DiskFault != "" {
		notes = append(notes, fmt.Sprintf("%s reports %q", n.Name, n.Load.DiskFault))
	}
	if n.Load.Behind != "" {
		notes = append(notes, fmt.Sprintf("%s cannot serve what clients are told of it, and needs its latest file, address or certificate: %q", n.Name, n.Load.Behind))
	} else if n.Health == HealthCutOff {
		notes = append(notes, n.Name+` has no trunk. If a relay sends from an address that the exits' firewalls do not know, give it with "larchway node set --machine"`)
	}
	if n.Load.Pending != "" {
		notes = append(notes, fmt.Sprintf("%s does not run on its latest settings: %q", n.Name, n.Load.Pending))
	}
	if older := n.Load.Older; len(older) > 0 {
		notes = append(notes, fmt.Sprintf("%s has %d older process(es) still at work, of versions %q", n.Name, len(older), slices.Sorted(slices.Values(older))))
	}
	for _, r := range n.Load.Shares {
		notes = append(notes, fmt.Sprintf("%s reports %q", n.Name, r))
	}
	return notes
}

// Notes returns what needs attention, in sentences.
func (s Survey) Notes() (notes []string) {
	var behind, partial, blocked []string
	for _, e := range s.Exits {
		if e.Error != "" {
			notes = append(notes, fmt.Sprintf("%s does not answer: %s", e.Name, e.Error))
		} else if !e.InSync {
			behind = append(behind, e.Name)
		}
		if e.Error == "" && !e.Whole {
			partial = append(partial, e.Name)
		}
		notes = append(notes, e.ownNotes()...)
		if e.MirrorFault != "" {
			notes = append(notes, fmt.Sprintf("%s cannot write the mirror's files: %q", e.Name, e.MirrorFault))
		}
		if len(e.CannotSee) > 0 {
			notes = append(notes, fmt.Sprintf("%s cannot see %s", e.Name, strings.Join(e.CannotSee, ", ")))
		}
	}
	for _, r := range s.Relays {
		notes = append(append(notes, r.ownNotes()...), r.notes(r.Name)...)
		if r.Health != HealthDown && (r.Looks == LooksBurned || r.Looks == LooksFrozen) {
			blocked = append(blocked, r.Name)
		}
		if r.Looks == LooksNoQUIC {
			notes = append(notes, fmt.Sprintf("%s fails clients over UDP, and none has reported on TCP yet. Either its address is blocked, or a firewall closes its UDP port %d.", r.Name, r.Addr.Port()))
		}
	}
	notes = slices.Concat(notes, s.moveNotes(), s.cellNotes())
	if len(behind) > 0 {
		notes = append(notes, `Records differ from the folder's or from each other's, until "larchway fleet sync": `+strings.Join(behind, ", "))
	}
	if len(partial) > 0 {
		notes = append(notes, `Part of the log is missing, or two copies of the folder have added to it, until "larchway fleet sync": `+strings.Join(partial, ", "))
	}
	if len(blocked) > 0 {
		notes = append(notes, `Running, but failing for most clients; "larchway node set --addr" moves one: `+strings.Join(blocked, ", "))
	}
	return notes
}
