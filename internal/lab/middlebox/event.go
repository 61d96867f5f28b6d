package middlebox

import (
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/hello"
)

// LogVersion is the version of the log's format.
const LogVersion = 1

// The values of Event.Event. Those that begin with flow_ describe one flow.
const (
	EventStart     = "start" // the first flow is about to begin; Detail is the policy
	EventFlowStart = "flow_start"
	EventFlowEnd   = "flow_end" // Cause is closed, idle, rebind or move
	// EventFlowFrozen is the moment from which nothing passes in Dir. Cause is
	// allowance, penalty, fault, hold, reset, burned, blackout or blocked.
	EventFlowFrozen    = "flow_frozen"
	EventFlowSent      = "flow_sent"   // the client's first payload since the latest freeze
	EventFlowThawed    = "flow_thawed" // it passes again in Dir
	EventFlowThrottled = "flow_throttled"
	EventBurn          = "burn"
	EventBurnOver      = "burn_over"
	EventBlackout      = "blackout" // one for each subscriber
	EventBlackoutOver  = "blackout_over"
	EventPenalty       = "penalty"
	EventLinkLate      = "link_late"    // without the subscriber's own bytes; Detail is its address on that link
	EventFault         = "fault"        // Detail is its text; its effects follow
	EventFaultFailed   = "fault_failed" // a scripted one; Cause says why
)

// An Event is one line of the middlebox's log.
type Event struct {
	Version    int            `json:"v"`
	Time       time.Time      `json:"time"`
	Event      string         `json:"event"`
	Flow       uint64         `json:"flow,omitempty"` // numbered from 1 in each log
	Proto      Proto          `json:"proto,omitempty"`
	Subscriber netip.Addr     `json:"subscriber,omitzero"` // the address that it first had
	Client     netip.AddrPort `json:"client,omitzero"`
	Relay      netip.AddrPort `json:"relay,omitzero"`
	Dir        string         `json:"dir,omitempty"`  // up, down or both
	Until      time.Time      `json:"until,omitzero"` // when a fault will end, if that is known
	Cause      string         `json:"cause,omitempty"`
	Detail     string         `json:"detail,omitempty"`
	UpBytes    int64          `json:"up_bytes,omitempty"` // the flow's payload delivered so far
	DownBytes  int64          `json:"down_bytes,omitempty"`
	Hello      hello.Hello    `json:"hello,omitzero"` // as far as it has been read
}

func (f *flow) event(name string) Event {
	return Event{
		Event:      name,
		Flow:       f.id,
		Proto:      f.key.Proto,
		Subscriber: f.sub.id,
		Client:     f.key.Client,
		Relay:      f.key.Relay,
		UpBytes:    f.payload[Up],
		DownBytes:  f.payload[Down],
		Hello:      f.hello.Hello,
	}
}

func (ev Event) lasting(dirs Dirs, until time.Time) Event {
	ev.Dir = dirs.String()
	if !until.Equal(forever) {
		ev.Until = until
	}
	return ev
}

func (e *Engine) emit(now time.Time, ev Event) {
	if e.log != nil {
		ev.Version, ev.Time = LogVersion, now
		if e.attribute(&ev) {
			e.log(ev)
		}
	}
}
