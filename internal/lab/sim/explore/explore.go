// Package explore visits every interleaving of a small failover.
//
// Three exits each keep a real [standby.Ledger], which makes every decision of
// theirs: whom to admit, what to copy, what to confirm and whom to fence. The
// client is a few lines that follow package join's rules, and is freer than the
// real one: it may take over at any moment, and at any exit.
//
// A message, once sent, stays in the network, and may arrive at any later step,
// any number of times or never. That covers loss, delay and repetition at once.
// No time passes; a primary may simply end its epoch at any step.
package explore

import (
	"context"
	"fmt"
	"slices"
)

// Limits bound a case. Each counts steps in one run.
type Limits struct {
	Crashes   int // an exit restarts with nothing, or a standby is upgraded with its copy
	Takeovers int
	Changes   int // a primary loses its link to its standby, and chooses again
	Bytes     int // of the uploads, one an epoch, each acknowledged by its destination in turn
	Expiries  int
	// Pledges is how many a primary may make. With any, the search follows one more
	// request, which the client sends again after each takeover that lets it.
	Pledges int
	// Opening has the first Welcome make a pledge too, and name exit 1 as the first standby.
	Opening bool
}

// A Flaw breaks one rule, to show that the search would notice.
type Flaw string

// The flaws.
const (
	Sound             Flaw = ""
	ConfirmBeforeCopy Flaw = "confirm-before-copy" // the primary confirms what the destination has
	ConfirmBeforeEcho Flaw = "confirm-before-echo" // a generation counts once it is announced
	AnyGeneration     Flaw = "any-generation"      // a takeover accepts an older copy
	AnyBoot           Flaw = "any-boot"            // a restarted standby takes its earlier run's records
	RepeatStart       Flaw = "repeat-start"        // the client rejoins with Start, not with its ticket
)

// The flaws of sending a request again.
const (
	StartBeforeRecord Flaw = "start-before-record" // the primary starts a stream in spite of its pledge
	NoSeal            Flaw = "no-seal"             // the standby takes records after it has offered a takeover
	ReleaseBeforeEcho Flaw = "release-before-echo" // the primary is free as soon as it asks
	NoPledge          Flaw = "no-pledge"           // the client takes the standby's word without one
	AnyStream         Flaw = "any-stream"          // a pledge covers the streams before it too
	NoAnnul           Flaw = "no-annul"            // the first standby takes records after it has said that it has none
	AnyRun            Flaw = "any-run"             // it says so even if it has restarted
)

// Flaws lists them all.
var Flaws = []Flaw{ConfirmBeforeCopy, ConfirmBeforeEcho, AnyGeneration, AnyBoot, RepeatStart, StartBeforeRecord, NoSeal, ReleaseBeforeEcho, NoPledge, AnyStream, NoAnnul, AnyRun}

// Result is what a search found.
type Result struct {
	States, Steps, Depth int
	// Takeovers counts the steps in which a takeover stated an offset after a
	// confirm, without which the search would have proved nothing.
	Takeovers int
	// Resends counts the steps in which the client sent the request again.
	Resends int
	// Broken is empty if every rule held. Otherwise Trail is a shortest way to break it.
	Broken string
	Trail  []string
}

// maxStates take about 10 GB.
const maxStates = 25_000_000

type search struct {
	limits Limits
	flaw   Flaw
	tables
	effects map[cause]effect
	result  Result
}

// Search goes breadth first through all the states within the limits.
func Search(ctx context.Context, limits Limits, flaw Flaw) (Result, error) {
	if flaw != Sound && !slices.Contains(Flaws, flaw) {
		return Result{}, fmt.Errorf("no flaw is called %q, only %v", flaw, Flaws)
	}
	if limits.Takeovers > maxTakeovers || max(limits.Crashes, limits.Changes, limits.Bytes, limits.Expiries, limits.Pledges) > 100 {
		return Result{}, fmt.Errorf("a case may have at most %d takeovers, and 100 of anything else", maxTakeovers)
	}
	x := &search{limits: limits, flaw: flaw, tables: newTables(), effects: map[cause]effect{}}
	states, parents := []state{x.initial()}, []int32{-1}
	seen := map[state]struct{}{states[0]: {}}
	for i, levelEnd := 0, 1; i < len(states) && x.result.Broken == ""; i++ {
		if i == levelEnd {
			levelEnd = len(states)
			x.result.Depth++
		}
		if i%4096 == 0 && ctx.Err() != nil {
			return x.result, ctx.Err()
		}
		if len(states) > maxStates {
			return x.result, fmt.Errorf("the case has more than %d states; lower a limit", maxStates)
		}
		x.steps(states[i], func(_ step, next state) {
			x.result.Steps++
			if _, old := seen[next]; old || x.result.Broken != "" {
				return
			}
			seen[next] = struct{}{}
			states, parents = append(states, next), append(parents, int32(i))
			if next.broken != intact {
				x.result.Broken = rules[next.broken]
			}
		})
	}
	result := x.result
	result.States = len(states)
	if result.Broken != "" {
		for i := len(states) - 1; i > 0; i = int(parents[i]) {
			result.Trail = slices.Insert(result.Trail, 0, x.describe(states[parents[i]], states[i]))
		}
	}
	return result, nil
}

func (x *search) describe(from, to state) (text string) {
	x.steps(from, func(s step, next state) {
		if next == to && text == "" {
			text = x.name(s)
		}
	})
	return text
}
