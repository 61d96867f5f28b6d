package exit

import (
	"bytes"
	"testing"
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

func TestASessionThatIsShedKeepsItsFlows(t *testing.T) {
	t.Parallel()
	p, to := startFlow(t)
	x := p.to
	p.until("the notice", func() bool {
		_ = p.core.SendDatagram(x.now(), 1, to)
		x.update(func(s *live, now session.Time) {
			s.opened = now - settleIn
			s.shed(now)
		})
		return p.notes[join.NoteDrain] != nil
	})
	n := must(join.ParseDrain(p.notes[join.NoteDrain]))
	if !bytes.Equal(n.Card, x.node.Certificate) {
		t.Error("its client is told to take them to another exit, where one that only listens would hear nothing")
	}
	if n.Within < 24*time.Hour {
		t.Errorf("they may stay for only %v", n.Within)
	}
}
