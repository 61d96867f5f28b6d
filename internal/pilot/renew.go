package pilot

import (
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
)

// SetInvite takes another link to the same network. Open streams go on.
func (p *Pilot) SetInvite(now Time, invite *fleet.Invite) error {
	if err := p.sessions.Err(); err != nil {
		return err
	}
	if err := p.dir.Renew(invite); err != nil {
		return err
	}
	p.sessions.FollowAccount(now)
	p.log(report.Event{Name: report.RelaysUpdated, Reason: "new link"})
	p.directoryChanged()
	p.history.NewRelays()
	p.dirty = true
	return nil
}
