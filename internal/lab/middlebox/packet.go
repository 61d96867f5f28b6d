// Package middlebox imitates a bad network with a censor on it.
//
// An [Engine] decides the fate of each packet. It is seeded and has no I/O,
// goroutines or clock, so a simulator can drive it on virtual time. A [Box]
// runs one on the real clock, attached to TUN devices or to a socket proxy.
// Either way it sees what a censor would: addresses, sizes, TCP flags and hellos.
//
// In both directions a packet meets, in this order:
//
//	flow table → censor → MTU → policers → queues → loss → freeze count → delay
//
// So failed attempts count as connections, lost packets use up the link's
// rate, and a freeze allowance is spent only by what got through.
package middlebox

import (
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/hello"
)

// Proto is a transport protocol.
type Proto string

// The protocols that the middlebox carries.
const (
	UDP Proto = "udp"
	TCP Proto = "tcp"
)

// Dir is a direction of travel. It indexes the per-direction arrays.
type Dir int

// The two directions.
const (
	Up   Dir = iota // from a subscriber to a relay
	Down            // from a relay to a subscriber
)

// Dirs selects directions. The zero value selects both.
type Dirs string

// The values of Dirs.
const (
	Both     Dirs = ""
	UpOnly   Dirs = "up"
	DownOnly Dirs = "down"
)

func (s Dirs) has(d Dir) bool { return s == Both || (s == UpOnly) == (d == Up) }

// dirsOf names the directions that are set. At least one must be.
func dirsOf(set [2]bool) Dirs {
	switch {
	case !set[Down]:
		return UpOnly
	case !set[Up]:
		return DownOnly
	}
	return Both
}

func (s Dirs) String() string {
	if s == Both {
		return "both"
	}
	return string(s)
}

// A FlowKey names a connection, the same way in both directions.
type FlowKey struct {
	Proto  Proto
	Client netip.AddrPort // as the subscriber's own socket has it
	Relay  netip.AddrPort
}

// Header sizes over IPv4, for callers that have no real IP packet to measure.
const (
	UDPOverhead = 20 + 8
	TCPOverhead = 20 + 32
)

// A Packet is what the censor can see of one IP packet.
type Packet struct {
	Flow    FlowKey
	Dir     Dir
	Size    int // IP bytes; rates and the MTU count these
	Payload int // transport payload; a freeze counts these

	SYN, FIN, RST bool // a TCP flow begins only with an upward SYN

	// Data is the payload, from which the censor reads a hello. It is not kept.
	// Seq is TCP's sequence number.
	Data []byte
	Seq  uint32
	// Hello is for a simulator, which has no bytes: what they would have shown.
	Hello *hello.Hello
	// Unseen is how many packets with no payload go with this one, but not through
	// the middlebox. They count against an allowance, if such packets do.
	Unseen int

	// Reliable marks a piece of a byte stream, which cannot be lost. It is
	// exempt from loss, reordering and the MTU. If it is dropped all the same,
	// the caller offers it again later, as TCP would.
	Reliable bool
	// Arrived, if set, is when a packet came that then lay in a socket. A flow is
	// dated by that, or a busy middlebox would see dials closer than they were.
	Arrived time.Time
}

// Action is what to do with a packet.
type Action int

// The actions.
const (
	Drop    Action = iota
	Deliver        // at Verdict.At
	Reset          // drop it, and send a TCP reset to both ends
)

// Cause says why a packet was dropped.
type Cause string

// The causes.
const (
	CauseLoss     Cause = "loss"
	CauseQueue    Cause = "queue"
	CausePolicer  Cause = "policer"
	CauseMTU      Cause = "mtu"
	CauseFrozen   Cause = "frozen"
	CauseBurned   Cause = "burned"
	CauseBlackout Cause = "blackout"
	CauseBlocked  Cause = "blocked"
	CauseReset    Cause = "reset"
	CauseNoFlow   Cause = "no_flow"
)

// A Verdict is the fate of one packet. Packets with equal At are to be
// delivered in the order in which they were handled.
type Verdict struct {
	Action Action
	At     time.Time
	Cause  Cause      // unless delivered
	Source netip.Addr // if delivered: the subscriber's address as the relay sees it
	TCP    TCPBoxes   // if delivered: what it has yet to meet, if it is TCP
}
