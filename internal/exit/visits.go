package exit

import (
	"fmt"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/visits"
	"larchway.example/larchway/internal/join"
)

// These keep what an operator needs to tell why a user cannot connect.

// noteHello takes the answer to a Hello. One that no account has signed leaves no trace.
func (x *Exit) noteHello(h *join.Hello, id fleet.AccountID, w *join.Welcome) {
	switch {
	case id == 0:
		return
	case h.Intent == join.Start:
		x.visits.Met(id, time.Now(), h.Client)
	default:
		x.visits.Heard(id, time.Now())
	}
	x.noteRefusal(id, w)
}

func (x *Exit) noteRefusal(id fleet.AccountID, w *join.Welcome) {
	if w.Verdict == join.Refused || w.Verdict == join.Revoked {
		x.visits.Refused(id, visits.Refusal{At: time.Now().UTC(), Reason: w.Reason, AtLimit: !w.EndsAccount()})
	}
}

func (s *live) lastHeard() time.Time {
	return time.Now().Add(max(s.core.LastHeard(), s.opened) - s.exit.now()).UTC()
}

func (x *Exit) reportVisits(id fleet.AccountID) visits.Report {
	report := x.visits.Report(id)
	for _, s := range x.accounts.Of(id) {
		if device, ok := s.asDevice(); ok {
			report.AddDevice(device)
		}
	}
	return report
}

// asDevice reports false for a session that has ended, or only lingers.
func (s *live) asDevice() (_ visits.Device, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over() || s.told.revoked || s.device.left {
		return visits.Device{}, false
	}
	id := s.device.place.Device
	if !s.device.named() {
		id = s.id.Short()
	}
	return visits.Device{ID: fmt.Sprintf("%016x", id), Client: s.client, Since: s.openedOn.UTC(), LastHeard: s.lastHeard()}, true
}
