package bench

import (
	"io"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func needPhones(t *testing.T) {
	t.Helper()
	testkit.Long(t)
	bedtest.NeedNamespaces(t)
	bedtest.Need(t, "nft", "setpriv")
}

// lossyPhone runs a scenario with a real kernel's CUBIC, and fails if any promise breaks.
func lossyPhone(t *testing.T, scenario string) *Trial {
	t.Helper()
	trial := tryPhone(t, scenario, "")
	if trial.Error != "" {
		t.Fatal(trial.Error)
	}
	return trial
}

// tryPhone leaves the trial's error to its caller, and its logs in dir unless that is empty.
func tryPhone(t *testing.T, scenario, dir string) *Trial {
	t.Helper()
	needPhones(t)
	c := Config{Tunnels: []string{"built=" + bedtest.Binary(t)}, Seeds: 1, FirstSeed: 1, Duration: 15 * time.Second, Dir: dir, Progress: io.Discard}
	c.Scenarios = testkit.Must(Select(scenario))
	trial := testkit.Must(Run(t.Context(), c)).Trials[0]
	testkit.Check(t, trial.Load.Corruption())
	return trial
}

// With no skipping it has 0.55 Mbit/s.
func TestAPhoneUploadsThroughLossBehindConntrack(t *testing.T) {
	trial := lossyPhone(t, "upload,block-udp=true,loss=10%,tcp-check=conntrack")
	if rate := trial.Load.Upload.Mbit; rate < 1.2 {
		t.Errorf("the upload had %.2f Mbit/s", rate)
	}
}

func TestAStrictCheckHoldsNoFetchUp(t *testing.T) {
	trial := lossyPhone(t, "tcp-only,loss=3%,tcp-check=strict")
	if fetches := trial.Load.Waits[load.Fetch]; fetches.Count == 0 || fetches.P50 > load.Wait(time.Second) {
		t.Errorf("the median fetch took %v", fetches.P50)
	}
}
