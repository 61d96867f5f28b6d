package gossip

import (
	"net/netip"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
)

// A heldItems is a copy of the log that has the items in its list, and wants all others.
type heldItems [][]byte

func (h heldItems) ids() (ids []entry.ID) {
	for _, item := range h {
		ids = append(ids, entry.IDOf(item))
	}
	return ids
}

func (heldItems) Digests() (*entry.Digests, error)          { return new(entry.Digests), nil }
func (heldItems) IDs([]byte) ([]entry.ID, error)            { return nil, nil }
func (heldItems) Wanted(ids []entry.ID) ([]entry.ID, error) { return ids, nil }

func (h heldItems) Items(ids []entry.ID, _ int) (items [][]byte, _ error) {
	for _, id := range ids {
		items = append(items, h[slices.Index(h.ids(), id)])
	}
	return items, nil
}

func (r *rig) asService(e *exit) *directory.Client {
	c := directory.NewClient(testkit.Must(r.Mandate()).Identity, netip.Addr{}, e.Self())
	r.Cleanup(c.Close)
	return c
}

func TestAnExitTakesWhatTheServicePushesThoughOneEntryIsDamaged(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	e := r.startFleet(2)[0]
	testkit.Must(r.Revoke(7))
	log := heldItems(testkit.Must(r.Entries()))
	damaged := slices.Clone(log[0])
	damaged[len(damaged)-1]++
	log = slices.Insert(log, 0, damaged)
	testkit.Must(r.asService(e).Push(t.Context(), log, log.ids()))
	if !e.Revoked(7) {
		t.Error("it has dropped the revocation")
	}
}

func TestWhatOnlyTheServiceHasFetchedIsStillASoleCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	exits := r.startFleet(2)
	exits[1].kill()
	testkit.Must(r.Revoke(7))
	r.publish()
	service := r.asService(exits[0])
	all := testkit.Must(service.Compare(t.Context(), heldItems{}))
	testkit.Must(service.Pull(t.Context(), heldItems{}, all, nil, func(...[]byte) error { return nil }))
	if d := r.publish(); !d.Alone {
		t.Errorf("delivery: %+v", d)
	}
}
