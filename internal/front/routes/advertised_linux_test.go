package routes

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASubnetIsSolicitedOnlyAFewTimesEachTimeItComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := solicitations{}
		for range 2 {
			made := 0
			for range 600 {
				made += len(s.due([]possibleLAN{{link: "cable"}}))
				time.Sleep(time.Second)
			}
			if s.due(nil); made != maxSolicitations {
				t.Errorf("it was solicited %d times", made)
			}
		}
	})
}
