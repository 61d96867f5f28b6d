package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// A relay with no helper never answers a request to skip, like one of release 0.4. The end
// of its carriers says nothing about the network. See journal/checking-phones-without-udp.md.
func TestCarriersThatWereNeverTestedDoNotStopSkipping(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	bedtest.Need(t, "setpriv")
	config := testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 6, Phones: true}}
	bed, client := bedtest.Start(t, "tcp-only,loss=10%", config)
	awaitService := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		for client.User().Fetch(ctx) != nil {
			testkit.Check(t, ctx.Err())
		}
	}
	awaitService()
	upload := func(d time.Duration) float64 {
		u := client.User()
		u.Run(t.Context(), load.Mix{Uploads: 1}, d, 1)
		testkit.Check(t, u.Stats.Result().Corruption())
		return u.Stats.Result().Upload.Mbit
	}
	carriers := func() int {
		return len(slices.DeleteFunc(must(client.Events(report.CarrierUp)), func(e report.Event) bool { return e.Reason != "" }))
	}
	for end := time.Now().Add(2 * time.Minute); carriers() < 3 && time.Now().Before(end); {
		upload(2 * time.Second)
	}
	upload(4 * time.Second)
	for _, n := range bed.Relays {
		must(n.StartHelper())
	}
	must(bed.Box.Fault("reset"))
	awaitService()
	if mbit := upload(15 * time.Second); mbit < 1 {
		t.Fatalf("the upload had only %.2f Mbit/s", mbit)
	}
}
