// Package report holds the plain data with which a client describes itself:
// the [Event]s of its log and its current [Status]. Both marshal to the JSON
// that the larchway command prints. Neither names a destination.
package report

import "time"

// An EventName says what happened. docs/reference/status.md lists each one's fields.
type EventName string

// Events about one carrier. Each has Carrier, Relay and Kind.
const (
	Dial             EventName = "dial"              // a new connection leaves the gate
	DialFailed       EventName = "dial_failed"       // its handshake failed or timed out
	CarrierUp        EventName = "carrier_up"        // its handshake with the relay is done, or it has revived
	CarrierProven    EventName = "carrier_proven"    // it has outlived a freeze allowance
	CarrierAbandoned EventName = "carrier_abandoned" // it is silent, and nothing relies on it
	CarrierClosed    EventName = "carrier_closed"    // its socket is closed
)

// Events about the session and its streams.
const (
	SessionStarted EventName = "session_started" // an exit accepted a new session
	SessionWaiting EventName = "session_waiting" // no carrier delivers
	SessionResumed EventName = "session_resumed" // one delivers again
	SessionExpired EventName = "session_expired" // it is too late to resume, by the exit's clock or the client's
	SessionLost    EventName = "session_lost"    // no exit holds the session
	SessionRefused EventName = "session_refused" // an exit turned the account away
	ExitsFull      EventName = "exits_full"      // no exit has room for a new session; the client goes on asking
	AccountWarning EventName = "account_warning" // it will soon expire or reach its quota
	Failover       EventName = "failover"        // the standby took the session over
	ExitDraining   EventName = "exit_draining"   // new streams go to another exit
	StandbyChanged EventName = "standby_changed" // Exit now holds the copy
	StandbyLost    EventName = "standby_lost"    // no exit holds a copy
	RelaysUpdated  EventName = "relays_updated"  // the exit sent a newer list of relays
	AdviceReceived EventName = "advice_received" // an exit has answered a query by DNS
	FreezeDetected EventName = "freeze_detected" // every connection freezes
	FreezeEnded    EventName = "freeze_ended"    // one did not
	StateError     EventName = "state_error"     // the state folder could not be read or written
	StreamReset    EventName = "stream_reset"    // a stream was cut; has Reset
	FlowRefused    EventName = "flow_refused"    // Exit has no room for a UDP flow
)

// An Event is one line of the event log.
type Event struct {
	Time time.Time `json:"time"`
	Name EventName `json:"event"`

	Carrier uint32 `json:"carrier,omitempty"` // counts this client's dials from 1
	Relay   string `json:"relay,omitempty"`   // the relay's address and port
	Kind    string `json:"kind,omitempty"`    // "quic" or "tls"; for a dial to no relay, "mirror", "dns" or "advice"
	Exit    uint16 `json:"exit,omitempty"`    // the exit's node id
	Epoch   uint64 `json:"epoch,omitempty"`   // rises with each takeover
	Reason  string `json:"reason,omitempty"`
	// ServerName and Hello are set for a carrier that does not use those of its relay's
	// record. Hello is a browser's name, with "-small" after it if it fits one segment.
	ServerName string `json:"server_name,omitempty"`
	Hello      string `json:"hello,omitempty"`
	// Uplink names the interface of a carrier that does not use the system's preferred one.
	Uplink string `json:"uplink,omitempty"`
	// Draining marks an event of an old session, which only finishes its streams
	// at an exit that is stopping.
	Draining bool `json:"draining,omitempty"`

	*Reset
}

// Reset holds the fields of a stream_reset event. Offsets count bytes from
// the start of the stream.
type Reset struct {
	// Stream is 0 for a stream that never left the client.
	Stream uint64 `json:"stream"`
	// Source is the application's own address, if the stream was given one.
	Source string `json:"source,omitempty"`
	// UpConfirmed is how much of the upload the exit had acknowledged.
	UpConfirmed uint64 `json:"up_confirmed"`
	// UpDelivered is how much the destination received: exactly if UpExact,
	// otherwise at least. It is never below UpConfirmed.
	UpDelivered uint64 `json:"up_delivered"`
	UpExact     bool   `json:"up_exact"`
	// DownDelivered is how much of the download the program was given: exactly if
	// DownExact, otherwise at least. Only then is DownAtMost set, to the upper bound.
	DownDelivered uint64 `json:"down_delivered"`
	DownExact     bool   `json:"down_exact"`
	DownAtMost    uint64 `json:"down_at_most,omitempty"`
	// DownPending says that the program has paused, and DownDelivered is what it gets if
	// it reads on. DownExact is then false. If it gets less, a second event says so.
	DownPending bool `json:"down_pending,omitempty"`
}
