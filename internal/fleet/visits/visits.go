// Package visits says when an account last reached the exits, with which devices, and why it was last refused.
// It is for an operator who helps a user. Each exit keeps a Book in memory, and a reader merges their Reports.
// No address or destination is in either. See journal/why-a-user-cannot-connect.md.
package visits

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// A Report is what one exit, or several, know of an account.
type Report struct {
	LastContact *time.Time `json:"last_contact"`
	// Client is the release and system of the latest client to start a session. It is empty if that did not say.
	Client      string   `json:"client"`
	ClientSince int64    `json:"client_since,omitempty"` // when it said so, in Unix milliseconds
	LastRefusal *Refusal `json:"last_refusal"`
	Devices     []Device `json:"devices"` // the oldest first
}

// A Refusal turned a client away, or ended its session.
type Refusal struct {
	At     time.Time `json:"at"`
	Reason string    `json:"reason"`
	// AtLimit says that the account was good, and had too many devices or sessions.
	AtLimit bool `json:"at_limit"`
}

// A Device is one run of a client that has a session.
type Device struct {
	ID        string    `json:"id"` // random, and new at each start of the client
	Client    string    `json:"client"`
	Since     time.Time `json:"since"`
	LastHeard time.Time `json:"last_heard"`
}

// Merge adds another report. A device that has several sessions stays one.
func (r *Report) Merge(other Report) {
	if other.LastContact != nil {
		r.heard(*other.LastContact)
	}
	if other.ClientSince > r.ClientSince {
		r.Client, r.ClientSince = Printable(other.Client), other.ClientSince
	}
	if their := other.LastRefusal; their != nil && (r.LastRefusal == nil || their.At.After(r.LastRefusal.At)) {
		r.LastRefusal = &Refusal{their.At, Printable(their.Reason), their.AtLimit}
	}
	for _, d := range other.Devices {
		r.AddDevice(d)
	}
}

func (r *Report) heard(at time.Time) {
	if r.LastContact == nil || at.After(*r.LastContact) {
		r.LastContact = &at
	}
}

// AddDevice notes one session.
func (r *Report) AddDevice(d Device) {
	d.ID, d.Client = Printable(d.ID), Printable(d.Client)
	r.heard(d.LastHeard)
	if i := slices.IndexFunc(r.Devices, func(known Device) bool { return known.ID == d.ID }); i >= 0 {
		known := r.Devices[i]
		d.Client = cmp.Or(d.Client, known.Client)
		d.Since = slices.MinFunc([]time.Time{d.Since, known.Since}, time.Time.Compare)
		d.LastHeard = slices.MaxFunc([]time.Time{d.LastHeard, known.LastHeard}, time.Time.Compare)
		r.Devices = slices.Delete(r.Devices, i, i+1)
	}
	r.Devices = append(r.Devices, d)
	slices.SortStableFunc(r.Devices, func(a, b Device) int { return a.Since.Compare(b.Since) })
}

// Printable makes a client's or an exit's words safe for a terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, text)
}
