package exit

import (
	"io"
	"net"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func TestOneUserOfASharedSessionLeavesTheNextSomeSockets(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, func(s *nodefile.Settings) { s.Memory = nodefile.MinMemory })
	to := must(dest.FromNetAddr(r.serve(func(c *net.TCPConn) { _, _ = io.Copy(io.Discard, c) })))
	p := r.play(r.exits[0], r.account(fleet.Account{}))
	p.echo()
	openAll := func(user byte) (n int) {
		for ; ; n++ {
			st := p.core.Open(p.to.now(), append(to.Append(nil), user))
			must(st.Write(p.to.now(), []byte("x")))
			if p.until("an answer", func() bool { return confirmed(st) == 1 || st.Err() != nil }); st.Err() != nil {
				return n
			}
		}
	}
	first, second := openAll(1), openAll(2)
	t.Logf("two users got %d and %d streams", first, second)
	if second < first/10 {
		t.Fail()
	}
}
