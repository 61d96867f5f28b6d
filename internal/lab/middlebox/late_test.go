package middlebox

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// lateness sends a packet up every 10 ms, and returns the times that the log calls the link late.
func (r *rig) lateness(size int, length time.Duration) []Event {
	for r.now.Sub(epoch) < length {
		r.send(udpFlow(1, 1, 1), Up, size)
		r.sleep(10 * time.Millisecond)
	}
	return slices.DeleteFunc(r.events, func(ev Event) bool { return ev.Event != EventLinkLate })
}

func TestALinkIsNotLateByItsUsersQueueOrItsRoute(t *testing.T) {
	for _, spec := range []string{"clean,rate-up=100k,queue=10s", "clean,rtt=5s", "clean,loss=100%", "clean,rate-up=100k,queue=1s,neighbours=cubic"} {
		if late := newRig(t, spec).lateness(1200, 20*time.Second); len(late) > 0 {
			t.Errorf("%s: %+v", spec, late[0])
		}
	}
}

func TestALinkIsLateInALongFade(t *testing.T) {
	// It passes nothing from 5 s to 6 s, nor from 10 s to 13 s.
	recording := "step_ms 1000 " + strings.Repeat("99 ", 5) + "0 99 99 99 99 0 0 0 " + strings.Repeat("99 ", 7)
	path := filepath.Join(t.TempDir(), "fades")
	testkit.Check(t, os.WriteFile(path, []byte(recording), 0o600))
	for _, key := range []string{"trace-up", "trace-down"} {
		late := newRig(t, "clean,"+key+"="+path).lateness(100, 20*time.Second)
		if len(late) == 0 {
			t.Errorf("%s: the link was never late", key)
		}
		for _, ev := range late {
			from, until := ev.Time.Sub(epoch), ev.Until.Sub(epoch)
			if from < 9900*time.Millisecond || from > 11*time.Second || until > 13110*time.Millisecond {
				t.Errorf("%s: late from %v until %v", key, from, until)
			}
		}
	}
}

func TestALinkIsLateByItsNeighboursQueue(t *testing.T) {
	late := newRig(t, "clean,rate-down=1M,queue=4s,neighbours=cubic").lateness(100, time.Minute)
	if len(late) == 0 {
		t.Fatal("the link was never late")
	}
	if r := late[0].Record(); r.Fault.Kind != "link_late" || r.Fault.Target != "198.19.0.1" || !r.Fault.Until.Equal(late[0].Until) {
		t.Errorf("the history has %+v", r.Fault)
	}
}
