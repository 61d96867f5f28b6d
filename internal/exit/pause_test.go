package exit

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/trunk"
)

func TestARelayThatAnswersWhenAskedIsNotCutOff(t *testing.T) {
	heard, missed, none := trunkView{Ways: []uint16{1, 2}}, trunkView{Ways: []uint16{2}}, trunkView{None: true}
	for name, story := range map[string]struct {
		looks []trunkView // one each second
		found session.Time
	}{
		"all are missed once":       {[]trunkView{none}, session.Never},
		"it is missed now and then": {[]trunkView{missed, heard, missed}, session.Never},
		"it stays away":             {[]trunkView{none, missed}, time.Second},
		"the cut spreads to it":     {[]trunkView{missed, heard, missed, none, none}, 3 * time.Second},
	} {
		c, paths, found := cut{found: time.Second}, []*binding{{route: trunk.Route{Relay: 1}}}, session.Never
		for i, view := range story.looks {
			found = c.foundFor(paths, view, time.Duration(i+1)*time.Second)
		}
		if found != story.found {
			t.Errorf("%s: the cut was found at %v, want %v", name, found, story.found)
		}
	}
}
