package pilot

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/session"
)

// stopGrace is how long closed streams have to finish when the client stops.
const stopGrace = 2 * time.Second

// ErrRevoked is the error of a client whose account is finished.
var ErrRevoked = errors.New("the account is no longer served")

// Open opens a stream to an encoded destination. It is sent with the next
// messages, or waits until a carrier delivers.
func (p *Pilot) Open(now Time, destination []byte) (*session.Stream, error) {
	if err := p.Err(); err != nil {
		return nil, err
	}
	t := p.lead()
	t.streams++
	return t.core.Open(now, destination), nil
}

// SendDatagram sends b on a flow, or drops it.
func (p *Pilot) SendDatagram(now Time, flow session.FlowID, b []byte) error {
	if err := p.Err(); err != nil {
		return err
	}
	for _, t := range slices.Backward(p.tunnels) {
		if t.search == nil && t.leaveBy == 0 {
			return t.core.SendDatagram(now, flow, b)
		}
	}
	return p.lead().core.SendDatagram(now, flow, b)
}

// CloseFlow frees a flow's socket at the exit.
func (p *Pilot) CloseFlow(now Time, flow session.FlowID) {
	for _, t := range p.tunnels {
		t.core.CloseFlow(now, flow)
	}
}

// Troubled reports whether some session has no carrier that delivers.
func (p *Pilot) Troubled() bool { return p.troubled }

// Err says why the Pilot takes no more traffic, or is nil.
func (p *Pilot) Err() error {
	switch p.stopped {
	case report.Revoked:
		return fmt.Errorf("%w: %s", ErrRevoked, p.refusal)
	case report.Closed:
		return net.ErrClosed
	}
	return nil
}

// Stop gives the streams a moment to finish, says goodbye to the exit and
// closes the carriers. Done then reports true, within about three seconds.
func (p *Pilot) Stop(now Time) {
	p.stopped, p.stopBy, p.dirty = report.Closed, now+stopGrace, true
}

// Done reports whether the Pilot has stopped and has nothing more to do.
func (p *Pilot) Done() bool { return len(p.tunnels) == 0 && p.outputs.Len() == 0 }

func (p *Pilot) revoke(now Time, reason string) {
	if p.stopped != "" {
		return
	}
	p.stopped, p.stopBy, p.refusal, p.dirty = report.Revoked, now, reason, true
	p.log(report.Event{Name: report.SessionRefused, Reason: reason})
	for _, t := range p.tunnels {
		t.core.Fail(now, session.ReasonRevoked)
	}
}
