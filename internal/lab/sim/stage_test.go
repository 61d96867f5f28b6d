package sim

import (
	"fmt"
	"strings"
	"testing"

	"larchway.example/larchway/internal/lab/middlebox"
)

// After a NAT's change, the story sends on two old flows at once, as a faulty client would.
func TestTheStageExcusesOneMovedFlowOfAnIdleClient(t *testing.T) {
	for _, idle := range []bool{true, false} {
		s := must(NewStage("clean", 1, 12, nil))
		conn := must(s.Connect())
		conn.App.Send(1)
		s.Run(80 * second)
		if !idle {
			conn.Origin.Send(1)
			s.Run(second)
		}
		s.Rebind()
		for _, c := range s.client.wires[:2] {
			s.w.offer(c.packet(middlebox.Up, 100))
		}
		s.Suspend()
		s.Run(second)
		if broken := fmt.Sprint(s.Judge()); strings.Contains(broken, "P5.apart") != idle {
			t.Errorf("idle is %v, and the checker found %s", idle, broken)
		}
	}
}
