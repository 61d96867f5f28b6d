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
	testkit.KnownIssue(t, testkit.MissedGoal, "beside a download, a phone's carrier of ordinary requests falls silent for seconds")
	bedtest.Need(t, "nginx")
	bed, client := bedtest.Start(t, "clean,loss=1%", testbed.Config{
		NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 4, Phones: true}, CDN: &cdn.Habits{Program: "nginx"},
	})
	o := outing{t, bed, client, client.User()}
	stop := o.play(load.MainJob)
	time.Sleep(20 * time.Second)
	stop()
	testkit.Ceiling(t, "the number of abandonments in 20 s", len(must(client.Events(report.CarrierAbandoned))), 0, 10)
	o.never(report.SessionWaiting, report.SessionLost, report.Failover)
	o.check(o.checker().Check().Err("P1.whole"))
}
