// Package history records what can be seen of a run from outside the tunnel:
// what each application and destination wrote and read, the clients' event
// logs, the middlebox's flows and the faults that were injected.
//
// A history is a file of JSON lines: a header that names the version, then one
// Record a line, in no particular order. The histories of several processes
// may simply be concatenated. Package check's README describes the format.
package history

import "time"

// Version is the version of the format that this package reads and writes.
const Version = 1

// A Record is one observation. Exactly one of its pointers is set.
type Record struct {
	Time time.Time `json:"time"`
	// Client names the subscriber concerned, and must be spelt alike by the
	// load, the event log and the middlebox. It is empty at a destination,
	// which cannot know, and for a fault that concerns everyone.
	Client string `json:"client,omitempty"`

	Stream    *Stream    `json:"stream,omitempty"`
	Datagrams *Datagrams `json:"datagrams,omitempty"`
	Event     *Event     `json:"event,omitempty"`
	Flow      *Flow      `json:"flow,omitempty"`
	Fault     *Fault     `json:"fault,omitempty"`
}

// A Side is one end of a stream or of a flow of datagrams.
type Side string

// The two sides.
const (
	App  Side = "app"
	Dest Side = "dest"
)

// An End says how one direction of a stream ended, as one side saw it.
type End string

// The ways in which a direction ends.
const (
	FIN     End = "fin"     // cleanly: this side closed for writing, or read an EOF
	Reset   End = "reset"   // with an error from the other side
	Aborted End = "aborted" // this side gave up, and reset the connection
)

// A Stream is one side's account of a TCP stream, written when it ends.
type Stream struct {
	Side Side `json:"side"`
	// ID is chosen by the application and seeds the stream's bytes. It is zero
	// at a destination that read too little to learn it.
	ID    uint64    `json:"id,string"`
	Kind  string    `json:"kind,omitempty"` // such as "fetch"; known to the application only
	Start time.Time `json:"start"`
	// Asked is when the application began to connect, if that was before Start.
	Asked time.Time `json:"asked,omitzero"`
	// Source is the application's own address, which a stream_reset may repeat.
	Source string `json:"source,omitempty"`

	Wrote    int64 `json:"wrote"` // bytes that the connection accepted
	WriteEnd End   `json:"write_end"`
	Read     int64 `json:"read"`
	ReadEnd  End   `json:"read_end"`
	// WrongAt is the offset of the first byte read that the other side did not
	// write there, if there was one.
	WrongAt *int64 `json:"wrong_at,omitempty"`
	// Short means that an EOF came in the middle of a request or a reply, where
	// the other side never closes.
	Short bool `json:"short,omitempty"`
	// Stalls are the times, StallFloor or longer, for which the application
	// was owed bytes and received none.
	Stalls []Span `json:"stalls,omitempty"`
	// Trickles are the times, StallFloor or longer, for which a destination
	// read an upload and got too little to acknowledge.
	Trickles []Trickle `json:"trickles,omitempty"`
	// Silences are the times, StallFloor or longer, for which a chat had nothing
	// to send and waited for nothing, or a destination held back its reply.
	Silences []Span `json:"silences,omitempty"`
	Error    string `json:"error,omitempty"`
}

// StallFloor is the shortest wait that a Stream records as a stall.
const StallFloor = time.Second

// A Span is a stretch of time.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Read, in a stall, is how many bytes the application had read before it.
	Read int64 `json:"read,omitempty"`
}

// A Trickle is a time in which a destination read bytes and wrote none.
type Trickle struct {
	Wrote    int64       `json:"wrote"`    // the bytes that it had written before
	Arrivals []time.Time `json:"arrivals"` // when it read some, in order
}

// Length returns how long the span lasted.
func (s Span) Length() time.Duration { return s.To.Sub(s.From) }

// Datagrams is one side's account of a flow of datagrams, written when it ends.
type Datagrams struct {
	Side       Side      `json:"side"`
	ID         uint64    `json:"id,string"`
	Start      time.Time `json:"start"`
	Sent       int64     `json:"sent"`
	Received   int64     `json:"received"` // distinct and intact
	OnTime     int64     `json:"on_time"`
	Duplicates int64     `json:"duplicates,omitempty"`
	Wrong      int64     `json:"wrong,omitempty"` // cut short, padded or altered
	// Foreign are intact datagrams of other flows, the last of them of flow ForeignID.
	Foreign   int64  `json:"foreign,omitempty"`
	ForeignID uint64 `json:"foreign_id,omitempty,string"`
}

