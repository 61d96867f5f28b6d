package tls

import (
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/share"
)

// The kernel bounds what all its connections hold for resending. In user space a peer that
// leaves one byte unacknowledged could make each of its connections hold megabytes.
// So beyond ownUnacked each, all of them together get sharedUnacked bytes.
const ownUnacked, sharedUnacked = 64 << 10, 512 << 20

// An unackedShare is what one connection has taken of that.
type unackedShare struct {
	quota *share.Quota[netip.Prefix]
	peer  netip.Prefix

	mu     sync.Mutex
	taken  int64
	closed bool
}

// resize reports whether the connection may hold so many bytes.
func (u *unackedShare) resize(bytes int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	want := int64(max(bytes-ownUnacked, 0))
	if u.closed || want > u.taken && !u.quota.Take(u.peer, want-u.taken) {
		return false
	}
	if want < u.taken {
		u.quota.Release(u.peer, u.taken-want)
	}
	u.taken = want
	return true
}

func (u *unackedShare) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.taken > 0 {
		u.quota.Release(u.peer, u.taken)
	}
	u.taken, u.closed = 0, true
}

// hasRoom reports whether the connection can take b. If not, b is lost as if the queue were full.
func (s *stream) hasRoom(b *bundle) bool {
	own := s.socket.own.Load()
	return own == nil || s.unacked.resize(own.Held()+len(b.data))
}
