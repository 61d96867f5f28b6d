// Package operator speaks to a network's running exits for its authority: it
// evens its log with theirs, and gathers what they know into one survey. It never
// contacts a relay, so the operator's own address stays unknown to them.
package operator

import (
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
)

// An Operator has a copy of the folder's nodes, and its log needs no lock. So the folder can be closed
// while exits are waited for.
type Operator struct {
	identity *fleet.Identity
	log      *logdb.DB // nil for a monitor
	untold   bool
	met      bool
	service  bool              // the network has an accounts service
	unlogged error             // why that lacks the folder's latest nodes, as on a full disk
	ledger   *ledger.Ledger    // of the nodes
	nodes    []*authority.Node // those in service, by id
	exits    []*authority.Node // the exits among them

	grace  time.Duration // see Hurry
	missed map[string]error
}

// New reads a's present state.
func New(a *authority.Authority) (*Operator, error) {
	identity, err := a.Operator()
	if err != nil {
		return nil, err
	}
	var records []*fleet.Record
	for _, n := range a.Nodes() {
		records = append(records, n.Record)
	}
	o := &Operator{identity: identity, log: a.DB(), unlogged: a.LogNodes(), untold: a.Untold(), ledger: ledger.New(a.PublicKey(), records)}
	o.service, o.met = a.HasService(), a.HasMetExits()
	o.setNodes(a.Nodes())
	return o, nil
}

// Untold is as the folder's was.
func (o *Operator) Untold() bool { return o.untold }

// HasMetExits is as the folder's was.
func (o *Operator) HasMetExits() bool { return o.met }

// HasService is as the folder's was.
func (o *Operator) HasService() bool { return o.service }

func (o *Operator) setNodes(nodes []*authority.Node) {
	o.nodes, o.exits = nil, nil
	for _, n := range nodes {
		if n.State == fleet.Retired {
			continue
		}
		o.nodes = append(o.nodes, n)
		if n.Role == fleet.RoleExit {
			o.exits = append(o.exits, n)
		}
	}
}

// askExits calls ask for all exits at once, with each one's index in o.exits.
func (o *Operator) askExits(ask func(i int, c *directory.Client) error) []error {
	errs := make([]error, len(o.exits))
	var wg sync.WaitGroup
	for i := range o.exits {
		wg.Go(func() {
			c := directory.NewClient(o.identity, netip.Addr{}, *o.exits[i].Record.Exit)
			defer c.Close()
			errs[i] = explain(o.exits[i], ask(i, c))
		})
	}
	wg.Wait()
	return errs
}

// byName returns those of askExits' errors that are not nil, by the exit's name.
func (o *Operator) byName(errs []error) map[string]error {
	named := map[string]error{}
	for i, err := range errs {
		if err != nil {
			named[o.exits[i].Name] = err
		}
	}
	return named
}
