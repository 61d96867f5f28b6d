package api

import (
	"errors"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

func TestTwinsThatAnEarlierReleaseHasSoldStayApart(t *testing.T) {
	w, _ := twoWriters(t, `{}`)
	r := &w.Registrar
	sellAsEarlierRelease := func(name string) fleet.AccountID {
		id := testkit.Must(r.Enrol(name, fleet.Account{})).ID
		testkit.Check(t, r.Attach(id, entry.Details, []byte(`{"s":true,"c":true}`)))
		return id
	}
	for name, twin := range map[string]string{"иван": "Иван", "iman": "Iman"} {
		first := sellAsEarlierRelease(name)
		sellAsEarlierRelease(twin)
		if got := testkit.Must(find(r, name)); got.ID != first {
			t.Errorf("%s leads to %s", name, got.Name)
		}
		testkit.Must(r.Revoke(first))
		if got, err := find(r, name); !errors.Is(err, errNotFound) {
			t.Errorf("a repeat of the deletion of %s would reach %q: %v", name, got.Name, err)
		}
	}
	testkit.Must(r.Revoke(sellAsEarlierRelease("bob")))
	if heir := sellAsEarlierRelease("Bob"); testkit.Must(find(r, "bob")).ID != heir {
		t.Error("a name that was sold again is lost in its first spelling")
	}
}
