package dial

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/sys/uptime"
)

var home, away = netip.MustParseAddrPort("192.0.2.1:4000"), netip.MustParseAddrPort("198.51.100.1:4000")

// working returns a budget with so many flows that a relay has just seen at home, and the time.
func working(n int) (b *Budget, flows []*Flow, now Time) {
	now = time.Hour
	b = NewBudget(now, Gate{}, func() {})
	for range n {
		now += 2 * time.Second
		f := b.Open(now, Traits{Movable: true, SilentFor: time.Second})
		b.Answered(now, f, 0)
		b.Works(now, f)
		b.Seen(now, f, home, now)
		flows = append(flows, f)
	}
	return b, flows, now
}

func TestAFlowThatSendsUnansweredHoldsAPlaceUntilItsAddressIsSeenAgain(t *testing.T) {
	for _, c := range []struct {
		seenAt        netip.AddrPort
		silent, after int // free places
	}{
		{home, 3, 4},
		{away, 3, 2}, // the one that answered has moved, and so may the silent one
	} {
		b, flows, now := working(2)
		b.Sent(now+time.Second, flows[0])
		now += 3 * time.Second
		silent := b.Worst(now).Free(now)
		b.Seen(now, flows[1], c.seenAt, now)
		if after := b.Worst(now).Free(now); silent != c.silent || after != c.after {
			t.Errorf("%+v: %d places were free in the silence, and %d after it", c, silent, after)
		}
	}
}

func TestADialThatIsNotPromisedLeavesTheProberAPlace(t *testing.T) {
	b, flows, now := working(5)
	for _, f := range flows {
		b.Abandoned(now, f)
	}
	b.Uplink.SetProber(flows[0], true)
	now += 2 * time.Second
	if at := b.Opens(now, Need{Since: now}); at <= now || !b.MayAnswer(now, flows[0]) {
		t.Errorf("a sixth dial may start in %v, and the prober may answer: %v", at-now, b.MayAnswer(now, flows[0]))
	}
	if at := b.Opens(now, Need{Since: now, Elsewhere: true}); at > now {
		t.Errorf("a dial on another network waits %v", at-now)
	}
}

func TestTheCountOfAnEarlierReleaseOpens(t *testing.T) {
	for _, rest := range []string{``, `,"doubts":[2000000000]`, `,"hearsay":[2000000000]`} {
		dir := t.TempDir()
		text := fmt.Sprintf(`{"version":1,"data":{"uptime":%d,"data":[3000000000,2000000000,1000000000]%s}}`, uptime.Now()/2, rest) // as on a host that has been up for less long
		testkit.Check(t, os.WriteFile(filepath.Join(dir, gateFile), []byte(text), 0o600))
		g, err := open(t, dir).LoadGate(atZero)
		if c := g.Count(0); err != nil || len(c.Ages) != 3 || len(c.Possible)+len(c.Inherited) != min(len(rest), 1) {
			t.Errorf("%s gave %+v: %v", text, c, err)
		}
	}
}

func TestAHopsNewExitHoldsBackNoPromisedDial(t *testing.T) {
	b, flows, now := working(3)
	now += 2 * Window
	for _, f := range flows {
		f.Hopped = true
		b.Seen(now, f, home, now)
	}
	for _, f := range flows {
		b.SeenToMove(now+time.Second, f, away)
	}
	now += 10 * time.Second
	for _, f := range flows {
		b.Abandoned(now, f)
	}
	for range 3 {
		now += 2 * time.Second
		b.Closed(now, b.Open(now, Traits{Hopped: true, SilentFor: time.Second}), Dropped)
	}
	if wait := b.Opens(now, Need{Since: now}) - now; wait > 30*time.Second {
		t.Errorf("the fourth dial must wait for %v", wait)
	}
}

// The hop's exit has the same address whatever a NAT has done to the user's.
func TestAConnectionThroughAHopThatIsCutMayHaveMoved(t *testing.T) {
	b, flows, now := working(2)
	flows[0].Hopped, flows[0].Movable = true, false
	b.Closed(now+time.Second, flows[0], Cut)
	now += 3 * time.Second
	b.Seen(now, flows[1], home, now)
	if free := b.Worst(now).Free(now); free != 3 {
		t.Errorf("%d places are free after two dials and a cut", free)
	}
}
