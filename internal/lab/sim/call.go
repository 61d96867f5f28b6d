package sim

import (
	"encoding/binary"

	"larchway.example/larchway/internal/base/dest"
)

// A call sends numbered datagrams to an echo.
type call struct {
	heard   []bool
	onHeard func() // may be nil
}

var echoAddr = must(dest.New("echo"+streamDomain, 7)).Append(nil)

const callPayload = 160

func (k *call) speak(r *clientRun) {
	p := append(make([]byte, 0, len(echoAddr)+callPayload), echoAddr...)
	p = binary.BigEndian.AppendUint32(p, uint32(len(k.heard)))
	k.heard = append(k.heard, false)
	if err := r.pilot.SendDatagram(r.Now(), 1, p[:cap(p)]); err != nil {
		r.w.Broke("P1.datagrams: %w", err)
	}
	r.drive()
}

func (k *call) hear(c *client, p []byte) {
	if len(p) != len(echoAddr)+callPayload {
		c.w.Broke("P1.datagrams: %s got one of %d bytes", c.name, len(p))
		return
	}
	n := binary.BigEndian.Uint32(p[len(echoAddr):])
	if k.heard[n] {
		c.w.Broke("P1.datagrams: %s got number %d twice", c.name, n)
	}
	k.heard[n] = true
	if k.onHeard != nil {
		k.onHeard()
	}
}

// Speak sends one datagram to an echo, and has heard called for each answer from now on.
func (s *Stage) Speak(heard func()) {
	s.client.call.onHeard = heard
	s.client.call.speak(s.client)
}
