package distributor

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/cells"
)

func TestALostDiskAndABurnOfEveryAddressCostAFewUsersNoSession(t *testing.T) {
	testkit.Slow(t)
	for _, online := range []int{1, 7} {
		t.Run(fmt.Sprint(online), func(t *testing.T) {
			inWorlds(t, func(_ *testing.T, w *world) {
				gone := w.shrink(online)
				w.burnAll()
				w.restart(state{})
				w.run(6 * time.Minute)
				w.expectNoExpiry(w.users[:online])
				w.expect(60, online, gone...)
			})
		})
	}
}

func TestAServiceWithNoDiskFindsAFewUsersWhoseSessionsHaveExpired(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for accounts, within := range map[int]time.Duration{3: 5 * time.Minute, 120: 25 * time.Minute} {
		for _, online := range []int{1, 3} {
			w := newWorld(t, 1)
			gone := w.shrink(online)
			w.users = w.users[:accounts]
			w.burnAll()
			absences["paused"](w, 6*time.Minute)
			w.restart(state{})
			w.run(within)
			w.expect(60, 4*scoutsAtOnce, gone...)
		}
	}
}

func TestALostDiskAndABurnOfEveryAddressAreMendedThoughTheCensorKeepsACrowdOnline(t *testing.T) {
	testkit.KnownIssue(t, `accounts are not served; 0 addresses were opened`, "a service that has lost its folder takes a burn of every address for a quiet hour, if the censor keeps a hundredth of all accounts online")
	w := newWorld(t, 1)
	informers := w.users[:cells.Crowd]
	for _, u := range informers {
		u.spared = true
	}
	w.burnAll()
	absences["paused"](w, 6*time.Minute)
	w.restart(state{})
	w.run(20 * time.Minute)
	w.expect(60, 0, informers...)
	if with := w.core.table.Census(); with[0] > 0 {
		t.Errorf("%d accounts have been given no address at all", with[0])
	}
}
