// Package check judges a history against Larchway's promises.
//
// It was written from the promises and the manual, and uses no code of the
// tunnel. It starts from the list in this file: every clause has a rule, or says
// why a history cannot show it. A rule reports how many cases it judged, so a
// promise that a run never put to the test is not taken for one that held.
package check

import "time"

// A Clause is one checkable statement within a promise.
type Clause struct {
	ID   string `json:"id"`
	Text string `json:"text"`
	// Unseen, if set, says why no history can show whether the clause holds.
	Unseen string `json:"unseen,omitempty"`
}

// Clauses lists everything that is promised.
var Clauses = []Clause{
	{ID: p1Prefix, Text: "what each end read is an exact prefix of what the other wrote"},
	{ID: p1Whole, Text: "a stream that ends cleanly is whole"},
	{ID: p1Reset, Text: "a cut stream ends in a reset, never in a FIN"},
	{ID: p1Stated, Text: "every reset states its offsets"},
	{ID: p1Down, Text: "the stated download offset is exact"},
	{ID: p1Up, Text: "confirmed <= stated upload offset <= what arrived"},
	{ID: p1Exact, Text: "the upload offset is exact if it says so, and if nothing was in flight"},
	{ID: p1Datagrams, Text: "a datagram arrives whole, at most once, and only in its own flow"},

	{ID: p2Resumes, Text: "a session is never refused within 300 s of losing its last carrier"},
	{ID: p2Streams, Text: "streams go on for as long as their session does"},
	{ID: p2Expires, Text: "after 305 s (idle: 330 s) a session is refused, with an explicit expiry"},
	{ID: p2Resets, Text: "expiry ends every stream"},
	{ID: p2Closes, Text: "expiry closes the destinations' connections"},
	{ID: p2Restarts, Text: "after expiry the client starts a new session unaided"},
	{ID: "P2.memory", Text: "expiry frees the session's memory", Unseen: "only the exit's metrics show it"},

	{ID: p3Copied, Text: "nothing is confirmed while no standby can hold it"},
	{ID: p3Confirm, Text: "no confirm is taken back at a failover"},
	{ID: p3Stated, Text: "at a failover, the stated offset <= what the destination received"},
	{ID: p3Standby, Text: "the session goes on at the standby"},
	{ID: p3Needed, Text: "no session fails over from a healthy exit"},
	{ID: p3Reach, Text: "no stream waits long for a live primary that its relays cannot reach"},
	{ID: p3NoDial, Text: "a failover costs no dial"},
	{ID: p3Once, Text: "no request reaches a destination twice"},

	{ID: p4Progress, Text: "while one carrier delivers, streams make progress"},
	{ID: p4Abandon, Text: "a frozen carrier is abandoned within 3 s"},

	{ID: p5Six, Text: "at most 6 new connections in any 60 s"},
	{ID: p5Apart, Text: "new connections are at least 1 s apart"},

	{ID: recoveryFirst, Text: "with room, a client dials within 1.5 s of abandoning its last carrier"},
	{ID: recoverySteady, Text: "with room and no carrier, it never goes 30 s without a dial"},

	{ID: carriersFour, Text: "a session has at most four carriers at once"},
	{ID: carriersHealthy, Text: "a healthy carrier is seldom abandoned"},
	{ID: carriersKept, Text: "no false alarm costs a carrier, and so a dial"},
	{ID: "carriers.unlinked", Text: "nothing in their bytes links a session's carriers", Unseen: "only a packet capture shows it"},
}

const (
	p1Prefix    = "P1.prefix"
	p1Whole     = "P1.whole"
	p1Reset     = "P1.reset"
	p1Stated    = "P1.stated"
	p1Down      = "P1.down"
	p1Up        = "P1.up"
	p1Exact     = "P1.exact"
	p1Datagrams = "P1.datagrams"
	p2Resumes   = "P2.resumes"
	p2Streams   = "P2.streams"
	p2Expires   = "P2.expires"
	p2Resets    = "P2.resets"
	p2Closes    = "P2.closes"
	p2Restarts  = "P2.restarts"
	p3Copied    = "P3.copied"
	p3Needed    = "P3.needed"
	p3Confirm   = "P3.confirm"
	p3Stated    = "P3.stated"
	p3Standby   = "P3.standby"
	p3Reach     = "P3.reach"
	p3NoDial    = "P3.no-dial"
	p3Once      = "P3.once"
	p4Progress  = "P4.progress"
	p4Abandon   = "P4.abandon"
	p5Six       = "P5.six"
	p5Apart     = "P5.apart"

	recoveryFirst  = "recovery.first"
	recoverySteady = "recovery.steady"

	carriersFour    = "carriers.four"
	carriersHealthy = "carriers.healthy"
	carriersKept    = "carriers.kept"
)

// The promises' own numbers. They are applied with no tolerance.
const (
	resumeWindow = 300 * time.Second
	expiryLimit  = 305 * time.Second
	keepAlive    = 25 * time.Second
	natMemory    = 30 * time.Second
	idleAfter    = 10 * time.Second
	abandonLimit = 3 * time.Second
	dialLimit    = 6
	dialWindow   = time.Minute
	dialGap      = time.Second
	carrierLimit = 4

	// A client has room with under roomLimit flows in the last roomWindow.
	roomLimit, roomWindow = 5, 70 * time.Second
	redialLimit           = 1500 * time.Millisecond
	dialPause             = 30 * time.Second
	savingTime            = 80 * time.Second
)

// Where a promise gives no number, the checker chooses one.
const (
	// stallLimit is no progress: time to abandon a carrier, and to resend.
	stallLimit = 5 * time.Second
	// takeoverLimit is time to give up on a paused primary, and then that again.
	takeoverLimit = 2 * stallLimit
	// reachLimit is takeoverLimit, and time to try other relays first.
	reachLimit = takeoverLimit + stallLimit
	// idleBy is when a session with no traffic is surely idle. Until idleAfter it surely is not.
	idleBy = 13 * time.Second
	// blip is a pause or a partition that is too short to leave an exit for.
	blip = time.Second
	// signalTime is how long after its record a kill or a pause may take hold.
	signalTime = 100 * time.Millisecond
	// uploadFloor is how much of an upload goes out with nothing confirmed.
	uploadFloor = 16 << 10
	// notice is how long news may take to cross a lossy path or reach a log.
	notice = 5 * time.Second
	// searchLimit is how long the manual lets a client ask other exits for its session.
	searchLimit = 20 * time.Second
	// closeLimit is how long a reset may wait for queued bytes to drain.
	closeLimit = 15 * time.Second
	// restartLimit is time for a new session: two windows of the dial limit.
	restartLimit = 2 * dialWindow
	// aftermath is how long a fault at an unnamed exit explains what follows its end.
	aftermath = time.Minute
)

// The events of a client's log that the rules read.
const (
	evDial      = "dial"
	evUp        = "carrier_up"
	evAbandoned = "carrier_abandoned"
	evClosed    = "carrier_closed"
	evStarted   = "session_started"
	evWaiting   = "session_waiting"
	evResumed   = "session_resumed"
	evExpired   = "session_expired"
	evLost      = "session_lost"
	evFailover  = "failover"
	evFull      = "exits_full"
	evRefused   = "session_refused"
	evDraining  = "exit_draining"
	evStandby   = "standby_changed"
	evNoStandby = "standby_lost"
	evRelays    = "relays_updated"
	evReset     = "stream_reset"
)
