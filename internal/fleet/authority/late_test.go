package authority

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

const month = 31 * 24 * time.Hour

// addedBesideALateCopy has a second copy of the folder do something, and keep it to itself while the
// first extends by 10 s and a month later by 100 s. It returns what the exits then add to the first expiry.
func addedBesideALateCopy(t *testing.T, early, late func(*Authority, User)) (added int64) {
	synctest.Test(t, func(t *testing.T) {
		first := newNetwork(t, 1)
		ada := testkit.Must(first.Enrol("ada", fleet.Account{Expires: time.Unix(3e9, 0)}))
		second := copyOf(t, first)
		first.Level = true
		early(second, ada)
		for _, seconds := range []uint64{10, 100} {
			time.Sleep(month)
			testkit.Must(first.Apply(ada, Change{Seconds: seconds}, fmt.Sprint(seconds)))
		}
		time.Sleep(time.Second)
		late(second, ada)
		added = atAnExit(first, second).Terms(ada.Account).Expires.Unix() - 3e9
	})
	return added
}

func doNothing(*Authority, User) {}

func paying(seconds uint64, key string) func(*Authority, User) {
	return func(a *Authority, u User) { testkit.Must(a.Apply(u, Change{Seconds: seconds}, key)) }
}

func setting(t *testing.T, expiry int64) func(*Authority, User) {
	return func(a *Authority, u User) {
		testkit.Check(t, a.Amend([]User{u}, func(terms *fleet.Account) { terms.Expires = time.Unix(expiry, 0) }))
	}
}

func TestAnExtensionThatAnotherCopyKeptToItselfForAMonthCounts(t *testing.T) {
	if added := addedBesideALateCopy(t, paying(1, "late"), doNothing); added != 111 {
		t.Errorf("extensions by 1, 10 and 100 s added %d", added)
	}
}

func TestAnOldCopysRepeatOfAFoldedExtensionAddsNothing(t *testing.T) {
	if added := addedBesideALateCopy(t, doNothing, paying(10, "10")); added != 110 {
		t.Errorf("extensions by 10 and 100 s added %d", added)
	}
}

func TestASettingThatComesAMonthLateTakesNoPaidTimeAway(t *testing.T) {
	if added := addedBesideALateCopy(t, setting(t, 3e9), doNothing); added != 110 {
		t.Errorf("extensions by 10 and 100 s added %d", added)
	}
}

func TestFoldedExtensionsAreAddedToASettingThatComesAMonthLate(t *testing.T) {
	if added := addedBesideALateCopy(t, setting(t, 3e9+1000), doNothing); added != 1110 {
		t.Errorf("a setting 1000 s later and extensions by 10 and 100 s added %d", added)
	}
}

func TestASettingThatComesAMonthLateCanShortenAnAccount(t *testing.T) {
	if added := addedBesideALateCopy(t, setting(t, 3e9-1000), doNothing); added != -890 {
		t.Errorf("a setting 1000 s earlier and extensions by 10 and 100 s added %d", added)
	}
}

func TestARepeatWithNoKeyFollowsASettingThoughItsFirstTryWasFolded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNetwork(t, 1)
		ada := testkit.Must(a.Enrol("ada", fleet.Account{Expires: time.Unix(3e9, 0)}))
		fail := func() int64 {
			time.Sleep(time.Second)
			var at Attempts
			testkit.Must(a.ExtendOnce(&at, "1s", []User{ada}))
			_ = at.End(errors.New("cut off"))
			return testkit.Must(a.User(ada.ID)).Expires.Unix()
		}
		fail()
		time.Sleep(month)
		a.Level = true
		paying(10, "10")(a, ada)
		if got := fail(); got != 3e9+11 {
			t.Errorf("after a repeat, the expiry is %d", got)
		}
		time.Sleep(time.Second)
		setting(t, 4e9)(a, ada)
		for range 2 {
			if got := fail(); got != 4e9+1 {
				t.Errorf("after a setting and a repeat, the expiry is %d", got)
			}
		}
	})
}
