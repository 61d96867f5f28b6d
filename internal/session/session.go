// Package session is the core of the tunnel: one end of a session that holds
// streams and datagram flows, and outlives the paths that carry it.
//
// Both ends run this state machine. It has no I/O, goroutines or clock, and is
// not safe for concurrent use. After any input a driver does this:
//
//	for p, ok := s.PollPacket(now, buf); ok; p, ok = s.PollPacket(now, buf) {
//		// seal buf[:p.Len] under p.Number with the join of p.Path, and send it
//	}
//	for e, ok := s.PollEvent(); ok; e, ok = s.PollEvent() {
//		// if this calls the session, poll for packets again
//	}
//	// at s.NextTimeout(), call s.HandleTimeout and start over
//
// Packets are numbered by path, and measure loss and delay. Stream bytes are
// numbered by offset, which gives order and makes late copies harmless. Three
// signals come back, each valid on any path: a receipt says that a packet
// arrived, a confirm that bytes are safe and may be freed, and credit that more
// may be sent.
//
// To follow a byte, read stream.go (written), schedule.go (whose turn), send.go
// (into a packet), protect.go (repair), route.go (onto a path), receive.go (out
// again) and ledger.go (receipted or lost). What differs between carriers is in sender.go.
package session

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/pacing"
	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/rate"
	"larchway.example/larchway/internal/session/repair"
	"larchway.example/larchway/internal/session/span"
	"larchway.example/larchway/internal/session/stream"
)

// Time is a monotonic instant, counted from any fixed origin.
type Time = time.Duration

// Never is the time of a timer that is not set.
const Never Time = math.MaxInt64

// Protocol limits.
const (
	// MaxPacket is what is left of a 1280-byte IPv6 packet inside a carrier and a join.
	MaxPacket = 1183
	// MaxDatagram is the largest datagram.
	MaxDatagram = 65535
	// MaxNote is the largest note.
	MaxNote = 1000
	// MaxDestination is the longest destination of a stream.
	MaxDestination = 300
	// StreamFloor is what a stream may hold in each direction without borrowing.
	StreamFloor = stream.Floor
	// MaxStreams is how many streams may be open at once. More wait at the client
	// until one ends, so its driver should refuse them.
	MaxStreams = 2048
	// ResumeWindow is how long a session with no carrier can always be resumed.
	ResumeWindow = 300 * time.Second
	// LongestAbsence is when one that was in use is refused. That must be within
	// 305 s, and the nearer it is, the more time a last dial has.
	LongestAbsence = ResumeWindow + 4700*time.Millisecond
	// LongestSilence is how long a client that has carriers waits for a word from its exits.
	LongestSilence = ResumeWindow + time.Minute
	// KeepAlive is the longest that an idle client leaves its paths unasked.
	KeepAlive = 27 * time.Second
)

// Role says which end a session is.
type Role uint8

// The two ends. Only the client opens streams.
const (
	Client Role = iota
	Exit
)

// Config sets up one end of a session.
type Config struct {
	Role Role
	Pool *budget.Pool
	Seed uint64 // for jitter, padding and skipped packet numbers
	// FirstStream is, at the exit, the client's NextStream when it joined.
	FirstStream StreamID
	// RateLimit bounds what this end sends, and ReadLimit what it takes from
	// the peer, in bytes a second. Zero is no limit.
	RateLimit, ReadLimit int64
	// Trim is how far short of MaxPacket a packet of a stream's bytes stays while all paths are ordered.
	// Anyone can read the lengths of TLS records, and under loss each full packet has its own.
	Trim int
}

// Session is one end of a session.
type Session struct {
	config Config
	loan   *budget.Loan
	// What streams hold of the loan.
	sending, receiving budget.Part
	portions           map[User]portions // of those, for each user but user zero
	borrowed           userCounts        // see Borrow
	random             *rand.Rand
	now                Time // of the latest call
	events             ring.Queue[Event]
	stats              Stats
	congestion         congestion
	demand             demand

	epoch
	nextStream StreamID // client: the next id to give
	unsent     ring.Queue[*Stream]
	datagrams  datagramSender
	call       caller

	uplinks        []*uplink        // by ID
	control        *rate.Controller // of the one in use
	output, intake pacing.Pacer
	reserve        pacing.Pacer // lets a stream read, whatever intake says, once none has for a while
	yieldTo        Time         // see YieldToNotes
	allFreeze      bool
	saving         bool // see SaveData

	activeAt    Time // of the last stream byte or datagram
	copiedAt    Time // of the last needless copy; its exit took that for use, and expects heartbeats
	heardAt     Time
	heardIdle   bool // it was idle then; what this end does later cannot wake a client that is cut off
	keepAliveAt Time // client: when its driver last asked for a heartbeat
	roundAt     Time // and for a probe of every path
	tidyAt      Time
	wakeAt      Time // when PollPacket, having said no, may say yes
}

// epoch is the state that both ends share a view of. The client starts a new
// one when it turns to an exit that has none.
type epoch struct {
	detached     bool
	unprotected  bool // see SetUnprotected
	paths        []*path
	route        router
	pipes        pipes
	answer       answers
	reinjections reinjector

	streams     map[StreamID]*Stream
	newcomers   newcomers
	byUser      userCounts
	closed      span.Set // exit: ids that a late frame must not open again
	streamLimit streamLimit
	turns       schedule
	lapseAt     Time                // the earliest time for another review of all credit
	waitingRead ring.Queue[*Stream] // held back by ReadLimit

	signals  signals
	notes    []*note
	blocks   protector
	decoder  repair.Decoder
	incoming datagramReceiver
}

