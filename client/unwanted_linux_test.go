package client_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestBytesThatAClosedProgramMissedAreLoggedThoughItsServerEndsCleanly(t *testing.T) {
	p := startProxy(t)
	near, far := pipe(t, p.Client)
	ft.Send(t, far, "linelate")
	ft.Expect(t, near, "linelate")
	testkit.Check(t, near.Close())
	_ = near.Abandon(4) // as a proxy does whose program read only so much
	testkit.Check(t, far.Close())
	select {
	case e := <-p.resets:
		if e.DownDelivered != 4 {
			t.Errorf("the program got 4 bytes; the event says %+v", *e.Reset)
		}
	case <-time.After(testkit.Patience):
		t.Error("no reset was logged")
	}
}
