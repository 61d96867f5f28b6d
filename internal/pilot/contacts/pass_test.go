package contacts

import (
	"testing"

	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestAnEarlierLinkBringsNoEarlierZoneBack(t *testing.T) {
	first, second := inviteTo(relayAt(1, 1, fleet.Active)), inviteTo(relayAt(2, 2, fleet.Active))
	first.Account.ID, second.Account.ID = 1, 2
	learn := func(d *Directory, zone fleet.DNSZone) *Directory {
		d.LearnPass(dnsadvice.NewKeys([32]byte{}).Pass(authority.SignDNSZone(zone), fleet.Account{ID: d.Account()}))
		return d
	}
	old := fleet.DNSZone{Serial: 1, Name: "t.example.org"}
	for how, back := range map[string]func(*Directory) *Directory{
		"given at a start": func(d *Directory) *Directory { return New(first, d.Save()) },
		"pasted":           func(d *Directory) *Directory { testkit.Check(t, d.Renew(first)); return d },
	} {
		for _, later := range []fleet.DNSZone{old, {Serial: 2}, {Serial: 2, Name: "u.example.org"}} {
			d := learn(New(first, Saved{}), old)
			d = back(learn(New(second, d.Save()), later))
			if pass, asks := d.Pass(); asks != (later == old) {
				t.Errorf("after %+v, a link that is %s asks in %q", later, how, pass.Zone.Name)
			}
		}
	}
}
