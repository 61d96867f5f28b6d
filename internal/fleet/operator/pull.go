package operator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
)

// stragglerWait is how long Pull waits for the other exits once it has all that one
// knows which has caught up. An exit that is down must not hold up every command.
const stragglerWait = 500 * time.Millisecond

// Pull returns, for Authority.CatchUp, the records in which the exits differ from the
// folder, and gives them none. The errors are those of the exits that did not answer, by name.
func (o *Operator) Pull(ctx context.Context) (records []*fleet.Record, missed map[string]error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	enough := sync.OnceFunc(func() { time.AfterFunc(stragglerWait, cancel) })

	// A node's record counts even if the folder has a later one, which may have been signed in ignorance of it.
	nodes := claims{}
	var mu sync.Mutex
	add := func(signed ...[]byte) error {
		added, err := o.ledger.Add(signed...)
		mu.Lock()
		defer mu.Unlock()
		if records = append(records, slices.DeleteFunc(added, isOfNode)...); err != nil {
			return err
		}
		return nodes.add(o.identity.Authority, signed)
	}
	missed = o.byName(o.askExits(func(_ int, c *directory.Client) error {
		status, err := c.Status(ctx)
		if err == nil && status.Digest != o.ledger.Digests().Sum() {
			err = c.Pull(ctx, o.ledger, add)
		}
		if err == nil && status.CaughtUp {
			enough()
		}
		return err
	}))
	return append(records, nodes.sorted()...), missed
}

func isOfNode(r *fleet.Record) bool { return r.Exit != nil || r.Relay != nil }

// claims has the latest record of each node, by id. An id that a restored folder gave out again has two.
type claims map[uint64][]*fleet.Record

func (c claims) add(authority fleet.PublicKey, signed [][]byte) error {
	for _, one := range signed {
		r, err := fleet.ParseRecord(one)
		if err != nil || !isOfNode(r) {
			continue
		}
		id := r.Key().ID
		if i := slices.IndexFunc(c[id], r.MayBeOfOneNode); i >= 0 && !r.Supersedes(c[id][i]) {
			continue
		}
		if r, err = authority.VerifyRecord(one); err != nil {
			return err
		}
		c[id] = append(slices.DeleteFunc(c[id], r.MayBeOfOneNode), r)
	}
	return nil
}

// sorted returns the records by id, and those of one id latest first.
func (c claims) sorted() []*fleet.Record {
	return slices.SortedFunc(slices.Values(slices.Concat(slices.Collect(maps.Values(c))...)), func(a, b *fleet.Record) int {
		return cmp.Or(cmp.Compare(a.Key().ID, b.Key().ID), cmp.Compare(b.Revision, a.Revision))
	})
}
