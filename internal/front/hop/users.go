package hop

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/share"
)

const (
	// The exit connects a session's streams in the order that they came, so one address may open only so many.
	// That is the most that 200 subscribers behind one NAT can dial.
	opensPerSecond, opensBurst = 20, 200
	// numbers is how many users a session tells apart.
	numbers = math.MaxUint8
)

// A user is an IPv4 address or an IPv6 range, for as long as it has a stream or a flow.
type user struct {
	source netip.Prefix
	number uint16 // in the session
	opens  *rate.Limiter
	held   int // streams and flows; users.mu guards it
}

// label returns the context for the user's streams and flows. It has no source, which events would show.
func (u *user) label(ctx context.Context) context.Context {
	return client.WithSource(client.WithUser(ctx, u.number), "")
}

// users numbers those who are connected. Two share a number, and so their turns, only when all numbers are in use.
// The zero value is ready, and safe for concurrent use.
type users struct {
	mu       sync.Mutex
	bySource map[netip.Prefix]*user
	sharing  [numbers]int
}

// enter counts one more stream or flow from an address.
func (us *users) enter(addr netip.Addr) *user {
	us.mu.Lock()
	defer us.mu.Unlock()
	source := share.Source(addr)
	u := us.bySource[source]
	if u == nil {
		number := slices.Index(us.sharing[:], slices.Min(us.sharing[:]))
		us.sharing[number]++
		u = &user{source: source, number: uint16(number), opens: rate.NewLimiter(opensPerSecond, opensBurst)}
		if us.bySource == nil {
			us.bySource = map[netip.Prefix]*user{}
		}
		us.bySource[source] = u
	}
	u.held++
	return u
}

// leave undoes enter.
func (us *users) leave(u *user) {
	us.mu.Lock()
	defer us.mu.Unlock()
	u.held--
	if u.held == 0 {
		us.sharing[u.number]--
		delete(us.bySource, u.source)
	}
}
