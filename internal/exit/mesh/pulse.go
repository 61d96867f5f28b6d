package mesh

import "time"

// An exit whose own heartbeats are late is starved, and peers that share its host are late too. To drop them
// would cost both ends a handshake for each, which prolongs the shortage. So for a while it gives them
// starvedPatience times as long. With few links the handshakes cost little, and a quick verdict is worth more.
const starvedPatience, manyLinks = 4, 16

// A pulse decides which heartbeats count towards a peer's silence.
type pulse struct{ beats, starvedUntil int64 }

func (p *pulse) beat(late time.Duration, links int) (counts bool) {
	p.beats++
	if late > heartbeat && links >= manyLinks {
		p.starvedUntil = p.beats + starvedPatience*int64(silentBeats)
	}
	return p.beats > p.starvedUntil || p.beats%starvedPatience == 0
}
