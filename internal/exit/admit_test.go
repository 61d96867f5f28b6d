package exit

import (
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
)

func TestWhatAnExitLearnsFromAHelloAdmitsNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	p := r.play(r.exits[0], r.account(fleet.Account{}))
	p.echo()

	// All of the Hello, which is what any exit that was asked has, but not its key.
	seen := p.hello
	seen.Key = join.NewKey([32]byte{1: 1})
	r.wire(r.exits[0]).greet(seen, join.Refused)
	seen.Intent = join.Takeover
	r.wire(r.exits[1]).greet(seen, join.Refused)
	seen.Intent, seen.Epoch, seen.Generation = join.Start, 0, 0
	r.wire(r.exits[1]).greet(seen, join.Refused)
	seen.Proof = nil
	r.wire(r.exits[1]).greet(seen, join.Refused)

	r.wire(r.exits[0]).greet(p.hello, join.Accepted)
}
