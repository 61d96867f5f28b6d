package exit

import (
	"sync/atomic"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// While an exit is paused, its clients may fail over and tell their programs that their streams were reset. The fence
// takes a new link, and so comes after the exit has read what waited for it. Only a client knows whether it has left.
// So after a pause, a session's sockets are left alone until its client has answered something that was sent since.

// riskyPause is the least after which a standby can have called this exit dead. It had last heard it a little earlier.
const riskyPause = join.Silence * 5 / 6

// A wakefulness notices such pauses. Both fields are session.Times.
type wakefulness struct{ ran, woke atomic.Int64 }

// note says that the process runs now, and returns when it last woke from a pause, or zero.
func (w *wakefulness) note(now session.Time) (woke session.Time) {
	gap := now - session.Time(w.ran.Load())
	if gap >= riskyPause {
		w.woke.Store(int64(now))
	}
	if gap >= publishEvery/2 { // not for every turn, since all cores read it
		w.ran.Store(int64(now))
	}
	return session.Time(w.woke.Load())
}

// mayServeSockets asks the client whether it is still here, if that is in doubt and a socket has work.
func (s *live) mayServeSockets(now session.Time) bool {
	woke := s.exit.wakefulness.note(now)
	switch {
	case woke <= s.opened:
		return true
	case s.told.wokeAt >= woke:
		return s.core.NoteDelivered(join.NoteWoken)
	case s.woken.any():
		s.told.wokeAt = now
		s.core.SetNote(now, join.NoteWoken, []byte{0})
	}
	return false
}
