package demo

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/middlebox"
)

// An actor is who did something.
type actor string

const (
	censor   actor = "censor"
	session  actor = "session"
	relay    actor = "relay"
	operator actor = "operator"
)

type line struct {
	time time.Time
	who  actor
	text string
}

// A story retells the middlebox's log and the client's in words. It is safe for
// concurrent use.
type story struct {
	names   sync.Map // a relay's address to its name
	blocked sync.Map // a relay's address to when the censor stopped the latest flow to it

	mu     sync.Mutex
	untold []line
}

func (s *story) name(relay netip.AddrPort, name string) { s.names.Store(relay.String(), name) }

func (s *story) relay(addr string) string {
	if name, ok := s.names.Load(addr); ok {
		return name.(string)
	}
	return addr
}

func (s *story) add(l line) {
	if l.text != "" {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.untold = append(s.untold, l)
	}
}

// take returns the lines added since it was last called, in order of time.
func (s *story) take() []line {
	s.mu.Lock()
	defer s.mu.Unlock()
	lines := s.untold
	s.untold = nil
	slices.SortStableFunc(lines, func(a, b line) int { return a.time.Compare(b.time) })
	return lines
}

func (s *story) addCensor(ev middlebox.Event) {
	addr, text := ev.Relay.String(), ""
	switch ev.Event {
	case middlebox.EventFlowStart, middlebox.EventFlowThawed:
		s.blocked.Delete(addr)
	case middlebox.EventFlowFrozen:
		s.blocked.Store(addr, ev.Time)
		if ev.Cause != string(middlebox.CauseBurned) && ev.Cause != string(middlebox.CauseBlackout) {
			text = fmt.Sprintf("stops the connection to %s after %s (%s)", s.relay(addr), size(ev.UpBytes+ev.DownBytes), ev.Cause)
			if ev.Cause == "allowance" {
				text = fmt.Sprintf("freezes the connection to %s after %s", s.relay(addr), size(ev.UpBytes+ev.DownBytes))
			}
		}
	case middlebox.EventFlowThrottled:
		text = "throttles the connection to " + s.relay(addr)
	case middlebox.EventBurn:
		text = "burns " + s.relay(addr) + ": nobody can reach its address"
	case middlebox.EventBurnOver:
		text = "unblocks " + s.relay(addr)
	case middlebox.EventBlackout:
		text = "cuts the link"
	case middlebox.EventBlackoutOver:
		text = "restores the link"
	case middlebox.EventPenalty:
		text = "punishes the client for too many connections"
	case middlebox.EventFault:
		if settings, ok := strings.CutPrefix(ev.Detail, "set "); ok && !strings.HasPrefix(settings, "relay.") {
			text = "changes the network: " + settings
		}
	}
	s.add(line{ev.Time, censor, text})
}

func (s *story) addSession(ev report.Event) {
	relay, text := s.relay(ev.Relay), ""
	switch ev.Name {
	case report.Dial:
		text = fmt.Sprintf("dials %s (%s)", relay, ev.Kind)
	case report.DialFailed:
		text = "gets no carrier from " + relay
	case report.CarrierProven:
		text = "trusts " + relay + ": it has carried more than a freeze allows"
	case report.CarrierAbandoned:
		text = "abandons " + relay
		if at, ok := s.blocked.Load(ev.Relay); ok && ev.Time.After(at.(time.Time)) {
			text += fmt.Sprintf(", %.1f s after the censor stopped it", ev.Time.Sub(at.(time.Time)).Seconds())
		}
	case report.CarrierUp:
		if ev.Reason != "" {
			text = "has " + relay + " back, with no dial"
		}
	case report.CarrierClosed:
	case report.SessionStarted:
		text = fmt.Sprintf("starts at exit %d", ev.Exit)
	case report.StandbyChanged:
		text = fmt.Sprintf("has a standby copy at exit %d", ev.Exit)
	case report.SessionWaiting:
		text = "has no carrier, and holds its streams"
	case report.SessionResumed:
		text = "resumes where it left off"
	case report.RelaysUpdated:
		text = "learns new relay addresses through the tunnel"
	default:
		text = strings.TrimSpace(strings.ReplaceAll(string(ev.Name), "_", " ") + " " + cmp.Or(ev.Reason, relay))
	}
	s.add(line{ev.Time, session, text})
}

func size(bytes int64) string {
	if bytes < 1e6 {
		return fmt.Sprintf("%.1f KB", float64(bytes)/1e3)
	}
	return fmt.Sprintf("%.1f MB", float64(bytes)/1e6)
}
