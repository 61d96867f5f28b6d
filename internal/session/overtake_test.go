package session_test

import (
	"encoding/binary"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session"
)

// The flow moves to another path, and the relay then delivers what it held.
func TestDatagramsKeepTheirOrderWhenARelayIsHeldUp(t *testing.T) {
	testkit.KnownIssue(t, testkit.MissedGoal, "datagrams can arrive out of order on a link with no loss, if a relay is held up")
	w := world(t, "open,rtt=2ms", 1)
	p := w.Connect(4)
	var latest, overtaken uint32
	p.Client.OnEvent = func(e session.Event) {
		if e.Kind == session.Datagram {
			number := binary.BigEndian.Uint32(e.Data)
			if latest = max(latest, number); number < latest {
				overtaken++
			}
		}
	}
	w.After(2*time.Second, func() { fault(t, w, "hold flow=busiest for=200ms") })
	for number := range uint32(3000) {
		_ = p.Exit.SendDatagram(w.Now, 1, append(binary.BigEndian.AppendUint32(nil, number), make([]byte, 1000)...))
		p.Exit.Flush()
		w.Run(time.Millisecond)
	}
	testkit.Ceiling(t, "the number that were overtaken", overtaken, 0, 100)
	if latest < 2900 {
		t.Errorf("the last to arrive was number %d", latest)
	}
}
