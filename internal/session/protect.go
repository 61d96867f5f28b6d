package session

import (
	"math"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/pacing"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/repair"
	"larchway.example/larchway/internal/session/wire"
)

const (
	// Repair may take repairShare of the rate, and run repairBurst ahead of that.
	repairShare = 0.3
	repairBurst = time.Second

	// Short flights get repair from leastLoss on, since a fetch has over a dozen
	// packets and one in a hundred may not wait. Long ones get it from leastLongLoss.
	leastLoss, leastLongLoss = 0.0005, 0.005

	// floodLoss is more than any link that we are built for loses by itself.
	floodLoss = 0.55

	// callLinger gathers a few packets of a call into one block, which needs
	// far fewer repairs than one block each.
	callLinger = 50 * time.Millisecond
	// flightLinger waits for the rest of a reply that is written in pieces.
	flightLinger = time.Millisecond

	// strainedRisk is the least that a link with little room to spare is asked for.
	strainedRisk = 0.005
	// congestedRisk thins the copies of a crowd that trickles, so that its queue can drain.
	congestedRisk = 0.03
	// backloggedRisk is the most that a short flight gives up for those behind it.
	backloggedRisk = 0.3
	// deadPathRisk is the risk that short flights accept when a path has died unnoticed.
	deadPathRisk = 0.02
	// In fades, a flight's first copy follows it after firstCopyGap, and fadeLasts is
	// the chance that what took one copy takes the next.
	firstCopyGap, fadeLasts = 30 * time.Millisecond, 0.45
	// unsureAfter is how long the peer may be silent before any path may be dead.
	unsureAfter = 2 * time.Second
	maxSymbol   = MaxPacket - wire.SymbolHeaderSize
)

// A lane is a kind of traffic whose frames share blocks. A repair is as long as
// its block's longest source, and no use until the block closes, so small and
// hurried frames are kept apart from the rest.
type lane uint8

const (
	datagramLane lane = iota
	shortLane         // signals, and flights that are over within the first class
	flightLane
	noLane // no repair
)

// risks is, by lane, the accepted chance that a block cannot be rebuilt. Its
// streams then wait a round trip, which a call has no time for.
var risks = [noLane]float64{0.003, 0.0007, 0.05}

// block is the sender's view of a repair block.
type block struct {
	id      uint64
	encoder repair.Encoder
	lane    lane

	closeAt, latest Time // while it is open
	closed          bool

	sources, repairs int // repairs is set on closing
	repairsSent      int
	repairAt         Time
	volley           int           // repairs that leave together
	gap              time.Duration // between volleys
	backoff          bool          // each gap is longer than the last
	through          int           // sources receipted
	resolved, lost   int           // of the symbols sent
	pipes            []PathID      // for each symbol that was sent on an Ordered path

	// Until its outcome is known, the content of lost sources is not resent.
	pending bool
	*blockContent
}

// blockContent is what a pending block's sources carry, and those of them that are lost.
type blockContent struct{ content, held []content }

var freeBlockContent = sync.Pool{New: func() any { return new(blockContent) }}

func (c *blockContent) free() {
	clear(c.content)
	clear(c.held)
	c.content, c.held = c.content[:0], c.held[:0]
	freeBlockContent.Put(c)
}

// protector holds the blocks whose outcome is not known yet.
type protector struct {
	budget    pacing.Pacer
	load      rate.Recent // what cannot yield to repair
	on        bool        // repair is worth sending
	next      uint64
	open      [noLane]*block
	repairing []*block // closed, with repairs left to send
	pending   []*block
}

// tooSlowForCopies reports that a repair, or a repeated receipt, would take about
// as long to send as a resend to be asked for.
func (s *Session) tooSlowForCopies() bool { return s.control.Pace(s.now) < crawl/2 || s.flooded() }

// flooded reports that most packets are lost, and the rest are late. A session that began
// behind its own full queue has never seen it empty, and has no other sign of it.
func (s *Session) flooded() bool {
	return s.control.Loss().Measured() > floodLoss && s.congestion.trip > rate.LongQueue
}

// protecting reports whether repair is worth sending on these paths now.
func (s *Session) protecting(usable []*path) bool {
	if s.allFreeze || s.saving && s.trickles() {
		return false
	}
	return usable[0].sender.protects(s, usable)
}

