package names

import (
	"net/netip"
	"time"
)

// A stand-in's asker is unknown behind a forwarder, but it uses the answer soon after asking.

// openFor is how long that may take. A forwarder keeps an answer for its lifetime, and browsers for a minute, whatever that is.
const openFor = time.Minute + 2*standInTTL*time.Second

// A use is a guest's of a stand-in.
type use struct {
	standIn *standIn
	guest   netip.Addr
}

// admit reports whether addr is a stand-in that a guest may use, and if so notes that it has. One that
// is suspected of guessing may use only those that it has used before, or may just have been told.
// Since it may be guessing, this does not keep the name from being forgotten.
func (t *standIns) admit(addr, guest netip.Addr, suspected bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.byAddr[addr]
	if e == nil {
		return false
	}
	u := use{e.Value.(*standIn), guest}
	_, hasUsed := t.uses.Get(u)
	if suspected && !hasUsed && time.Since(u.standIn.asked) >= openFor {
		return false
	}
	t.uses.Put(u, struct{}{}, maxNames)
	return true
}
