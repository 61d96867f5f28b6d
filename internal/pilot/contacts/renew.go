package contacts

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// The two ways to learn of relays without a tunnel: a new link, and a mirror.

// ErrOtherNetwork marks a link that a running client cannot take.
var ErrOtherNetwork = errors.New("the link is to another network, to which no stream can move")

// adopt takes all of an invite but its relays.
func (d *Directory) adopt(invite *fleet.Invite) {
	hash := sha256.Sum256([]byte(invite.String()))
	d.invite, d.authority, d.account = hex.EncodeToString(hash[:16]), invite.Authority, invite.Account.ID
	d.token, d.key, d.mirrors, d.mirrorKey = invite.Token, invite.Key, invite.Mirrors, invite.MirrorKey
	known := d.exits
	d.exits, d.invited = slices.Clone(invite.Exits), len(invite.Exits)
	for _, card := range known {
		d.add(card)
	}
	for _, r := range invite.Relays {
		d.newest = max(d.newest, r.Revision)
	}
}

// Account returns the id of the account that Token stands for.
func (d *Directory) Account() fleet.AccountID { return d.account }

// Renew takes another link to the same network, with all that a start with it would recall. The link
// may be older than what the client knows, so known relays stay until an exit sends the account's list.
func (d *Directory) Renew(invite *fleet.Invite) error {
	if invite.Authority != d.authority {
		return ErrOtherNetwork
	}
	start := New(invite, d.Save())
	var relays []fleet.Relay
	for _, r := range slices.Concat(start.relays[:min(len(start.relays), fleet.RelaysPerAccount)], d.relays, invite.Relays, start.relays) {
		if i := slices.IndexFunc(relays, func(o fleet.Relay) bool { return o.ID == r.ID }); i < 0 {
			relays = append(relays, r)
		} else if r.Revision > relays[i].Revision || r.Revision == relays[i].Revision && slices.Contains(d.relays, r) {
			relays[i] = r
		}
	}
	if relays = d.unretired(relays); len(relays) > 0 {
		d.relays = relays[:min(len(relays), fleet.MaxRelays)]
	}
	if invite.Account.ID != d.account {
		d.pass, d.rawPass = start.pass, start.rawPass
	}
	d.adopt(invite)
	d.cells, d.lastCells, d.all = start.cells, start.lastCells, nil
	d.former, d.newest = start.former, max(d.newest, start.newest)
	for _, card := range start.exits {
		d.add(card)
	}
	return nil
}

// Newest returns the latest revision seen, which is a time that the authority's clock has shown.
func (d *Directory) Newest() uint64 { return d.newest }

// HasMirror reports whether the invite names one.
func (d *Directory) HasMirror() bool { return len(d.mirrors) > 0 }

// NextMirror returns the mirror whose turn it is, and the path of the account's file in it.
func (d *Directory) NextMirror() (m fleet.Mirror, path string) {
	d.fetches++
	return d.mirrors[(d.fetches-1)%len(d.mirrors)], d.mirrorKey.Path()
}

// LearnMirror takes a mirror's file, and reports whether it changed anything.
func (d *Directory) LearnMirror(file []byte) (changed bool, err error) {
	asOf, list, cells, err := d.mirrorKey.Open(file)
	if err != nil {
		return false, err
	}
	// An old list could bring back a relay that has since been seized and retired.
	if changed = d.LearnCells(cells); asOf >= d.newest {
		return d.LearnRelays(list) || changed, nil
	} else if changed {
		return true, nil
	}
	return false, errors.New("the mirror's file is older than what the client knows")
}

// noteRecords takes a list that has been verified, and reports whether it retires a relay.
func (d *Directory) noteRecords(list []byte) (retires bool) {
	signed, _ := fleet.SplitRecords(list)
	for _, s := range signed {
		r, err := fleet.ParseRecord(s)
		if err != nil {
			continue
		}
		d.newest = max(d.newest, r.Revision)
		if r.State == fleet.Retired && !slices.Contains(d.retiredRelays, r.Relay.ID) {
			d.retiredRelays, retires = append(d.retiredRelays, r.Relay.ID), true
		}
	}
	return retires
}

// unretired returns a copy of relays without those that are known to be retired.
func (d *Directory) unretired(relays []fleet.Relay) []fleet.Relay {
	return slices.DeleteFunc(slices.Clone(relays), func(r fleet.Relay) bool { return slices.Contains(d.retiredRelays, r.ID) })
}
