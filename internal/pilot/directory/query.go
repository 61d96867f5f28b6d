package directory

import (
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

const (
	// QueryEvery is how soon an unanswered exits query is worth repeating.
	QueryEvery = 200 * time.Millisecond
	// A page is asked for at most queryTries times, and a new query waits queryRest.
	queryTries = 12
	queryRest  = 5 * time.Second
)

// exitsQuery pages through a relay's exit cards. The client asks only when the
// exits that it knows fail it, so most never do.
type exitsQuery struct {
	active bool
	after  fleet.NodeID
	tries  int
	next   session.Time // the next try, or when inactive the earliest new query
}

// WantExits begins a query for more exits, unless one has just ended.
func (d *Directory) WantExits(now session.Time) {
	if q := &d.query; !q.active && now >= q.next {
		*q = exitsQuery{active: true}
	}
}

// NextQuery returns when Query is due, if a query is under way.
func (d *Directory) NextQuery() (at session.Time, active bool) { return d.query.next, d.query.active }

// Query returns the payload of the next try, and which of so many answering
// relays gets it. The try after that is due at next. If there is no relay or no
// try left, it ends the query and returns nil.
func (d *Directory) Query(now, next session.Time, relays int) (payload []byte, relay int) {
	q := &d.query
	if relays == 0 || q.tries == queryTries {
		*q = exitsQuery{next: now + queryRest}
		return nil, 0
	}
	relay = q.tries % relays
	q.tries, q.next = q.tries+1, next
	return fleet.ExitsQuery(q.after), relay
}

// LearnExits takes a relay's answer to a Query, and reports whether it named an unknown exit.
func (d *Directory) LearnExits(now session.Time, payload []byte) (added bool) {
	q := &d.query
	if !q.active {
		return false
	}
	page, err := d.authority.VerifyExitPage(payload)
	if err != nil || page.After != q.after {
		return false
	}
	for _, card := range page.Exits {
		added = d.add(card) || added
	}
	if n := len(page.Exits); page.More && n > 0 {
		*q = exitsQuery{active: true, after: page.Exits[n-1].ID}
	} else {
		*q = exitsQuery{next: now + queryRest}
	}
	return added
}
