package tcpsock

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// A buffer that shrinks under a window which it has offered drops segments in the next stall.
func TestAnIntakeNeverShrinksItsBuffer(t *testing.T) {
	for _, widened := range []bool{false, true} {
		c, peer := pair(t)
		var in Intake
		if widened {
			in.Widen(c)
		}
		go func() { _, _ = peer.Write(make([]byte, 1<<20)) }()
		for read, buf := 0, make([]byte, 4096); read < firstBurst; {
			before := c.receiveSize()
			if read += testkit.Must(in.Read(c, buf)); c.receiveSize() < before {
				t.Errorf("widened: %v; after %d bytes it went from %d to %d", widened, read, before, c.receiveSize())
				break
			}
		}
	}
}
