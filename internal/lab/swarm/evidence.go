package swarm

import (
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

// judge gives histories to the checker.
func (s suspects) judge(histories ...string) (*check.Report, error) {
	checker := check.Checker{OnViolation: func(clause string, e check.Example) {
		if i := slices.IndexFunc(e.Records, func(r history.Record) bool { return r.Client != "" }); i >= 0 {
			s.add(clause, e.Records[i].Client)
		}
	}}
	err := checker.AddFiles(histories...)
	return new(checker.Check()), err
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
