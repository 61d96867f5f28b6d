package failover

import (
	"maps"
	"slices"

	"larchway.example/larchway/internal/pilot/joiner"
)

// A cut is a time in which one carrier's relay has kept saying that it cannot reach an exit.
// It outlasts a silence, since a detour can bring the primary back for a moment and then freeze.
type cut struct {
	exit         uint16
	since, until Time
}

type cuts map[joiner.CarrierID]cut

// cutGap allows for the loss of a few such words.
const cutGap = 2 * noExitLife

func (c *cuts) note(now Time, on joiner.CarrierID, exit uint16) {
	if *c == nil {
		*c = cuts{}
	}
	maps.DeleteFunc(*c, func(_ joiner.CarrierID, old cut) bool { return old.exit != exit || now >= old.until })
	since := now
	if old, stands := (*c)[on]; stands {
		since = old.since
	}
	(*c)[on] = cut{exit, since, now + cutGap}
}

// lasting reports whether the cuts of all live carriers have had their time to heal.
func (c cuts) lasting(now Time, carriers []joiner.Carrier) bool {
	return !slices.ContainsFunc(carriers, func(on joiner.Carrier) bool {
		return on.Alive && on.Confirmed && (now >= c[on.ID].until || now < c[on.ID].since+waitIfUnreachable)
	})
}
