package authority

import (
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func TestARelaysFileHasItsFormerNamesUnderItsSecret(t *testing.T) {
	a := newNetwork(t, 1)
	rename := func(name string, newSecret bool) *nodefile.Node {
		return testkit.Must(a.ChangeNode("r1", "", func(spec *NodeSpec, _ *fleet.State) error {
			spec.ServerName, spec.NewSecret = name, newSecret
			return nil
		}))
	}
	generated := testkit.Must(a.Node("r1")).Record.Relay.ServerName
	rename("first.example", false)
	rename("second.example", false)
	file := rename("third.example", false)
	if names := file.FormerNames(); !slices.Equal(names, []string{"second.example", "first.example", generated}) {
		t.Error("its former names are", names)
	}
	fresh := rename("fourth.example", true)
	moved := testkit.Must(file.Updated(fresh.Record, nil))
	if names := slices.Concat(fresh.FormerNames(), moved.FormerNames()); len(names) > 0 {
		t.Error("under a new secret, it answers to", names)
	}
}
