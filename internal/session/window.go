package session

import (
	"math"
	"time"

	"larchway.example/larchway/internal/session/wire"
)

const (
	// initialCredit is what either end may send on a stream before it hears.
	initialCredit = 128 << 10
	initialWindow = 512 << 10
	maxWindow     = 64 << 20
	// windowRounds is how many round trips of data a window covers. At 30% loss
	// the unluckiest packet of a round needs about six tries, and all that
	// follows it waits in the window meanwhile.
	windowRounds = 12
	// On a shorter path, a busy machine holds credit up for longer than the link does.
	leastWindowRound = 25 * time.Millisecond
)

// window is what a stream tells its peer: the confirm and the credit.
type window struct {
	signal    signal
	size      int    // how far credit runs ahead of the reader, if the budget allows
	confirmed uint64 // the end counts as one byte

	offered, told uint64 // the credit and the confirm last sent
	stated        uint64 // the version last sent
	heard         uint64 // the version of the peer's last
	unheardSince  Time   // the peer has had no newer version of ours since then, though there is one

	began    int64 // the period in which newcomers counted it
	roundEnd Time
	arrived  int // bytes in this round
}

// demand follows the payload that the link carries in a round trip.
type demand struct {
	at       Time
	total    uint64 // by then
	perRound float64
}

// reviewDemand tells the pool how much memory the link can use.
func (s *Session) reviewDemand() {
	const period, halfLife = 300 * time.Millisecond, 3 * time.Second
	d, total := &s.demand, s.stats.PayloadSent+s.stats.PayloadReceived
	took := s.now - d.at
	if took < max(period, s.rtt()) {
		return
	}
	perRound := float64(total-d.total) * s.rtt().Seconds() / took.Seconds()
	*d = demand{s.now, total, max(perRound, d.perRound*math.Exp2(-took.Seconds()/halfLife.Seconds()))}
	s.loan.Want(int(min(windowRounds*d.perRound, maxWindow)))
}

// firstWindow lets a typical web object through without a pause, unless so many
// streams are new that their windows together would promise too much.
func (s *Session) firstWindow() int {
	rivals := s.newcomers.count(s.now) + s.unsent.Len()
	return max(min(s.receiving.Headroom()/(2*rivals+1), initialWindow), StreamFloor)
}

// lapse takes back the credit above the floor, after a frame found no room.
// The other streams' credit has no memory behind it either.
func (st *Stream) lapse() {
	s := st.s
	st.window.size, st.window.arrived = StreamFloor, 0
	st.raiseWindow(true)
	if s.now < s.lapseAt {
		return
	}
	s.lapseAt = s.now + s.rtt()
	for _, o := range s.sortedStreams() {
		if o.Err() == nil && !o.in.Whole() && o.window.offered > o.in.Credit(o.window.size) {
			o.raiseWindow(true)
		}
	}
}

// tuneWindow grows the window with the rate at which bytes arrive, as long as
// the reader keeps up.
func (st *Stream) tuneWindow(n int) {
	w := &st.window
	if st.s.now >= w.roundEnd {
		w.roundEnd, w.arrived = st.s.now+max(st.s.rtt(), leastWindowRound), 0
	}
	w.arrived += n
	if st.in.Consumed() > 0 && st.in.Readable() < w.size/4 {
		w.size = min(max(w.size, windowRounds*w.arrived), maxWindow)
	}
}

// reviewCredit tells the peer of new credit once it is worth a frame.
func (st *Stream) reviewCredit() {
	if st.forgotten || st.Err() != nil || st.in.Whole() {
		return
	}
	w := &st.window
	credit := st.in.Credit(w.size)
	if span := credit - st.in.Consumed(); credit > w.offered+span/8 && !w.willTell() {
		st.raiseWindow(credit > w.offered+span/2)
	}
}

// willTell reports whether a frame is sure to leave. A resend is not, since a late receipt cancels it.
func (w *window) willTell() bool { return w.signal.queued && w.stated < w.signal.version }

func (st *Stream) raiseWindow(pressing bool) {
	s := st.s
	if st.window.signal.settled() {
		st.window.unheardSince = s.now
	}
	s.raiseLazily(&st.window.signal)
	if pressing {
		s.signals.lazyAt = min(s.signals.lazyAt, s.now+s.lazyDelay()/4)
	}
}

// Confirm tells the client that the destination's TCP has acknowledged, and the
// standby holds, offset bytes, and with end their FIN too. Only the exit calls
// it: the client confirms bytes as they arrive in order.
func (st *Stream) Confirm(now Time, offset uint64, end bool) {
	st.s.now = now
	if offset > st.in.Consumed() {
		panic("session: confirm of bytes that were never read")
	}
	if !st.forgotten && st.cut == nil {
		st.confirm(offset, end && st.in.Whole() && offset == st.in.Contiguous())
	}
}

func (st *Stream) confirm(offset uint64, end bool) {
	if end {
		offset++
	}
	if w := &st.window; offset > w.confirmed {
		w.confirmed = offset
		st.raiseWindow(offset-w.told > uint64(w.size/8))
	}
}

func (st *Stream) offer() uint64 {
	st.window.offered = st.in.Credit(st.window.size)
	st.in.Offer(st.window.offered)
	if st.cut != nil {
		st.wakeWriter() // see writeErr
	}
	return st.window.offered
}

func (st *Stream) windowFrame() wire.Window {
	w := &st.window
	if before := w.offered; st.offer() != before {
		w.signal.version++ // a resend may state another credit
	}
	w.told, w.stated = w.confirmed, w.signal.version
	f := wire.Window{Stream: uint64(st.id), Version: w.signal.version, Confirmed: w.confirmed, Credit: w.offered}
	if st.s.config.Role == Exit && st.finished && w.confirmed <= st.in.Contiguous() {
		f.Credit = finishedCredit
	} else if st.taken.stated && st.holdsWholeUpload() {
		f.Credit = takenCredit + st.taken.offset
	}
	return f
}

func (s *Session) handleWindow(f wire.Window) error {
	st, err := s.streamFor(f.Stream)
	if st == nil || f.Version <= st.window.heard || st.cut != nil && st.cut.final {
		return err
	}
	st.window.heard = f.Version
	if err := st.out.Confirm(f.Confirmed); err != nil {
		return err
	}
	if s.config.Role == Client && f.Credit == finishedCredit {
		st.finished = st.out.Ended()
		st.out.Release()
	} else {
		st.out.SetCredit(f.Credit)
	}
	if s.config.Role == Client && f.Credit >= takenCredit && f.Credit < finishedCredit {
		st.taken = taken{offset: f.Credit - takenCredit, stated: true}
	}
	s.turns.add(st)
	st.wakeWriter()
	s.streamLimit.review(st)
	st.review()
	return nil
}
