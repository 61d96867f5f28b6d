package session

import (
	"time"
)

const (
	// TCP at heavy loss can be silent for this long and still be worth a try.
	pipeSilence = 6 * time.Second
)

// livePipes fills list with the Ordered paths that deliver, or did until lately.
func (s *Session) livePipes(list []*path) []*path {
	for _, p := range s.paths {
		if p.kind == Ordered && !p.closed && !p.paused && (p.health.Delivering() || s.now-p.heardAt < pipeSilence) {
			list = append(list, p)
		}
	}
	return list
}

func (s *Session) chooseThin([]*path) {}
