package e2e

import (
	"os/exec"
	"regexp"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
	"larchway.example/larchway/internal/sys/usertcp"
)

func TestStreamsAreWholeWithTCPHelpersAndWhenOneDies(t *testing.T) {
	o := setOut(t, "tcp-only,loss=10%", false)
	helpers := map[*testbed.Node]*testbed.Process{}
	for _, n := range append(slices.Clone(o.bed.Relays), o.client.Node) {
		helpers[n] = must(n.Host.Spawn(n.Name+".helper", exec.Command(n.Binary, "tcp-helper")))
	}
	o.works(40 * time.Second)
	stop := o.play(load.Mix{Fetches: 5, Downloads: 1, Uploads: 1})
	helpers[o.awaitAdoptions(2)[0]].Kill()
	o.works(20 * time.Second)
	stop()
	o.check(o.judge("P1.whole").Err())
}

func TestARelayAndAClientThatRunAsRootNeedNoTCPHelper(t *testing.T) {
	t.Parallel()
	config := testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 2}, Env: []string{usertcp.NoOwnHelper + "="}}
	bed, client := bedtest.Start(t, "tcp-only,loss=10%", config)
	o := outing{t, bed, client, client.User()}
	o.works(40 * time.Second)
	stop := o.play(load.Mix{Fetches: 5, Downloads: 1, Uploads: 1})
	o.awaitAdoptions(1)
	o.works(20 * time.Second)
	stop()
	o.check(o.judge("P1.whole").Err())
}

func TestExitsSteerTheCarriersOfALinkThatLosesNothingAndGoOnAfterAFailover(t *testing.T) {
	t.Parallel()
	config := testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 2}, Env: []string{usertcp.NoOwnHelper + "="}}
	bed, client := bedtest.Start(t, "tcp-only,loss=0", config)
	o := outing{t, bed, client, client.User()}
	o.works(40 * time.Second)
	stop := o.play(load.Mix{Fetches: 5, Downloads: 1})
	o.awaitSteering(bed.Exits).Kill()
	o.awaitSteering(bed.Exits)
	o.works(20 * time.Second)
	stop()

	// A failover resets the streams that had reached their destinations, the download among them. Nothing else may fail.
	cut := slices.DeleteFunc(must(client.Events(report.StreamReset)), func(e report.Event) bool { return e.Reason != "failover" })
	failovers := must(client.Events(report.Failover))
	r := o.judge("P1.whole", "P1.reset", "P3.stated")
	o.check(r.Corruption())
	if len(failovers) != 1 || len(cut) == 0 {
		t.Errorf("there were %d failovers, which reset %d streams", len(failovers), len(cut))
	}
	fetches := r.Waits[load.Fetch]
	const downloads = 1
	if r.Streams.Broken > int64(len(cut)) || fetches.Failed > len(cut)-downloads || fetches.Count == fetches.Failed {
		t.Errorf("%d streams broke and %d of %d fetches failed, where the failover reset %d streams", r.Streams.Broken, fetches.Failed, fetches.Count, len(cut))
	}
}

// awaitSteering returns one of the exits, once it has paced a thousand packets.
func (o outing) awaitSteering(exits []*testbed.Node) *testbed.Node {
	steering, found := regexp.MustCompile(`exit_steered_packets_total [0-9]{4}`), -1
	testkit.Eventually(o.T, "an exit steers", func() bool {
		found = slices.IndexFunc(exits, func(n *testbed.Node) bool {
			metrics, err := n.Get(o.Context(), "/metrics")
			return err == nil && steering.Match(metrics)
		})
		return found >= 0
	})
	return exits[found]
}

// awaitAdoptions returns the relays that have taken their carriers from the kernel, once there are n.
func (o outing) awaitAdoptions(n int) (relays []*testbed.Node) {
	adopted := regexp.MustCompile(`shared_used\{table="user_space_tcp"\} 1`)
	testkit.Eventually(o.T, "relays have taken their carriers from the kernel", func() bool {
		relays = slices.DeleteFunc(slices.Clone(o.bed.Relays), func(n *testbed.Node) bool { return !adopted.Match(must(n.Get(o.Context(), "/metrics"))) })
		return len(relays) >= n
	})
	return relays
}
