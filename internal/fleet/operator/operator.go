// Package operator speaks to a network's running exits for its authority: it
// hands them new records, and gathers what they know into one survey. It never
// contacts a relay, so the operator's own address stays unknown to them.
package operator

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
)

// An Operator is a copy of what the folder held, so the folder can be closed
// while exits are waited for.
type Operator struct {
	identity *fleet.Identity
	ledger   *ledger.Ledger
	nodes    []*authority.Node // those in service, by id
	exits    []*authority.Node // the exits among them
}

// New reads a's present state.
func New(a *authority.Authority) (*Operator, error) {
	identity, err := a.Operator()
	if err != nil {
		return nil, err
	}
	records, err := a.Records()
	if err != nil {
		return nil, err
	}
	o := &Operator{identity: identity, ledger: ledger.New(a.PublicKey(), records)}
	o.setNodes(a.Nodes())
	return o, nil
}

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
		wg.Go(func() { errs[i] = o.askExit(i, ask) })
	}
	wg.Wait()
	return errs
}

func (o *Operator) askExit(i int, ask func(i int, c *directory.Client) error) error {
	c := directory.NewClient(o.identity, netip.Addr{}, *o.exits[i].Record.Exit)
	defer c.Close()
	return ask(i, c)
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

// slowDiskWait is how long Publish waits for an exit that is still writing.
const slowDiskWait = 8 * time.Second

// loneTries is how often Publish calls one exit alone, when calling all at once has reached none.
const loneTries = 3

// A Delivery is the outcome of Publish.
type Delivery struct {
	Reached int               // exits that have every record on their disks
	Missed  map[string]error  // by the exit's name
	Unsaved map[string]string // exits that obey the records but could not store them, and why
	// Foreign counts records that the exits have and the folder lacked when it was
	// read. Another command has signed them since, or another copy of the folder.
	Foreign int
}

// Publish gives every exit all the records that it lacks. Reaching one is
// enough, since exits pass records on.
func (o *Operator) Publish(ctx context.Context) Delivery {
	var foreign atomic.Int64
	add := func(signed ...[]byte) error {
		added, err := o.ledger.Add(signed...)
		for _, r := range added {
			if r.Moves == 0 {
				foreign.Add(1)
			}
		}
		return err
	}
	statuses, answered := make([]directory.Status, len(o.exits)), make([]bool, len(o.exits))
	tell := func(i int, c *directory.Client) (err error) {
		err = c.Sync(ctx, o.ledger, func(signed ...[]byte) error {
			answered[i] = true
			return add(signed...)
		})
		for end := time.Now().Add(slowDiskWait); err == nil; {
			statuses[i], err = c.Status(ctx)
			if statuses[i].Load.DiskFault != ledger.ErrStalled.Error() || time.Now().After(end) || !ctxtime.Sleep(ctx, slowDiskWait/32) {
				break
			}
		}
		return err
	}
	errs := o.askExits(tell)
	// A line that is too slow to bring the records to all of them in time may bring them to one.
	for i, tries := 0, 0; i < len(errs) && tries < loneTries && len(errs) > 1 && !slices.Contains(errs, nil); i++ {
		if answered[i] {
			errs[i], tries = o.askExit(i, tell), tries+1
		}
	}
	d := Delivery{Missed: o.byName(errs), Unsaved: map[string]string{}}
	for i, err := range errs {
		switch name, fault := o.exits[i].Name, statuses[i].Load.DiskFault; {
		case err != nil:
		case fault != "":
			d.Unsaved[name] = fault
		default:
			d.Reached++
		}
	}
	d.Foreign = int(foreign.Load())
	return d
}
