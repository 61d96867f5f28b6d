package hop

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/share"
)

const (
	// Each connection takes a dial and a port at the exit, so one address may open only so many.
	// That is the most that 200 subscribers behind one NAT can dial.
	opensPerSecond, opensBurst = 20, 200
	// numbers is how many users a session tells apart.
	numbers = math.MaxUint8
	// seatKept outlasts the minute for which the exit counts a closed connection.
	seatKept = 2 * time.Minute
)

// origin is where the times of users.opens count from.
var origin = time.Now()

// A user is an IPv4 address or an IPv6 range. users.mu guards it.
type user struct {
	source netip.Prefix
	number uint16 // in the session
	held   int    // streams and flows
}

// label returns the context for the user's streams and flows. It has no source, which events would show.
func (u *user) label(ctx context.Context) context.Context {
	return client.WithSource(client.WithUser(ctx, u.number), "")
}

// A seat is one of the session's numbers.
type seat struct {
	sharing int          // users who have it now
	last    netip.Prefix // who left it last, until seatKept has passed
	leftAt  time.Time
}

// users numbers those who are connected. Two share a number, and so their turns, only when all numbers are in use.
// The zero value is ready, and safe for concurrent use.
type users struct {
	opens share.Rates[netip.Prefix]

	mu       sync.Mutex
	bySource map[netip.Prefix]*user
	seats    [numbers]seat
}

// enter counts one more stream or flow from an address. It returns nil if the address opens them too fast.
func (us *users) enter(now time.Time, addr netip.Addr) *user {
	source := share.Source(addr)
	if !us.opens.Allow(now.Sub(origin), source, time.Second/opensPerSecond, opensBurst) {
		return nil
	}
	us.mu.Lock()
	defer us.mu.Unlock()
	u := us.bySource[source]
	if u == nil {
		u = &user{source: source, number: us.numberLocked(source)}
		us.seats[u.number].sharing++
		if us.bySource == nil {
			us.bySource = map[netip.Prefix]*user{}
		}
		us.bySource[source] = u
	}
	u.held++
	return u
}

// numberLocked returns the number that a source has just left, or else the one that is shared least and was left longest ago.
// The exit counts closed connections against a number, so their user must not shed them, nor a newcomer inherit them.
func (us *users) numberLocked(source netip.Prefix) (best uint16) {
	for i, s := range us.seats[:] {
		if s.last == source && s.sharing == 0 {
			return uint16(i)
		}
		if cmp.Or(cmp.Compare(s.sharing, us.seats[best].sharing), s.leftAt.Compare(us.seats[best].leftAt)) < 0 {
			best = uint16(i)
		}
	}
	return best
}

// leave undoes enter.
func (us *users) leave(now time.Time, u *user) {
	us.mu.Lock()
	defer us.mu.Unlock()
	u.held--
	if u.held == 0 {
		s := &us.seats[u.number]
		s.sharing, s.last, s.leftAt = s.sharing-1, u.source, now
		delete(us.bySource, u.source)
	}
}

// forget drops the addresses of those who have left and no longer count for anything.
func (us *users) forget(now time.Time) {
	us.opens.Sweep(now.Sub(origin))
	us.mu.Lock()
	defer us.mu.Unlock()
	for i := range us.seats {
		if s := &us.seats[i]; now.Sub(s.leftAt) > seatKept {
			s.last = netip.Prefix{}
		}
	}
}
