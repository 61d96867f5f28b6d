package gossip

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
)

func TestASpentQuotaIsStoredAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	e, account := r.startFleet(2)[0], fleet.Account{ID: 7, QuotaMB: 1}
	e.Usage().Count(time.Now(), account, account.Quota(), 0)
	r.await("the file has the use", func() bool {
		var afterACrash usage.Meter
		return afterACrash.Load(time.Now(), e.dir) == nil && afterACrash.Used(time.Now(), account.ID) == account.Quota()
	})
}
