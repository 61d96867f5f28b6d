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
	p.relaysRenewed("new link")
	return nil
}

// HandleMirror takes the file that a Mirror output fetched, or why it did not.
func (p *Pilot) HandleMirror(now Time, id CarrierID, file []byte, err error) {
	changed := false
	if err == nil {
		changed, err = p.dir.LearnMirror(file)
	}
	if l := p.link(id); l != nil && err != nil {
		p.pool.Close(now, l.Carrier, err.Error())
	} else {
		p.HandleErrand(now, id, true)
	}
	if changed {
		p.relaysRenewed("mirror")
	}
}

func (p *Pilot) relaysRenewed(source string) {
	p.log(report.Event{Name: report.RelaysUpdated, Reason: source})
	p.directoryChanged()
	p.history.NewRelays()
	p.dirty = true
}
