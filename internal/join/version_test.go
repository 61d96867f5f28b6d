package join

import (
	"testing"

	"github.com/flynn/noise"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAnExitCanTellAClientOfAnotherVersionFromOneThatAsks(t *testing.T) {
	exit := NewKey([32]byte{1})
	for _, version := range []byte{Version - 1, Version} {
		i := testkit.Must(initiate(config(noise.HandshakeNK, 1, nil), exit.Public, 1, []byte{version}))
		if r := testkit.Must(Receive(exit, i.Packet())); !r.Inquiry || r.Foreign != (version != Version) {
			t.Errorf("version %d: %+v", version, r)
		}
	}
}
