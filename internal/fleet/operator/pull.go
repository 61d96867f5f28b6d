package operator

import (
	"context"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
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
	nodes := ledger.New(o.identity.Authority, nil)
	var mu sync.Mutex
	add := func(signed ...[]byte) error {
		added, err := o.ledger.Add(signed...)
		mu.Lock()
		records = append(records, slices.DeleteFunc(added, isOfNode)...)
		mu.Unlock()
		if err == nil {
			_, err = nodes.Add(slices.DeleteFunc(signed, func(one []byte) bool {
				r, err := fleet.ParseRecord(one)
				return err != nil || !isOfNode(r)
			})...)
		}
		return err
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
	return append(records, nodes.Nodes()...), missed
}

func isOfNode(r *fleet.Record) bool { return r.Exit != nil || r.Relay != nil }