// lane returns how the stream's next bytes are protected. In the middle of a
// long transfer they are not: a resend arrives while later bytes are still
// being sent, and so keeps nobody waiting unless it is lost again and again.
func (st *Stream) lane() lane {
	backlog := st.out.Backlog()
	rivals := st.s.turns.classes[st.place.class].Len()
	next, again := st.out.Next()
	stuck := again && next.Start == st.out.Reached() && st.s.now-st.movedAt > st.s.rtt()*3/2
	switch {
	case stuck || st.short():
		return shortLane
	case !st.s.blocks.on || !st.s.turns.ordered && st.s.control.Loss().Share() < leastLongLoss:
		return noLane
	case st.windowBound():
		return flightLane
	case backlog == 0 || !st.pressed() && backlog*rivals <= st.tail():
		return flightLane
	}
	return noLane
}

// tail returns how much of the flight's end needs repair: a round trip's worth.
// In a long flight that time is also filled by resends from before, and by the repair itself.
func (st *Stream) tail() int {
	round := st.s.control.Bytes(st.s.rtt())
	if st.place.flight < classLimits[1] {
		return round
	}
	return int(float64(round) * min(max(1.15-2.4*st.s.control.Loss().Share(), 0.25), 1))
}

// windowBound reports that the peer's memory, and not the link or its reader,
// limits the stream. Repair then costs nothing, and frees the window sooner.
func (st *Stream) windowBound() bool {
	span, binding := st.out.Span()
	if binding {
		st.boundTo = st.s.now + 2*st.s.rtt() // new credit lifts it until the writer has caught up
	}
	return st.s.now < st.boundTo && span > 2*initialWindow && span < 2*uint64(st.s.roundBytes())
}

// symbolDrafts spares an allocation for each source, and idle sessions a buffer each.
var symbolDrafts = sync.Pool{New: func() any { return new([maxSymbol]byte) }}

// addSource fills the draft with frames, as a source of the lane's open block.
func (s *Session) addSource(d *draft, kind work, l lane) {
	b := s.blocks.open[l]
	if b == nil {
		life := s.rtt() / 3
		if l == datagramLane {
			life = callLinger
		}
		b = &block{id: s.blocks.next, lane: l, latest: s.now + life, pending: true, blockContent: freeBlockContent.Get().(*blockContent)}
		s.blocks.next++
		s.blocks.open[l], s.blocks.pending = b, append(s.blocks.pending, b)
	}
	next := s.turns.peek()

	frames := symbolDrafts.Get().(*[maxSymbol]byte)
	defer symbolDrafts.Put(frames)
	packet := d.bytes
	d.bytes, d.limit = frames[:0], b.symbolSize(kind, next)
	if l == datagramLane && s.turns.ordered {
		d.limit -= roomForDate // in this packet, and in those of the block's repair
	}
	s.addFrames(d, kind, l)
	b.encoder.Add(d.bytes)
	s.loan.Charge(repair.SymbolCost)
	d.bytes, d.limit = wire.Symbol{Block: b.id, Index: uint64(b.sources), Bytes: d.bytes}.Append(packet), MaxPacket
	d.block, d.asks = b, true
	b.sources++
	// The block stays open while more is sure to come for it. On Ordered paths
	// a call's repairs are whole copies, and gain nothing by waiting.
	b.closeAt = min(s.now+flightLinger, b.latest)
	if l == datagramLane && s.datagrams.gap < callLinger && !s.turns.ordered ||
		kind == workStream && (next.sendable() || next.class() == bulkClass) {
		b.closeAt = b.latest
	}
	b.content = append(append(b.content, d.first), d.more...)
}

// symbolSize returns how long the block's next source may be. Every repair is as
// long as the longest, so a short flight is cut into equal parts.
func (b *block) symbolSize(kind work, next *Stream) int {
	if b.lane != shortLane || kind != workStream || b.encoder.Size() == maxSymbol || next.s.turns.ordered {
		return maxSymbol
	}
	const header = 16
	backlog := next.out.Backlog()
	parts := (backlog + maxSymbol - header - 1) / (maxSymbol - header)
	if _, again := next.out.Next(); again || parts < 2 {
		return maxSymbol
	}
	return max((backlog+parts-1)/parts+header, b.encoder.Size())
}

