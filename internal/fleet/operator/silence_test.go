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

func TestAnObserverCallsAnExitDownOnlyOnAnothersWord(t *testing.T) {
	exits := nodesOf([]*fleet.Record{{Exit: &fleet.Exit{ID: 1}}, {Exit: &fleet.Exit{ID: 2}}}, nil)
	o := &Operator{exits: exits}
	for _, err := range []error{directory.ErrNoAnswer, sockerr.ConnRefused} {
		for want, otherErr := range map[string]error{HealthUnknown: err, HealthDown: nil} {
			got := o.exitState(0, make([]directory.Status, 2), []error{explain(exits[0], err), otherErr})
			if got.Health != want || !strings.Contains(got.Error, "operator-from") {
				t.Errorf("with %v from the other, it is %s, with %q", otherErr, got.Health, got.Error)
			}
		}
	}
}
