package session

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// pick returns the Unordered path for the next packet, or nil if none may take
// it now. Paths take turns, so that one's death costs a block only a few symbols.
func (s *Session) pick(paths []*path, h rate.Haste) *path {
	if !s.admits(h) {
		return nil
	}
	var open, wide, sure [maxPaths]*path
	if paths = s.passingLarge(unblocked(paths, open[:0]), wide[:0]); h == rate.Urgent {
		paths = preferred(paths, sure[:0], s.sure)
	}
	var best *path
	for _, p := range paths {
		if (best == nil || p.share.pass < best.share.pass) && p.suits(h, paths) {
			best = p
		}
	}
	return best
}

// suits reports whether p is about as quick as any of the paths, for such a packet.
// An awaited one keeps to the shortest routes, but does not flee a queue: it is heavy enough to take that along.
func (p *path) suits(h rate.Haste, paths []*path) bool {
	return h == rate.Unhurried || !slices.ContainsFunc(paths, func(o *path) bool {
		quickest := o.expected(h)
		return p.expected(h) > quickest+pathSpread(quickest)
	})
}

// pathSpread returns how much longer than the quickest round trip another still counts as about as quick.
func pathSpread(quickest time.Duration) time.Duration { return max(quickest/8, 10*time.Millisecond) }
