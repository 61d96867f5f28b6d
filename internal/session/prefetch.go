package session

import "larchway.example/larchway/internal/sys/prefetch"

// Prefetch changes nothing. It speeds up the calls that follow, in a process
// that has served other sessions since the last.
func (s *Session) Prefetch() {
	prefetch.Object(s)
	for _, p := range s.paths {
		prefetch.Object(p)
	}
	for _, p := range s.paths {
		if n := p.sent.Len(); n > 0 {
			prefetch.Object(p.sent.At(0))
			prefetch.Object(p.sent.At(min(p.judged, n-1)))
		}
	}
}
