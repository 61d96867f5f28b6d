package trunk

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAYieldedChannelRepeatsNoNumberAndTakesNoReplay(t *testing.T) {
	state := testkit.Frozen[Channel](t, "testdata/channel-1.json") // both directions have one secret
	state.In.Next = state.Out.Next
	old := state.on(startTap(t).Conn)
	seal := func(c *channel) []byte { return c.seal(nil, appendRecord(nil, record{kind: kindPing})) }
	seen := seal(old)
	if _, ok := old.open(append([]byte(nil), seen...)); !ok {
		t.Fatal("the channel does not work")
	}

	successor := old.yield(true).on(old.conn)
	if seal(old) != nil {
		t.Error("the old process still sends")
	}
	if _, ok := successor.open(seen); ok {
		t.Error("the successor took a replay")
	}
	if _, ok := successor.open(seal(successor)); !ok {
		t.Error("the successor used a number again")
	}
}