// An Event is a line of a client's event log, less its time.
type Event struct {
	Name  string `json:"event"`
	Relay string `json:"relay,omitempty"` // address and port
	Kind  string `json:"kind,omitempty"`  // "quic" or "tls"
	Exit  uint16 `json:"exit,omitempty"`  // a node id
	// Draining marks an event of an old session at an exit that is stopping.
	Draining bool `json:"draining,omitempty"`

	// These describe a stream_reset.
	Stream        uint64 `json:"stream,omitempty"`
	Source        string `json:"source,omitempty"`
	Reason        string `json:"reason,omitempty"`
	UpConfirmed   int64  `json:"up_confirmed,omitempty"`
	UpDelivered   int64  `json:"up_delivered,omitempty"`
	UpExact       bool   `json:"up_exact,omitempty"`
	DownDelivered int64  `json:"down_delivered,omitempty"`
	DownAtMost    int64  `json:"down_at_most,omitempty"` // a reset without it is held to be exact
}

// A Flow is something that happened to one TCP or UDP flow at the middlebox.
type Flow struct {
	What  FlowEvent `json:"what"`
	Proto string    `json:"proto"` // "tcp" or "udp"
	// Src is the client's address and port. Dst is the relay's, as the
	// client's events spell it.
	Src   string `json:"src"`
	Dst   string `json:"dst"`
	Cause string `json:"cause,omitempty"` // of a freeze or a close, for people
	// Dir is "up" or "down" if a freeze or a thaw concerns that direction alone.
	Dir string `json:"dir,omitempty"`
}

// A FlowEvent is a step in the life of a flow.
type FlowEvent string

// The steps in the life of a flow.
const (
	// FlowOpen is the first packet of a new flow, whether or not it passed.
	FlowOpen FlowEvent = "open"
	// FlowFreeze is the moment from which nothing passes in one direction or
	// both, for any cause: an allowance, a hold, a burn or a blackout.
	FlowFreeze FlowEvent = "freeze"
	// FlowSent is the first packet that the client sent at or after a freeze.
	FlowSent FlowEvent = "sent"
	// FlowThaw is the moment from which a frozen direction, or both, passes again.
	FlowThaw FlowEvent = "thaw"
	// FlowClose is the end of a flow: closed, reset or forgotten.
	FlowClose FlowEvent = "close"
)

// A Fault is the start or the end of something done to the network or a node.
type Fault struct {
	// Kind is one of the constants below, or any other word for a fault that
	// no promise mentions by name.
	Kind string `json:"kind"`
	// Role is the kind of process hit, if one was: "exit", "relay" or "client".
	Role string `json:"role,omitempty"`
	// Target is the name or address of the node hit.
	Target string `json:"target,omitempty"`
	// Exits has the node ids of the exits hit, or of those on the two ends of a
	// partition, and Relay the address of a relay on one end. A fault that hit an
	// exit and leaves these out is taken to concern every session.
	Exits []uint16 `json:"exits,omitempty"`
	Relay string   `json:"relay,omitempty"`
	// Over marks the end of an earlier fault of the same kind, target and client.
	Over bool `json:"over,omitempty"`
	// Until is when the fault will end by itself, if it will.
	Until time.Time `json:"until,omitzero"`
	// Outward marks a partition that stops only what the exit sends to the relay.
	Outward bool `json:"outward,omitempty"`
	// OneWay marks a blackout of one direction only.
	OneWay bool   `json:"one_way,omitempty"`
	Detail string `json:"detail,omitempty"`
}

// The kinds of fault that the promises mention.
const (
	Blackout  = "blackout"       // the client, or every client, can reach nothing
	Burn      = "burn"           // a relay can be reached by no one
	Throttle  = "flow_throttled" // the client's flow to a relay is slowed, behind a long queue
	Kill      = "kill"
	Pause     = "pause"
	Partition = "partition"
	PowerLoss = "power_loss"
	Stop      = "stop"    // a node is asked to drain and end
	Wipe      = "wipe"    // a stopped node's state folder is emptied or replaced
	Penalty   = "penalty" // the middlebox freezes the client's new flows, having counted too many
	Revoke    = "revoke"  // the client's account is revoked
	// LinkLate is a time for which fades and neighbours alone would hold a ping of the client's.
	// Its Target is the client's address on that link.
	LinkLate = "link_late"
	// ClockStep is a jump of a client's clock. It excuses nothing, so whoever steps
	// a clock must give that client's events their true times.
	ClockStep = "clock_step"
)
