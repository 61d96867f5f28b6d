package operator

import (
	"net/netip"
	"strings"
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/sys/sockerr"
)

func TestAnExitThatMayHaveShutTheOperatorOutIsNotCalledDown(t *testing.T) {
	home := []netip.Prefix{netip.MustParsePrefix("198.51.100.1/32")}
	for what, c := range map[string]struct {
		admitted      []netip.Prefix
		err, otherErr error
		otherSees     []fleet.NodeID
		want          string
		blamesAddress bool
	}{
		"all are silent":       {home, directory.ErrNoAnswer, directory.ErrNoAnswer, nil, HealthUnknown, true},
		"the other sees it":    {home, directory.ErrNoAnswer, nil, []fleet.NodeID{1}, HealthUnknown, true},
		"the other does not":   {home, directory.ErrNoAnswer, nil, nil, HealthDown, true},
		"its machine refuses":  {home, sockerr.ConnRefused, directory.ErrNoAnswer, nil, HealthUnknown, true},
		"it refuses, unseen":   {home, sockerr.ConnRefused, nil, nil, HealthDown, true},
		"an open one refuses":  {nil, sockerr.ConnRefused, directory.ErrNoAnswer, nil, HealthDown, false},
		"it admits everywhere": {nil, directory.ErrNoAnswer, directory.ErrNoAnswer, nil, HealthDown, false},
	} {
		exit := &authority.Node{ID: 1}
		exit.Settings = &nodefile.Settings{Firewall: true, OperatorFrom: c.admitted}
		o := &Operator{exits: []*authority.Node{exit, {ID: 2}}}
		got := o.exitState(0, []directory.Status{{}, {Sees: c.otherSees}}, []error{explain(exit, c.err), c.otherErr})
		if got.Health != c.want || strings.Contains(got.Error, "198.51.100.1/32") != c.blamesAddress {
			t.Errorf("%s: it is %s, with %q", what, got.Health, got.Error)
		}
	}
}
