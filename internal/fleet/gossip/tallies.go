package gossip

import (
	"math"
	"math/bits"
	"sync"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
)

// A report counts for between one and two tallyWindows.
const tallyWindow = 5 * time.Minute

// A sketch counts distinct accounts by linear counting (Whang et al., 1990):
// each sets one bit. It cannot say who reported, and an account that reports a
// thousand times still counts once. It saturates near 1,400.
type sketch [sketchBits / 64]uint64

const sketchBits = 256

func (s *sketch) set(id fleet.AccountID)   { s[id%sketchBits/64] |= 1 << (id % 64) }
func (s *sketch) clear(id fleet.AccountID) { s[id%sketchBits/64] &^= 1 << (id % 64) }

func (s *sketch) countWith(other *sketch) int {
	zeros := sketchBits
	for i := range s {
		zeros -= bits.OnesCount64(s[i] | other[i])
	}
	return int(math.Round(sketchBits * math.Log(sketchBits/float64(max(zeros, 1)))))
}

type subject struct {
	relay fleet.NodeID
	kind  carrier.Kind
}

// tallies aggregates clients' reports on relays. The zero value is ready.
type tallies struct {
	mu    sync.Mutex
	start time.Time // of the present window
	// counts holds the present window at index 0, and the one before at 1.
	counts map[subject]*[2][fleet.NumOutcomes]sketch
}

// add lets an account's latest word replace its earlier one, so a relay that
// was burned a minute ago does not hide behind the reports from before.
func (t *tallies) add(now time.Time, account fleet.AccountID, reports []fleet.Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ageLocked(now)
	for _, r := range reports {
		key := subject{r.Relay, r.Kind}
		if t.counts[key] == nil {
			t.counts[key] = new([2][fleet.NumOutcomes]sketch)
		}
		windows := t.counts[key]
		for outcome := range fleet.NumOutcomes {
			windows[0][outcome].clear(account)
			windows[1][outcome].clear(account)
		}
		windows[0][r.Outcome].set(account)
	}
}

// forget gives a relay that has been moved or changed a clean slate.
func (t *tallies) forget(relay fleet.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.counts, subject{relay, carrier.QUIC})
	delete(t.counts, subject{relay, carrier.TLS})
}

func (t *tallies) ageLocked(now time.Time) {
	switch age := now.Sub(t.start); {
	case age >= 2*tallyWindow:
		t.start, t.counts = now, map[subject]*[2][fleet.NumOutcomes]sketch{}
	case age >= tallyWindow:
		t.start = t.start.Add(tallyWindow)
		for _, windows := range t.counts {
			windows[1], windows[0] = windows[0], [fleet.NumOutcomes]sketch{}
		}
	}
}

func (t *tallies) list(now time.Time) (list []directory.Tally) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ageLocked(now)
	for key, windows := range t.counts {
		tally := directory.Tally{Relay: key.relay, Kind: key.kind}
		for outcome := range tally.Accounts {
			tally.Accounts[outcome] = windows[0][outcome].countWith(&windows[1][outcome])
		}
		if tally.Accounts != [fleet.NumOutcomes]int{} {
			list = append(list, tally)
		}
	}
	return list
}
