package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/people"
)

// People is the name of the network on which many users each draw a link.
const People = "people"

const (
	// peopleLength is that of a run on the hostile network.
	peopleLength = 150 * time.Second
	maxUsers     = 10_000
)

// IsPeople reports whether a word is People, with or without settings after it.
func IsPeople(word string) bool {
	rest, ok := strings.CutPrefix(word, People)
	return ok && (rest == "" || rest[0] == ',' || rest[0] == ';')
}

// RunPeople runs so many users for each seed and tunnel. The word is People, and any settings that change its censor.
// Config.Parallel counts groups. If ctx ends first, the report has the groups that finished.
func RunPeople(ctx context.Context, c Config, word string, users int) (*PeopleReport, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	if users < 1 || users > maxUsers {
		return nil, fmt.Errorf("the users must number 1 to %d", maxUsers)
	}
	for _, n := range c.GroupsOf {
		if n < 0 || n >= users {
			return nil, fmt.Errorf("there is no user %d among %d, who are counted from 0", n, users)
		}
	}
	r, err := planPeople(c, people.Censor+strings.TrimPrefix(word, People), users)
	if err != nil {
		return nil, err
	}
	for _, skipped := range r.Skipped {
		fmt.Fprintln(c.Progress, "skipping", skipped)
	}
	dir, release, err := c.workspace()
	if err != nil {
		return nil, err
	}
	defer release()

	strain := watchStrain()
	runGroups(ctx, r.Groups, c, dir)
	r.Strain = strain()
	if c.Dir != "" {
		err = r.save(dir)
	}
	return r, err
}

// planPeople lists the groups. Tunnels alternate, so that whatever else the machine does falls on them alike.
func planPeople(c Config, profile string, users int) (*PeopleReport, error) {
	if _, err := middlebox.Parse(profile); err != nil {
		return nil, err
	}
	tunnels, skipped, err := c.tunnels(nil)
	if err != nil {
		return nil, err
	}
	if len(tunnels) == 0 {
		return nil, fmt.Errorf("there is nothing to run; skipped: %q", skipped)
	}
	r := &PeopleReport{Version: 1, Started: time.Now(), Cores: runtime.NumCPU(), Profile: profile, Skipped: skipped}
	r.Length = cmp.Or(c.Duration, peopleLength)
	for _, t := range tunnels {
		r.Tunnels = append(r.Tunnels, t.Name)
	}
	for seed := range uint64(c.Seeds) {
		for first := 0; first < users; first += groupSize {
			member := func(n int) bool { return n/groupSize == first/groupSize }
			if len(c.GroupsOf) > 0 && !slices.ContainsFunc(c.GroupsOf, member) {
				continue
			}
			for _, t := range tunnels {
				g := &Group{Tunnel: t.Name, Seed: c.FirstSeed + seed, First: first, tunnel: t}
				if err := g.draw(profile, min(groupSize, users-first), r.Length); err != nil {
					return nil, err
				}
				r.Groups = append(r.Groups, g)
			}
		}
	}
	return r, nil
}

// runGroups runs as many at once as the cores can serve, or as the user chose.
func runGroups(ctx context.Context, groups []*Group, c Config, dir string) {
	const perCore = 100
	room := int64(cmp.Or(c.Parallel, perCore*runtime.GOMAXPROCS(0)))
	weight := func(g *Group) int64 {
		if c.Parallel > 0 {
			return 1
		}
		return min(int64(perCore*g.cores()), room)
	}
	var total int64
	for _, g := range groups {
		total += weight(g)
	}
	fmt.Fprintf(c.Progress, "groups of up to %d users: %d; waves of groups: about %d\n", groupSize, len(groups), (total+room-1)/room)

	free := semaphore.NewWeighted(room)
	var running sync.WaitGroup
	var printing sync.Mutex
	for _, g := range groups {
		if free.Acquire(ctx, weight(g)) != nil {
			g.Error = interrupted
			continue
		}
		running.Go(func() {
			defer free.Release(weight(g))
			outcome := "done"
			if err := errors.Join(g.run(ctx, filepath.Join(dir, g.String())), ctx.Err()); err != nil {
				g.Error, outcome = err.Error(), "FAILED"
			}
			printing.Lock()
			defer printing.Unlock()
			fmt.Fprintln(c.Progress, g, outcome)
		})
	}
	running.Wait()
}
