package session

import (
	"time"

	"larchway.example/larchway/internal/session/wire"
)

// standstill is how far a stream had got when it was last seen to move.
type standstill struct {
	reached uint64
	since   Time // zero while it has nothing on the way
	tries   int  // reinjections since then
}

// waiting reports whether the peer would take bytes that it has not receipted.
func (st *Stream) waiting() bool {
	return !st.forgotten && (st.cut == nil || !st.cut.dropped) && st.out.Pending()
}

// opening reports whether the exit may not have heard of the stream.
func (st *Stream) opening() bool { return !st.forgotten && !st.openSignal.settled() }

// stoodStill returns for how long the stream has been seen not to move, and
// whether it has anything on the way.
func (st *Stream) stoodStill() (time.Duration, bool) {
	w, now := &st.standstill, st.s.now
	switch {
	case !st.waiting() && !st.opening():
		w.since = 0
		return 0, false
	case w.since == 0 || w.reached != st.out.Reached():
		*w = standstill{reached: st.out.Reached(), since: now}
	}
	return now - w.since, true
}

// needsTurn reports whether the bytes that the peer needs next are not in flight.
func (st *Stream) needsTurn() bool {
	if !st.waiting() || !st.sendable() {
		return false
	}
	next, _ := st.out.Next()
	return next.Start == st.out.Reached()
}

// addNeeded adds up to size of the bytes that the peer needs next, unless the
// stream has moved. again says to do so even if they are in flight.
func (st *Stream) addNeeded(d *draft, size int, again bool) {
	if st.out.Reached() != st.standstill.reached {
		return
	}
	if again && st.waiting() {
		st.out.Repeat(uint64(size))
		st.s.turns.add(st) // in case they do not all fit
	}
	data := st.needsTurn()
	if g := &st.openSignal; st.opening() && (data || again) {
		d.bytes = st.s.appendSignal(d.bytes, g)
		d.carry(content{signal: g, start: g.version})
	}
	if data {
		limit := d.limit
		d.limit = min(limit, len(d.bytes)+size+wire.DataHeaderSize(uint64(st.id), st.out.Reached()))
		st.addData(d)
		d.limit = limit
	}
}
