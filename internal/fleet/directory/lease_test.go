package directory

import (
	"testing"
	"time"
)

func TestTheLogIsLeasedToOneWriterAtATime(t *testing.T) {
	var l leases
	now := time.Unix(1e9, 0)
	expect := func(why string, w Writer, ticket Ticket, granted bool) {
		t.Helper()
		if l.take(now, &LeaseRequest{w, []Ticket{ticket}}).Refused == granted {
			t.Fatalf("%s: granted is %v", why, !granted)
		}
	}
	expect("the first", "a", 1, true)
	expect("the holder's next batch", "a", 2, true)
	l.end(now, []Ticket{2})
	expect("another writer, while one batch is out", "b", 3, false)
	expect("the holder, while another waits", "a", 4, false)
	l.end(now, []Ticket{1})
	expect("the one that waited", "b", 5, true)
	now = now.Add(LeaseLife + 1)
	l.end(now, []Ticket{6})
	expect("after the holder's crash", "a", 6, true)
	expect("after an end that overtook its request", "b", 7, true)
}
