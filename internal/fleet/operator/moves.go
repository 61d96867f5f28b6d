package operator

import (
	"fmt"
	"time"

	"larchway.example/larchway/internal/fleet/directory"
)

// learnMoves returns, by signed record, how long ago each move reached the first exit.
func (o *Operator) learnMoves(statuses []directory.Status) map[string]time.Duration {
	ages := map[string]time.Duration{}
	for _, status := range statuses {
		for _, m := range status.Moves {
			_, _ = o.ledger.Add(m.Record) // a forged one is left out
			ages[string(m.Record)] = max(ages[string(m.Record)], m.Age)
		}
	}
	return ages
}

func (s Survey) moveNotes() (notes []string) {
	for _, r := range s.Relays {
		if r.Moves > 0 {
			when := ""
			if r.MovedSecondsAgo > 0 {
				when = fmt.Sprintf(" %s ago", time.Duration(r.MovedSecondsAgo)*time.Second)
			}
			notes = append(notes, fmt.Sprintf("%s moved to %s%s (move %d; %d spare(s) left)", r.Name, r.Addr, when, r.Moves, r.Load.Spares))
		}
		if r.Load.Stuck != "" {
			notes = append(notes, fmt.Sprintf("%s is burned and stays where it is: %q", r.Name, r.Load.Stuck))
		}
	}
	return notes
}