// New returns a session with no paths.
func New(now Time, c Config) *Session {
	s := &Session{
		config:     c,
		loan:       c.Pool.Open(),
		random:     rand.New(rand.NewPCG(c.Seed, uint64(c.Role))),
		now:        now,
		nextStream: max(c.FirstStream, 1),
		call:       caller{gap: 2 * maxCallGap},
		activeAt:   now,
		heardAt:    now,
		tidyAt:     Never,
		wakeAt:     Never,
	}
	s.control = s.uplink(0).control
	if c.Role == Exit {
		// Its client may have been idle since before a takeover, and will not
		// probe long enough to show it.
		s.activeAt, s.heardIdle = now-idleAfter, true
	}
	s.sending.Loan, s.receiving.Loan = s.loan, s.loan
	s.startEpoch()
	return s
}

func (s *Session) startEpoch() {
	s.epoch = epoch{
		answer:      answers{ownRepeats: 2, peerRepeats: 2, due: Never, repeatAt: Never},
		streams:     map[StreamID]*Stream{},
		streamLimit: newStreamLimit(s.nextStream),
		signals:     signals{lazyAt: Never},
		decoder:     repair.NewDecoder(s.loan),
	}
	s.closed.Add(0, uint64(s.nextStream))
}

// Close returns the session's memory to its pool. Streams can still hand over
// the bytes that they hold.
func (s *Session) Close() {
	s.Detach(s.now)
	s.loan.Close()
}

// Borrow charges n bytes that the driver holds for this session, such as a
// socket's buffer, if they leave most of the session's share to its streams.
// One of several users also leaves the others a third of what it has borrowed.
func (s *Session) Borrow(u User, n int) bool {
	if 2*n+s.borrowed[u]/3 > s.loan.Headroom() || !s.loan.Take(n) {
		return false
	}
	s.borrowed.add(u, n)
	return true
}

// Borrowed returns how much Borrow has charged for a user of a shared session, and otherwise zero.
func (s *Session) Borrowed(u User) int { return s.borrowed[u] }

// Share returns how many bytes the session may borrow in all, with those that it holds.
func (s *Session) Share() int { return s.loan.Held() + s.loan.Headroom() }

// Repay undoes Borrow.
func (s *Session) Repay(u User, n int) {
	s.loan.Charge(-n)
	s.borrowed.add(u, -n)
}

// Stats is a snapshot of a session's figures.
type Stats struct {
	SendRate        float64 // bytes a second that the controller allows
	RTT             time.Duration
	Loss            float64 // measured share of the packets sent
	ExpectedLoss    float64 // the same, but pessimistic while there are few
	PayloadSent     uint64  // each byte counted once
	PayloadReceived uint64
	Streams         int
}

// Stats returns the session's figures.
func (s *Session) Stats() Stats {
	st := s.stats
	st.SendRate, st.RTT = s.control.Rate(), s.rtt()
	st.Loss, st.ExpectedLoss = s.control.Loss().Measured(), s.control.Loss().Share()
	st.Streams = len(s.streams)
	return st
}

// NextTimeout returns when HandleTimeout is next due. It is valid once
// PollPacket has said no.
func (s *Session) NextTimeout() Time {
	t := min(s.wakeAt, s.tidyAt)
	// A loss is worth no wake-up of its own when the next run or a call's next packet is near.
	sendsAt := max(s.route.run.next, s.rideBy())
	if s.waitingRead.Len() > 0 {
		t = min(t, s.intake.Wake(s.now), s.reserve.Wake(s.now))
	}
	for _, p := range s.paths {
		if p.closed {
			continue
		}
		t = min(t, max(s.lossAt(p), sendsAt, s.now+time.Millisecond))
		if p.health.Silent() || p.health.Awaiting() {
			t = min(t, p.health.Deadline(s.timing(p)))
		}
	}
	return t
}

// HandleTimeout does what has fallen due. Calling it early is harmless.
func (s *Session) HandleTimeout(now Time) {
	s.now = now
	for _, p := range s.paths {
		if !p.closed {
			s.settle(p)
			p.health.Tick(now, s.timing(p))
		}
	}
	s.reviewPaths()
	s.reviewDemand()
	s.resumeReaders()
	if now >= s.tidyAt {
		s.tidy()
	}
}

// tidyAfter is how long after a packet the session looks for memory to give back.
const tidyAfter = 3 * time.Second

func (s *Session) tidySoon() { s.tidyAt = min(s.tidyAt, s.now+tidyAfter) }

func (s *Session) tidy() {
	s.tidyAt = Never
	s.dropStaleDatagrams()
	s.forgetClosedPaths()
	s.decoder.Expire(s.now)
	again := []bool{
		s.decoder.Expiry() != Never, s.incoming.tidy(s, s.now), s.datagrams.len() > 0, s.unreceiptedSources() != 0,
		s.events.Shrink(), s.unsent.Shrink(), s.waitingRead.Shrink(),
		s.datagrams.shrink(), s.call.window.Shrink(),
	}
	if slices.Contains(again, true) {
		s.tidySoon()
	}
	for _, p := range s.paths {
		// Packets are forgotten by age, and none may come to ask again.
		if p.sent.Shrink() || p.sent.Len() > 2 {
			s.tidySoon()
		}
		if p.feed != nil && p.feed.sent.Shrink() {
			s.tidySoon()
		}
	}
}
