package contacts

import (
	"bytes"

	"larchway.example/larchway/internal/advice/dnsadvice"
)

// LearnPass takes what an exit gives for asking by DNS, and reports whether it is news.
// An exit that is behind cannot bring back an earlier zone.
func (d *Directory) LearnPass(raw []byte) (changed bool) {
	pass, err := dnsadvice.ParsePass(d.authority, raw)
	if err != nil || pass.Zone.Serial < d.pass.Zone.Serial || bytes.Equal(raw, d.rawPass) {
		return false
	}
	d.pass, d.rawPass = pass, bytes.Clone(raw)
	return true
}

// forgetOldPass drops a recalled pass if a run with another link has seen its zone replaced or withdrawn.
func (d *Directory) forgetOldPass(runs []Saved) {
	for _, run := range runs {
		if other, err := dnsadvice.ParsePass(d.authority, run.Pass); err == nil && other.Zone.Serial > d.pass.Zone.Serial {
			d.pass, d.rawPass = dnsadvice.Pass{}, nil
		}
	}
}

// Pass returns the latest, and whether its zone is still in use.
func (d *Directory) Pass() (dnsadvice.Pass, bool) { return d.pass, d.pass.Zone.Name != "" }
