package authority

import (
	"fmt"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet"
)

// SetState signs a node's record again in another state. It needs neither the node's
// keys nor its settings, so it serves for every node that the folder has heard of. A retirement can be repeated.
func (a *Authority) SetState(name string, state fleet.State) error {
	return a.setState(name, state, false)
}

// Vacate has an active exit drain until its next ChangeNode.
func (a *Authority) Vacate(name string) error {
	if n, err := a.Node(name); err != nil || n.State != fleet.Active {
		return err
	}
	return a.setState(name, fleet.Draining, true)
}

// Reoccupy undoes Vacate.
func (a *Authority) Reoccupy(name string) error {
	if n, err := a.Node(name); err != nil || !n.Vacating {
		return err
	}
	return a.SetState(name, fleet.Active)
}

// MarkSeized says of a node that its keys are in the wrong hands, and retires it if it is in service.
// The id may be zero, unless several nodes have had the name.
func (a *Authority) MarkSeized(name string, id fleet.NodeID) error {
	n, err := a.everNamed(name, id)
	if err != nil {
		return err
	} else if n.State != fleet.Retired {
		if err := a.SetState(name, fleet.Retired); err != nil {
			return err
		}
		return a.MarkSeized(name, n.ID)
	}
	n = n.clone()
	n.Seized = true
	return a.commit(n)
}

func (a *Authority) everNamed(name string, id fleet.NodeID) (found *Node, _ error) {
	var choices []string
	for _, n := range a.nodes {
		if n.Name == name && (id == 0 || n.ID == id) {
			found, choices = n, append(choices, fmt.Sprintf("--id %d for the %s %s at %s", n.ID, n.State, n.Role, n.Addr))
		}
	}
	switch {
	case len(choices) > 1:
		return nil, fmt.Errorf("several nodes have had the name %q, so say which was seized: %s", name, strings.Join(choices, ", or "))
	case found == nil && id != 0:
		return nil, fmt.Errorf("no node named %q has the id %d", name, id)
	case found == nil:
		return nil, fmt.Errorf("no node is named %q; \"larchway node list %s\" shows them", name, a.dir)
	}
	return found, nil
}

func (a *Authority) setState(name string, state fleet.State, vacating bool) error {
	old, err := a.Node(name)
	switch {
	case err != nil && state == fleet.Retired && slices.ContainsFunc(a.nodes, func(n *Node) bool { return n.Name == name }):
		return nil
	case err != nil:
		return err
	case old.Role == fleet.RoleRelay && state == fleet.Draining:
		return fmt.Errorf("%s is a relay: it drains when it gets SIGTERM, and leaves for good with \"larchway node retire\"", name)
	case old.Role == fleet.RoleRelay && state == old.State:
		return nil // a new record would only take away its leave to move
	}
	record, err := a.signEdition(fleet.Record{State: state, Pool: old.Pool, Exit: old.Record.Exit, Relay: old.Record.Relay}, old.Record.Edition())
	if err != nil {
		return err
	}
	n := old.at(record)
	n.Learned, n.Given, n.Vacating = false, []string{givenState}, vacating
	return a.commit(n)
}
