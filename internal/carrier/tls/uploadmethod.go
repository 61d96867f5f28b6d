package tls

import (
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// dropsPosts holds, for the address of each CDN that has dropped a connection at its first POST, when it did.
var dropsPosts sync.Map

// An uploadMethod chooses between POST and GET for the uploads of one carrier, by what has passed.
type uploadMethod struct {
	cdn netip.AddrPort

	mu          sync.Mutex
	largestPost int
	// For backoffLife after refusedAt, uploads go by GET. With neverPost they always do.
	refusedAt time.Time
	neverPost bool
	getPassed bool
}

func newUploadMethod(cdn netip.AddrPort) *uploadMethod {
	at, dropped := dropsPosts.Load(cdn)
	return &uploadMethod{cdn: cdn, neverPost: dropped && time.Since(at.(time.Time)) < rationedFor}
}

func (m *uploadMethod) getsLocked() bool {
	return m.neverPost || time.Since(m.refusedAt) < backoffLife
}

// byGet reports whether a body of this size goes by GET.
func (m *uploadMethod) byGet(size int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return size <= maxInAddress && m.getsLocked()
}

// bodySize keeps bodies small enough for a GET, unless POST is known to work.
func (m *uploadMethod) bodySize() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.largestPost == 0 || m.getsLocked() {
		return maxInAddress
	}
	return maxUpload
}

// posted notes that a POST of this size has passed.
func (m *uploadMethod) posted(size int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.largestPost = max(m.largestPost, size)
}

// turnToGet takes the status of a POST that failed, and reports whether GET may do better.
// CDNs refuse a method or a size with any status, or with none.
func (m *uploadMethod) turnToGet(status, size int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	unexplained := size > m.largestPost && size <= maxInAddress
	if !unexplained || asksToWait(status) || m.largestPost > 0 && mayBeRelays(status) {
		return false
	}
	m.refusedAt = time.Now()
	return true
}

// got takes the status of an upload by GET. If the CDN refuses those too, POST has its turn again.
func (m *uploadMethod) got(status int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.getPassed = m.getPassed || status == http.StatusNoContent
	if !m.getPassed && !asksToWait(status) {
		m.refusedAt, m.neverPost = time.Time{}, false
	}
}

// dropped takes a POST that has cost the connection. If none had passed, it reports true, and later carriers use GET.
func (m *uploadMethod) dropped() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.largestPost == 0 {
		dropsPosts.Store(m.cdn, time.Now())
	}
	return m.largestPost == 0
}

// asksToWait reports whether a status says nothing of a request but that it came too soon.
func asksToWait(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// mayBeRelays reports whether a relay that has lost the carrier would give this status, or none.
func mayBeRelays(status int) bool { return status == 0 || status == http.StatusNotFound }
