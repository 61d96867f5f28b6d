package failover

import (
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

// releaseFor is how long an abandoned session's exit is told, once it has spoken.
const releaseFor = 5 * time.Second

// abandoned is the last session that was given up with no copy to take over. Its
// primary may only have been paused, and no other exit would tell it to let go
// of the destinations. So when it speaks again, the client does.
type abandoned struct {
	group *joiner.Group // nil if there is none; it never has a path
	exit  uint16
	key   [32]byte
	hello join.Hello
	at    Time // when it was given up
	until Time // of the telling
}

func (s *Session) abandon(now Time) {
	a := &s.m.abandoned
	a.forget(now)
	key, h, _ := owner{s}.Hello(s.exit, join.Resume)
	h.Lapsed = true
	*a = abandoned{group: s.m.joins.NewGroup(s.Core, a), exit: s.exit, key: key, hello: h, at: now}
	a.group.Troubled = true
}

func (a *abandoned) forget(now Time) {
	if a.group != nil {
		a.group.DropAll(now)
		a.group = nil
	}
}

func (a *abandoned) heard(now Time, m *Manager, exit uint16) {
	if a.group != nil && exit == a.exit && a.until == 0 && now < a.at+session.ResumeWindow {
		a.until = now + releaseFor
		a.group.Greet(now, exit, join.Resume)
		m.host.Replan()
	}
}

func (a *abandoned) plan(now Time) {
	if a.group != nil && a.until != 0 {
		if now < a.until {
			a.group.Repeat(now, joiner.Pace{})
		} else {
			a.forget(now)
		}
	}
}

// The rest implements joiner.Owner.

func (a *abandoned) Hello(uint16, join.Intent) ([32]byte, join.Hello, bool) {
	return a.key, a.hello, true
}

func (a *abandoned) HandleWelcome(now Time, _ *joiner.Join, _ join.Welcome, _ *join.Keys) {
	a.forget(now)
}

func (*abandoned) HandlePacket(Time, joiner.Packet) {}
func (*abandoned) KeysLost()                        {}
