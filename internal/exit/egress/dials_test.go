package egress

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestOnlyBurstsWaitToDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hogs, beyond, perSecond = 10, 10, 1000
		shared, start := rate.NewLimiter(perSecond, 1), time.Now()
		burst := func(dials int) {
			var d Dials
			for range dials {
				if err := d.await(t.Context(), 0, shared); err != nil {
					t.Error(err)
				}
			}
		}
		var all sync.WaitGroup
		for range hogs {
			all.Go(func() { burst(ownBurst + beyond) })
		}
		synctest.Wait()
		if burst(ownBurst); time.Since(start) > 0 {
			t.Errorf("a page waited %v behind hogs", time.Since(start))
		}
		if burst(ownBurst + 1); time.Since(start) > (hogs+1)*time.Second/perSecond {
			t.Errorf("one dial more waited %v, which is over one turn of each hog", time.Since(start))
		}
		if all.Wait(); time.Since(start) < hogs*(beyond-3)*time.Second/perSecond {
			t.Errorf("the hogs were done in %v", time.Since(start))
		}
	})
}
