package egress

import (
	"testing"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
)

func TestPortsAreToSpareOnlyFarBelowAnAccountsShare(t *testing.T) {
	for limit, want := range map[int64]bool{1024: false, 2560: false, 20000: true} {
		e := &Egress{ports: &ports{quota: share.NewQuota[fleet.AccountID]("UDP ports", limit)}}
		if e.ports.quota.Charge(7, 512); e.SparesPorts(7) != want {
			t.Errorf("with 512 of %d ports, it has some to spare: %v", limit, !want)
		}
	}
}
