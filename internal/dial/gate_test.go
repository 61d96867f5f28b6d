package dial

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A greedy client dials whenever it may, and is restarted at random. The censor
// first sees each dial at any moment before it is answered or given up.
func TestGateKeepsTheLimit(t *testing.T) {
	const timeout = 10 * time.Second
	type pending struct {
		pass       int
		start, end Time
	}
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d) + 1)) }
		var (
			g            Gate
			saved        []time.Duration
			savedAt      Time
			open         []pending
			starts, seen []Time
		)
		for now := Time(0); now < 10*time.Minute; now += upTo(200 * time.Millisecond) {
			restart := rng.IntN(200) == 0
			open = slices.DeleteFunc(open, func(p pending) bool {
				if !restart && now < p.end {
					return false
				}
				seen = append(seen, p.start+upTo(min(now, p.end)-p.start))
				g.settle(now, p.pass)
				return true
			})
			if restart {
				g = (Count{Ages: saved}).Restore(now, upTo(now-savedAt)) // any lower bound must do
			}
			if pass, ok := g.take(now, now+timeout); ok {
				saved, savedAt = g.Count(now).Ages, now
				starts = append(starts, now)
				open = append(open, pending{pass, now, now + upTo(timeout)})
			}
		}
		slices.Sort(seen)
		for i := range seen {
			if i >= Limit && seen[i]-seen[i-Limit] < time.Minute {
				t.Fatalf("seed %d: seven flows in a minute: %v", seed, seen[i-Limit:i+1])
			}
			if i > 0 && starts[i]-starts[i-1] < Gap {
				t.Fatalf("seed %d: dials at %v and %v", seed, starts[i-1], starts[i])
			}
		}
		if len(seen) < 4*Limit {
			t.Fatalf("seed %d: only %d dials in ten minutes", seed, len(seen))
		}
	}
}

func TestReserveRefundAndCharge(t *testing.T) {
	var g Gate
	for i := range Time(4) {
		g.charge(i*time.Second, i*time.Second)
	}
	now := 10 * time.Second
	if got := g.Opens(now, 2); got != Window {
		t.Errorf("with a reserve the gate opens at %v", got)
	}
	pass, ok := g.take(now, time.Hour)
	if !ok || g.Free(now) != 1 || g.Free(30*time.Minute) != Limit-1 {
		t.Errorf("an unsettled pass must hold its place: %v, %d free", ok, g.Free(now))
	}
	if g.remove(pass); g.Free(now) != 2 {
		t.Errorf("%d free after a refund", g.Free(now))
	}
	for range 5 {
		g.charge(now, now)
	}
	if got := g.Opens(now, 0); g.Free(now) != 0 || got != 3*time.Second+Window {
		t.Errorf("an overdrawn gate opens at %v", got)
	}
}

func open(t *testing.T, dir string) *Folder {
	t.Helper()
	f, err := OpenFolder(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func TestFolderKeepsTheCount(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	f := open(t, dir)
	if g, err := f.LoadGate(atZero); err != nil || g.Opens(0, 0) != 0 {
		t.Fatalf("a new folder's gate opens at %v: %v", g.Opens(0, 0), err)
	}
	if _, err := OpenFolder(dir); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second client got %v", err)
	}
	if err := f.SaveGate(Count{Ages: []time.Duration{2 * time.Minute, time.Second, -time.Hour}}); err != nil {
		t.Fatal(err)
	}
	f.Close()

	g, err := open(t, dir).LoadGate(atZero)
	if err != nil || g.Free(0) != Limit-2 || g.Free(Window) != Limit {
		t.Errorf("%d free now and %d in a minute: %v", g.Free(0), g.Free(Window), err)
	}
}

func TestLostCountShutsTheGate(t *testing.T) {
	for _, content := range []string{"", "{", "null", `{"version":1}`, `{"version":99}`, "missing"} {
		dir := t.TempDir()
		open(t, dir).Close()
		if content != "missing" {
			_ = os.WriteFile(filepath.Join(dir, gateFile), []byte(content), 0o600)
		}
		if g, err := open(t, dir).LoadGate(atZero); err == nil || g.Opens(0, 0) != Window {
			t.Errorf("%q: the gate opens at %v: %v", content, g.Opens(0, 0), err)
		}
	}
}

func FuzzRestoreGate(f *testing.F) {
	f.Add(int64(-1<<63), int64(1<<63-1), int64(5))
	f.Fuzz(func(t *testing.T, a, b, elapsed int64) {
		ages := slices.Repeat([]time.Duration{Time(a), Time(b)}, Limit)
		if g := (Count{Ages: ages}).Restore(0, Time(elapsed)); g.Opens(0, 0) > Window {
			t.Errorf("shut until %v", g.Opens(0, 0))
		}
	})
}

func TestGapLeavesTimeForAHandshakeToBeMade(t *testing.T) {
	const making = 40 * time.Millisecond // keys are drawn between Started and the first packet
	var g Gate
	g.take(0, time.Minute)
	g.hold(0)
	if next := g.Opens(0, 0); next-making < time.Second {
		t.Errorf("the next flow may follow a late first packet by %v", next-making)
	}
}

func TestAPossibleFlowHoldsAPlaceAndPutsOffNoPromisedDial(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	f := open(t, dir)
	if err := f.SaveGate(Count{Ages: []time.Duration{20 * time.Second, 20 * time.Second, time.Second}, Possible: []time.Duration{20 * time.Second}}); err != nil {
		t.Fatal(err)
	}
	f.Close()
	g, err := open(t, dir).LoadGate(atZero)
	if err != nil || g.Free(0) != Limit-3 {
		t.Fatalf("%d dials are free: %v", g.Free(0), err)
	}
	if possible := g.Count(0).Possible; len(possible) != 1 || possible[0] < 20*time.Second {
		t.Errorf("the possible are %v", possible)
	}
	g.charge(0, 0)
	if g.charge(0, 0); g.room(0) != 0 {
		t.Errorf("beside four flows and a possible one there is no room until %v", g.room(0))
	}
	if g.charge(0, 0); g.room(0) < Window-22*time.Second-time.Since(began) {
		t.Errorf("beside five flows there is room at %v", g.room(0))
	}
}

func atZero() Time { return 0 }

func TestAStallWhileTheCountIsLoadedDoesNotShortenTheGap(t *testing.T) {
	f, origin := open(t, t.TempDir()), time.Now()
	if err := f.SaveGate(Count{Ages: []time.Duration{0}}); err != nil {
		t.Fatal(err)
	}
	g, err := f.LoadGate(func() Time {
		defer time.Sleep(200 * time.Millisecond)
		return time.Since(origin)
	})
	if opens := g.Opens(time.Since(origin), 0); err != nil || opens < time.Second {
		t.Errorf("the next dial may come %v after the last; %v", opens, err)
	}
}
