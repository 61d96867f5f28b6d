package swarm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/history"
)

// maxSuspects is how many clients' histories a worker sets aside for each reason.
const maxSuspects = 2

// suspects holds some of the clients that each kind of trouble befell. A large
// run's histories are too long to take off its machines, and theirs are not.
type suspects map[string][]string

func (s suspects) add(trouble, client string) {
	if len(s[trouble]) < maxSuspects && !slices.Contains(s[trouble], client) {
		s[trouble] = append(s[trouble], client)
	}
}

// judge gives the checker the worker's history, and the destinations' side of it.
func (w *worker) judge(ctx context.Context, path string) error {
	suspect := func(clause string, e check.Example) {
		if i := slices.IndexFunc(e.Records, func(r history.Record) bool { return r.Client != "" }); i >= 0 {
			w.suspects.add(clause, e.Records[i].Client)
		}
	}
	// The checker takes a stream that no destination recorded to have reached none,
	// unless it has no such records at all. So the unwitnessed are judged apart.
	whole, oneSided := &check.Checker{OnViolation: suspect}, &check.Checker{OnViolation: suspect}
	unwitnessed := w.unwitnessed()
	if err := w.fetchAccounts(ctx, whole.Add); err != nil {
		w.result.Failures = append(w.result.Failures, fmt.Sprintf("%s: %v", workerName(w.number), err))
		whole = oneSided
	}
	err := readHistory(path, func(r history.Record) {
		if unwitnessed[r.Client] {
			oneSided.Add(r)
			return
		}
		whole.Add(r)
		if r.Client == "" && whole != oneSided {
			oneSided.Add(r)
		}
	})
	w.result.Checked, w.result.Unwitnessed = new(whole.Check()), len(unwitnessed)
	if len(unwitnessed) > 0 && whole != oneSided {
		w.result.Checked.Add(oneSided.Check())
	}
	return err
}

// excerpt copies the suspects' part of a worker's history, and the faults, to a
// history of their own, and lists them in the worker's log.
func (s suspects) excerpt(worker string) error {
	if len(s) == 0 {
		return nil
	}
	wanted := map[string]bool{"": true}
	for trouble, clients := range s {
		for _, client := range clients {
			fmt.Fprintf(os.Stderr, "suspect %s: %s\n", client, trouble)
			wanted[client] = true
		}
	}
	out, err := history.Create(worker + suspectsSuffix)
	if err != nil {
		return err
	}
	return errors.Join(readHistory(worker+historySuffix, func(r history.Record) {
		if wanted[r.Client] {
			out.Add(r)
		}
	}), out.Close())
}

func readHistory(path string, each func(history.Record)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return history.Read(f, each)
}