// dropStaleRepair gives up on blocks of datagrams whose time is over. Their repair
// would rebuild them at the peer, however long it had waited for a path.
func (s *Session) dropStaleRepair() {
	live := func(c content) bool { return c.datagram != nil && s.now < c.datagram.deadline }
	for i := len(s.blocks.repairing) - 1; i >= 0; i-- {
		if b := s.blocks.repairing[i]; b.lane == datagramLane && !slices.ContainsFunc(b.content, live) {
			s.giveUp(b)
		}
	}
}

// closeBlocks closes the open blocks that are full or whose flight has ended.
// next is the stream whose turn it is.
func (s *Session) closeBlocks(usable []*path, next *Stream) {
	// A block is no use until it is whole, so it must not take long to send.
	full := min(max(s.control.Bytes(s.rtt()/3)/MaxPacket, 16), repair.MaxSources)
	for _, b := range s.blocks.open {
		if b == nil {
			continue
		}
		more := next != nil && next.lane() == b.lane && s.now < b.latest+s.rtt()/3
		if b.sources >= full || s.due(b.closeAt) && !more {
			s.closeBlock(b, usable)
		}
	}
}

func (s *Session) closeBlock(b *block, usable []*path) {
	loss := s.control.Loss()
	b.repairs = usable[0].sender.repairs(s, b, usable)
	if s.now-s.heardAt > unsureAfter && b.sources <= 4 {
		b.repairs = max(b.repairs, b.sources*(len(usable)-1)) // any one path will do
	}
	b.volley = 1
	if copies := s.fadeCopies(b, usable); copies > 0 {
		b.repairs, b.volley, b.gap, b.backoff = min(copies*b.sources, repair.MaxRepairs), b.sources, firstCopyGap, true
	} else if loss.Burst() > 1 {
		// Repairs that leave together are lost together. Later than a resend
		// would come, or than a call can wait, they are no use.
		useful := s.rtt() * 3 / 4
		if b.lane == datagramLane {
			useful = 2 * callLinger
		}
		b.gap = min(time.Duration(loss.Burst()*loss.Burst()*float64(2*time.Millisecond)), useful) / time.Duration(b.repairs+1)
	}
	b.repairAt = s.now + b.gap
	s.seal(b)
	if b.repairs > 0 {
		s.blocks.repairing = append(s.blocks.repairing, b)
	} else {
		s.releaseSources(b)
	}
	s.reviewBlock(b)
}

// fadeCopies returns how many times a short flight is repeated on a link that fades,
// or zero. A fade takes a flight whole, and no number of repairs beside it helps. So
// a whole flight's worth follows at intervals, until a receipt ends the block.
func (s *Session) fadeCopies(b *block, usable []*path) int {
	loss := s.control.Loss()
	if b.lane != shortLane || usable[0].Resends || !loss.Fading() || s.Congested() {
		return 0
	}
	return int(math.Ceil(math.Log(3*s.risk(b.lane)/loss.Bound()) / math.Log(fadeLasts)))
}

// risk returns the lane's accepted risk. It rises towards certainty while repair
// takes more than its share of the link, since the queue that it would build
// costs more than the resends that it saves.
func (s *Session) risk(l lane) float64 {
	debt := s.blocks.budget.Debt(s.now)
	if l == flightLane {
		debt *= 2 // a long flight loses least by a resend, so it yields first
	}
	risk := risks[l]
	if l == shortLane {
		risk = max(risk, s.congestion.spells.risk())
	}
	if s.late() {
		risk = max(risk, lateRisk)
	}
	if s.Congested() {
		risk = max(risk, congestedRisk)
	}
	if debt > repairBurst/5 {
		risk = max(risk, strainedRisk)
	}
	return math.Pow(risk, max(1-max(debt-repairBurst, 0).Seconds()/repairBurst.Seconds(), 0))
}

// outlast returns how long a burst the block's repairs are sized for. Beyond a
// few packets a burst is a fade, which spacing hides better than number.
func (b *block) outlast(burst float64) float64 {
	switch {
	case burst <= 5:
		return burst
	case b.lane != flightLane:
		return 1.5
	}
	return 1
}

