package session

// A driver that is short of CPU rations all but short flights. A session then sends
// a ration at full speed and falls quiet, which costs far less than a steady trickle.
// Receipts, probes, datagrams and reinjections go on, so no stream stands still.

// rationPackets are a few runs on a usual link.
const rationPackets = 64

// Large datagrams cannot wait, so they are dropped only beyond datagramRations.
// That lets a video call through, and bounds a download over UDP.
const datagramRations = 4

type ration struct {
	on      bool
	spent   int
	byUser  userCounts // of that, on datagrams
	spentAt Time       // of the last packet; its run may go on to its end
}

func (r *ration) spend(now Time) {
	if r.on {
		r.spent, r.spentAt = r.spent+1, now
	}
}

// admit counts a datagram, and reports whether to send it.
func (r *ration) admit(now Time, user User, size int) bool {
	if size <= smallDatagram {
		return true
	}
	if r.spent+r.byUser[user] >= datagramRations*rationPackets {
		return false
	}
	if r.on {
		packets := 1 + size/(MaxPacket*3/2)
		r.spent, r.spentAt = r.spent+packets, now
		r.byUser.add(user, packets)
	}
	return true
}

// Ration turns rationing on or off, and with renew grants a new ration.
func (s *Session) Ration(on, renew bool) {
	r := &s.turns.ration
	r.on = on
	if renew || !on {
		r.spent = 0
		clear(r.byUser)
	}
}

// RationSpent reports whether long flights must wait for a new ration.
func (s *Session) RationSpent() bool { return s.turns.ration.spent >= rationPackets }

// awaitsRation reports whether that holds the streams back just now.
func (s *Session) awaitsRation() bool {
	return s.RationSpent() && s.turns.ration.spentAt != s.now && s.turns.classes[0].Len() == 0
}
