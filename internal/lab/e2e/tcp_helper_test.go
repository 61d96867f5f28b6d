package e2e

import (
	"os/exec"
	"regexp"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
)

func TestStreamsAreWholeWithTCPHelpersAndWhenOneDies(t *testing.T) {
	o := setOut(t, "tcp-only,loss=10%", false)
	helpers := map[*testbed.Node]*testbed.Process{}
	for _, n := range append(slices.Clone(o.bed.Relays), o.client.Node) {
		helpers[n] = must(n.Host.Spawn(n.Name+".helper", exec.Command(n.Binary, "tcp-helper")))
	}
	o.works(40 * time.Second)
	stop := o.play(load.Mix{Fetches: 5, Downloads: 1, Uploads: 1})
	adopted := regexp.MustCompile(`shared_used\{table="user_space_tcp"\} 1`)
	var helped []*testbed.Node
	testkit.Eventually(t, "two relays have taken their carriers from the kernel", func() bool {
		helped = slices.DeleteFunc(slices.Clone(o.bed.Relays), func(n *testbed.Node) bool { return !adopted.Match(must(n.Get(t.Context(), "/metrics"))) })
		return len(helped) >= 2
	})
	helpers[helped[0]].Kill()
	o.works(20 * time.Second)
	stop()
	o.check(o.judge("P1.whole").Err())
}