func (s *Session) seal(b *block) {
	b.closed = true
	if s.blocks.open[b.lane] == b {
		s.blocks.open[b.lane] = nil
	}
}

func (s *Session) releaseSources(b *block) {
	s.loan.Charge(-b.encoder.Release() * repair.SymbolCost)
	s.blocks.repairing = slices.DeleteFunc(s.blocks.repairing, func(o *block) bool { return o == b })
}

// repairDue returns the most urgent block whose next repair should leave now, or nil.
func (s *Session) repairDue() (due *block) {
	for _, b := range s.blocks.repairing {
		if s.due(b.repairAt) && (due == nil || due.lane == flightLane && b.lane != flightLane) {
			due = b
		}
	}
	return due
}

// repairNext reports whether a repair goes next. Signals and short flights
// pass those of long flights.
func (s *Session) repairNext(next *Stream, signals bool) bool {
	b := s.repairDue()
	return b != nil && (b.lane != flightLane || (next == nil || s.turns.classes[0].Len() == 0) && !signals)
}

func (s *Session) addRepair(d *draft) {
	b := s.repairDue()
	out := symbolDrafts.Get().(*[maxSymbol]byte)
	defer symbolDrafts.Put(out)
	f := wire.Symbol{Block: b.id, Index: uint64(b.repairsSent), Count: uint64(b.sources)}
	f.Bytes = b.encoder.Repair(b.repairsSent, out[:])
	d.bytes, d.block, d.asks = f.Append(d.bytes), b, true
	s.spendRepair(d, len(d.bytes)+overhead)
	b.repairsSent++
	if b.repairsSent%b.volley == 0 {
		b.repairAt += b.gap
		if b.backoff {
			b.gap += b.gap * 3 / 10
		}
	}
	if b.repairsSent == b.repairs {
		s.releaseSources(b)
	}
}

// spendRepair counts so many of the draft's bytes against repair's share of the link.
func (s *Session) spendRepair(d *draft, size int) {
	d.repair += size
	s.chargeRepair(size)
}

func (s *Session) chargeRepair(size int) {
	s.blocks.budget.Spend(s.now, size, s.repairRate(repairShare))
	s.blocks.budget.Forgive(s.now, 3*repairBurst)
}

// holds keeps a lost packet's content back if its block may yet be rebuilt.
func (b *block) holds(e *sentPacket) bool {
	if b == nil || !b.pending {
		return false
	}
	b.held = append(append(b.held, e.first), e.more...)
	return true
}

func (s *Session) symbolResolved(b *block, lost bool) {
	b.resolved++
	if lost {
		b.lost++
	}
	s.reviewBlock(b)
}

// reviewBlock gives up on a block that can no longer be rebuilt, or need not be.
func (s *Session) reviewBlock(b *block) {
	if !b.pending {
		return
	}
	allKnown := b.resolved == b.sources+b.repairsSent
	arrived := b.closed && b.through == b.sources
	nothingToSend := b.lost == 0 || b.closed && b.repairsSent == b.repairs
	beyondRepair := b.closed && b.lost > b.repairs
	if arrived || allKnown && nothingToSend || beyondRepair {
		s.giveUp(b)
	}
}

func (s *Session) giveUp(b *block) {
	carried := s.endBlock(b)
	for _, c := range carried.held {
		s.lost(c)
	}
	carried.free()
}

func (s *Session) handleRepaired(f wire.Repaired) {
	for i := 0; i < len(s.blocks.pending); {
		b := s.blocks.pending[i]
		if b.id > f.Newest || f.Mask>>(f.Newest-b.id)&1 == 0 || b.repairsSent == 0 {
			i++
			continue
		}
		carried := s.endBlock(b)
		for _, c := range carried.content {
			s.delivered(c)
		}
		carried.free()
	}
}

func (s *Session) endBlock(b *block) *blockContent {
	s.seal(b)
	s.releaseSources(b)
	carried := b.blockContent
	b.pending, b.blockContent = false, nil
	s.blocks.pending = slices.DeleteFunc(s.blocks.pending, func(o *block) bool { return o == b })
	return carried
}
