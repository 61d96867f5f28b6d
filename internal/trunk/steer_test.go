package trunk

import (
	"testing"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

func TestAFullPacketKeepsItsCare(t *testing.T) {
	t.Parallel()
	e := startExit(t, exitID)
	r := startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(exitID, e.Addr()))
	roundTrip(t, r, e)
	for care := range steer.MaxCare + 1 {
		b := e.Batch()
		b.AddWith(care, Route{relayID, 1}, make([]byte, MaxPacket))
		b.Send()
		if m := testkit.Receive(t, r.messages); m.Type != carrier.Data || m.Care != care || len(m.Payload) != MaxPacket {
			t.Errorf("care %d came as %d, with %d bytes", care, m.Care, len(m.Payload))
		}
	}
}
