package report

import "time"

// A State sums up what the user can expect. It follows delivered data, not
// handshakes.
type State string

const (
	Connecting State = "connecting"      // a dial or join is under way, for a new session or one that resumes
	Connected  State = "connected"       // a carrier delivers
	Limited    State = "limited"         // every connection freezes, so data only trickles
	Waiting    State = "waiting_to_dial" // no carrier delivers, and the gate is shut until Gate.Next
	NoNetwork  State = "no_network"      // no relay answers; streams wait until ResumeBy
	NoExit     State = "no_exit"         // relays answer, but no exit serves the session
	Full       State = "full"            // every exit that was asked has no room for a new session
	Refused    State = "refused"         // the exits turn this device away, as for its account's limit on devices
	NoStandby  State = "no_standby"      // connected, but nothing is confirmed
	Expired    State = "expired"         // the outage outlasted the session; a new one starts unaided
	Revoked    State = "revoked"         // the account is revoked or past its date
	Closed     State = "closed"
)

// Status is a snapshot of a client. Byte counts only grow, so two snapshots
// give a rate.
type Status struct {
	Time   time.Time `json:"time"`
	State  State     `json:"state"`
	Detail string    `json:"detail"` // State in one sentence, for a person
	// Warning says that the account will soon expire or reach its quota, or that connections are refused
	// because too many are open. The status of
	// "larchway client --tun" may say instead that another firewall keeps guests offline.
	Warning string `json:"warning,omitempty"`
	// Allowance is zero for an account with neither a quota nor an expiry.
	Allowance Allowance `json:"allowance,omitzero"`
	// ResumeBy is when waiting streams are due to expire; zero unless the
	// session has no carrier.
	ResumeBy time.Time `json:"resume_by,omitzero"`

	Exit     uint16 `json:"exit,omitempty"`
	Standby  uint16 `json:"standby,omitempty"`
	Epoch    uint64 `json:"epoch,omitempty"`
	ExitIPv6 bool   `json:"exit_ipv6"` // the exit reaches IPv6 destinations, or has not said
	Idle     bool   `json:"idle"`      // only keep-alives are sent
	Streams  int    `json:"streams"`
	Relays   int    `json:"relays"` // how many the client knows
	// SameMachine says that Exit and Standby run on one machine, so the session would not survive its loss.
	SameMachine bool `json:"same_machine,omitempty"`

	BytesSent     uint64        `json:"bytes_sent"` // payload, over all sessions so far
	BytesReceived uint64        `json:"bytes_received"`
	RTT           time.Duration `json:"rtt_ns"`
	Loss          float64       `json:"loss"` // the share of sent packets lost, 0 to 1

	Gate Gate `json:"gate"`
	// Carriers lists the most recently closed carriers and then the open ones.
	Carriers []Carrier `json:"carriers"`
}

// Gate is the state of the dial budget.
type Gate struct {
	Limit  int         `json:"limit"`  // dials allowed in any minute
	Recent []time.Time `json:"recent"` // those that count now, oldest first
	// Next is when the next dial is planned; zero if none is wanted.
	Next time.Time `json:"next,omitzero"`
}

// A CarrierState is a step in a carrier's life.
type CarrierState string

const (
	Dialling  CarrierState = "dialling"
	Joining   CarrierState = "joining" // the relay answered, the exit not yet
	Trial     CarrierState = "trial"   // it delivers, but may yet freeze
	Proven    CarrierState = "proven"
	Benched   CarrierState = "benched"
	Abandoned CarrierState = "abandoned" // parked; it can revive
	Gone      CarrierState = "closed"
)

// Carrier describes one connection to a relay.
type Carrier struct {
	ID    uint32       `json:"id"`
	Relay string       `json:"relay"`
	Kind  string       `json:"kind"`
	State CarrierState `json:"state"`
	// Reason says why a closed carrier was closed.
	Reason    string        `json:"reason,omitempty"`
	Throttled bool          `json:"throttled,omitempty"`
	RTT       time.Duration `json:"rtt_ns"`
	Loss      float64       `json:"loss"`
	// The byte counts include headers, probes and repair, but no handshake.
	BytesSent     uint64 `json:"bytes_sent"`
	BytesReceived uint64 `json:"bytes_received"`
	// History holds the dial and the latest changes of state, oldest first.
	History []Change `json:"history"`
}

// A Change is the moment at which a carrier entered a state.
type Change struct {
	Time  time.Time    `json:"time"`
	State CarrierState `json:"state"`
}
