package visits

import (
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// perPage is how many accounts a Book is sure to remember. It holds twice as many at most, in a few megabytes.
const perPage = 1 << 14

// A Book has one entry for each account that has lately reached an exit, so no account can push
// out another's. The zero value is empty. It is safe for concurrent use.
type Book struct {
	mu            sync.Mutex
	recent, older map[fleet.AccountID]entry
}

type entry struct {
	contact, started int64 // Unix milliseconds
	client           string
	refusal          *Refusal
}

func (b *Book) edit(id fleet.AccountID, change func(*entry)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e, isRecent := b.recent[id]
	if !isRecent {
		e = b.older[id]
		if b.recent == nil || len(b.recent) >= perPage {
			b.older, b.recent = b.recent, map[fleet.AccountID]entry{}
		}
	}
	change(&e)
	b.recent[id] = e
}

// Heard notes a contact.
func (b *Book) Heard(id fleet.AccountID, at time.Time) {
	b.edit(id, func(e *entry) { e.contact = max(e.contact, at.UnixMilli()) })
}

// Met notes a client that asks for a new session, whether or not it gets one.
func (b *Book) Met(id fleet.AccountID, at time.Time, client string) {
	b.edit(id, func(e *entry) {
		e.contact = max(e.contact, at.UnixMilli())
		e.started, e.client = at.UnixMilli(), client
	})
}

// Refused notes a refusal.
func (b *Book) Refused(id fleet.AccountID, r Refusal) {
	b.edit(id, func(e *entry) { e.refusal = &r })
}

// Report returns an account's entry. It has no devices.
func (b *Book) Report(id fleet.AccountID) Report {
	b.mu.Lock()
	defer b.mu.Unlock()
	e, isRecent := b.recent[id]
	if !isRecent {
		e = b.older[id]
	}
	r := Report{Client: e.client, ClientSince: e.started, LastRefusal: e.refusal}
	if e.contact != 0 {
		r.heard(time.UnixMilli(e.contact).UTC())
	}
	return r
}
