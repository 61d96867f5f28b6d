package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// awaitCarrier waits until the client has had a carrier to addr.
func awaitCarrier(ctx context.Context, t *testing.T, client *testbed.Client, addr string) {
	t.Helper()
	for n := 1; ; n++ {
		up, err := client.AwaitEvent(ctx, report.CarrierUp, n)
		if testkit.Check(t, err); up.Relay == addr {
			return
		}
	}
}

func TestABurnedRelayMovesByItself(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	bed, client := bedtest.Start(t, "clean", testbed.Config{Spares: 2, NetworkConfig: testbed.NetworkConfig{Relays: 2, Attachment: testbed.Sockets}})
	finish := watch(ctx, t, client)
	relay := bed.Relay(must(client.AwaitEvent(ctx, report.CarrierProven, 2)).Relay)
	spare := relay.Spares[0].String()
	time.Sleep(3 * time.Second) // a relay takes a carrier that dies sooner for frozen

	burned := time.Now()
	must(bed.Box.Fault("burn relay=" + relay.Addr.String()))
	awaitCarrier(ctx, t, client, spare)
	t.Logf("the client was on the new address after %v", time.Since(burned))

	// An outage tells nothing of any relay.
	must(bed.Box.Fault("blackout for=5s"))
	must(client.AwaitEvent(ctx, report.SessionResumed, 1))
	time.Sleep(6 * time.Second)
	finish()
	if status := string(must(bed.Operate(ctx, "fleet", "status", bed.Net))); !strings.Contains(status, relay.Name+" moved to "+spare) ||
		strings.Count(status, "moved to") > 1 || strings.Contains(status, "is burned") {
		t.Errorf("the status is:\n%s", status)
	}

	// The move outlives the relay's disk and a change by the operator, and new invites have it.
	relay.Kill()
	testkit.Check(t, relay.Wipe())
	testkit.Check(t, relay.Start())
	started := func(times int) {
		testkit.Eventually(t, "the relay follows its record", func() bool {
			return bytes.Count(must(os.ReadFile(filepath.Join(bed.Dir, relay.Name+".log"))), []byte("relay started")) == times
		})
	}
	started(4) // at each address, in each process
	must(bed.Operate(ctx, "node", "set", bed.Net, "--name", relay.Name, "--new-secret", "--out", relay.File))
	started(5)
	newcomer := must(bed.AddClient(ctx))
	awaitCarrier(ctx, t, newcomer, spare)
}
