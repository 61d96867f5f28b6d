package upgrade

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
)

func TestTheFirstProcessReapsOrphans(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	testkit.Check(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)) // as process 1 is
	orphan := strings.TrimSpace(string(testkit.Must(exec.Command("sh", "-c", "sleep 0.1 >/dev/null 2>&1 & echo $!").Output())))
	var l lifeline
	testkit.Check(t, l.make())
	_ = l.wait() // nobody has reported success
	testkit.Eventually(t, "the orphan is gone", func() bool {
		_, err := os.Stat("/proc/" + orphan)
		return err != nil
	})
}
