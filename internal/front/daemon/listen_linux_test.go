package daemon

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestAProgramMayAskForMultipathTCP(t *testing.T) {
	l := testkit.Must(listen("0", ""))
	ctx, stop := context.WithCancel(t.Context())
	var served sync.WaitGroup
	served.Go(func() { front.Serve(ctx, l, ft.Echo) })
	defer served.Wait()
	defer stop()
	var dialer net.Dialer
	dialer.SetMultipathTCP(true) // a kernel without it gives plain TCP
	for range 50 {               // so does a reset that overtakes the dial
		c, err := dialer.DialContext(ctx, "tcp", l.Addr().String())
		testkit.Check(t, err)
		t.Cleanup(func() { c.Close() })
		testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
		ft.Send(t, c, "hello")
		ft.Expect(t, c, "hello")
	}
}
