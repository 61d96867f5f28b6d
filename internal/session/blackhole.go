package session

import "time"

const (
	// blackHoleLosses in a row are more than a lossy link makes by chance.
	blackHoleLosses = 8
	// blackHoleRetry is how long a black hole waits for another try.
	blackHoleRetry = 3 * time.Second
)

// blackHole notices a path that drops every large packet. Small ones still pass,
// so the path stays healthy and may even be the quickest.
type blackHole struct {
	losses int // of large packets, in a row
	until  Time
}

// count takes the fate of a packet of that size.
func (b *blackHole) count(now Time, size int, lost bool) {
	switch {
	case size <= MaxPacket*3/4:
	case !lost:
		*b = blackHole{}
	default:
		b.losses++
		if b.losses >= blackHoleLosses {
			b.until = now + blackHoleRetry
		}
	}
}

// passingLarge returns those of the paths that are no black hole, or all if each is one.
func (s *Session) passingLarge(paths, list []*path) []*path {
	return preferred(paths, list, func(p *path) bool { return s.now >= p.blackHole.until })
}
