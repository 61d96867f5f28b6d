package advice

import (
	"time"

	"larchway.example/larchway/internal/carrier"
)

// Witnessed is what a relay has seen of the carriers to the address of one cell.
// None of it goes into a Bulletin, since exits are not to learn of such addresses.
type Witnessed struct {
	// Working carriers are in use, and have outlived a freeze allowance.
	Working int
	// Stalled counts all that have fallen silent on their way to outliving one.
	Stalled int
}

// Witnesses follows the carriers to one such address. The zero value has none.
type Witnesses struct {
	carriers map[carrier.ID]*witness
	seen     Witnessed
}

// Accepted tells of a new carrier.
func (ws *Witnesses) Accepted(id carrier.ID) {
	if ws.carriers == nil {
		ws.carriers = map[carrier.ID]*witness{}
	}
	ws.carriers[id] = &witness{stirred: true}
}

// Adopt takes the carriers that it has for ones that an earlier process saw work.
func (ws *Witnesses) Adopt() {
	for _, w := range ws.carriers {
		w.outlived = true
	}
}

// Ended tells of a carrier's end.
func (ws *Witnesses) Ended(id carrier.ID) {
	if w := ws.carriers[id]; w != nil {
		ws.fellSilent(w)
	}
	delete(ws.carriers, id)
}

func (ws *Witnesses) fellSilent(w *witness) {
	if !w.outlived && !w.counted && w.bytes >= leastAllowance {
		w.counted = true
		ws.seen.Stalled++
	}
}

// Received is as a Tally's.
func (ws *Witnesses) Received(id carrier.ID, bytes int) { ws.carriers[id].received(bytes) }

// Sent is as a Tally's.
func (ws *Witnesses) Sent(id carrier.ID, bytes int) { ws.carriers[id].sent(bytes) }

// Review is to be called every ReviewEvery.
func (ws *Witnesses) Review(now time.Duration) {
	ws.seen.Working = 0
	for _, w := range ws.carriers {
		w.review(now)
		if w.outlived && w.inUse(now) {
			ws.seen.Working++
		} else if now-w.heardAt > minSilence {
			ws.fellSilent(w)
		}
	}
}

// Seen returns the counts as of the last Review.
func (ws *Witnesses) Seen() Witnessed { return ws.seen }
