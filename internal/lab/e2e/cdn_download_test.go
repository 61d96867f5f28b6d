package e2e

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/cdn"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestADownloadThroughACDNSilencesNoCarrier(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, `^the client abandoned a carrier \d{1,2} times$`, "beside a download, a phone's carrier of ordinary requests falls silent for seconds")
	bedtest.Need(t, "nginx")
	bed, client := bedtest.Start(t, "clean,loss=1%", testbed.Config{
		NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 4, Phones: true}, CDN: &cdn.Habits{Program: "nginx"},
	})
	o := outing{t, bed, client, client.User()}
	stop := o.play(load.MainJob)
	time.Sleep(20 * time.Second)
	stop()
	if n := len(must(client.Events(report.CarrierAbandoned))); n > 0 {
		t.Errorf("the client abandoned a carrier %d times", n)
	}
	o.never(report.SessionWaiting, report.SessionLost, report.Failover)
	o.check(o.checker().Check().Err("P1.whole"))
}
