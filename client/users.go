package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

const (
	// memoryPerStream is how much of Config.MemoryLimit it takes to be allowed a stream beyond MaxStreams.
	memoryPerStream = DefaultMemoryLimit / MaxStreams
	// refusalShows is how long the status tells of a refusal.
	refusalShows = time.Minute
)

type userKey struct{}

// WithUser says whose streams and PacketConns are opened with the returned context, in a Client that several people
// share. Users take equal turns however many streams each has, and none may hold more streams or PacketConns than
// are still free. Numbers that differ by a multiple of 255 are one user. The exit learns which streams and PacketConns are one user's.
func WithUser(ctx context.Context, number uint16) context.Context {
	return context.WithValue(ctx, userKey{}, session.User(1+number%math.MaxUint8))
}

func userOf(ctx context.Context) session.User {
	user, _ := ctx.Value(userKey{}).(session.User)
	return user
}

// opening returns what a stream's open tells the exit.
func (c *Conn) opening() []byte {
	b := c.to.Append(nil)
	if c.user != 0 {
		b = append(b, byte(c.user))
	}
	return b
}

// StreamLimit returns how many streams may be open. It is MaxStreams, or up to ten times that with a larger MemoryLimit.
func (c *Client) StreamLimit() int {
	return int(min(max(c.config.MemoryLimit/memoryPerStream, MaxStreams), session.MaxStreams+session.MaxFurtherStreams))
}

// places counts the open streams, or the open PacketConns.
type places struct {
	what   string
	limit  int
	used   int
	byUser map[session.User]int

	warning string // about the last refusal
	warnTo  pilot.Time
	// refusedByExit is when the exit last had no room for one.
	refusedByExit time.Time
}

func newPlaces(what string, limit int) places {
	return places{what: what, limit: limit, byUser: map[session.User]int{}}
}

func (p *places) isFull() bool { return p.used >= p.limit }

// admits reports whether a user may have one more. One of several must leave as many as it has.
func (p *places) admits(user session.User) bool {
	return !p.isFull() && (user == 0 || p.byUser[user] < p.limit-p.used)
}

// take reports whether a user may have one more, and if so counts it.
func (p *places) take(now pilot.Time, user session.User) bool {
	switch {
	case p.admits(user):
		p.used++
		p.byUser[user]++
		return true
	case p.isFull():
		p.warning = fmt.Sprintf("new %s are being refused, since the limit of %d open ones is met", p.what, p.limit)
	default:
		p.warning = fmt.Sprintf("one user's new %s are being refused, since it has too many of the %d that may be open", p.what, p.limit)
	}
	p.warnTo = now + refusalShows
	return false
}

func (p *places) release(user session.User) {
	p.used--
	p.byUser[user]--
}

// notice returns a sentence about a recent refusal, or nothing.
func (p *places) notice(now pilot.Time) string {
	switch {
	case now < p.warnTo:
		return p.warning
	case time.Since(p.refusedByExit) < refusalShows:
		return fmt.Sprintf("the exit is refusing some new %s, since it has no room for more of this account's", p.what)
	}
	return ""
}
