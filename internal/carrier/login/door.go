package login

import (
	"crypto/hmac"
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"sync"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/recent"
	"larchway.example/larchway/internal/seal"
)

// remembered is how many of the latest cookies are sure to be refused a second
// time. With no clock to date them by, the memory has to be bounded by count.
const remembered = 1 << 17

// A Door admits a relay's carriers of both kinds, and numbers them. It is safe
// for concurrent use.
type Door struct {
	secret carrier.Secret
	cookie string

	mu      sync.Mutex
	limit   int
	refused uint64
	seen    recent.Map[nonce, struct{}]
	inside  map[carrier.ID]struct{}
	count   uint32
}

// NewDoor returns a door that lets in at most limit carriers at a time.
func NewDoor(secret carrier.Secret, limit int) *Door {
	return &Door{
		secret: secret,
		cookie: cookieName(secret),
		limit:  limit,
		inside: map[carrier.ID]struct{}{},
		count:  rand.Uint32(),
	}
}

// Admit reports whether r opens a carrier, and returns the carrier's ID and key.
// It leaves r untouched, for the site to answer if not. The caller must call
// Leave when the carrier ends.
func (d *Door) Admit(r *http.Request, kind carrier.Kind) (id carrier.ID, key seal.Secret, ok bool) {
	n, ok := d.verify(r, kind)
	if ok {
		id, ok = d.enter(n, kind)
	}
	if !ok {
		return 0, key, false
	}
	return id, keyedHash(d.secret, purposeKey, kind, n), true
}

// Leave frees the place of a carrier that has ended.
func (d *Door) Leave(id carrier.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.inside, id)
}

// Shut refuses all new carriers from now on.
func (d *Door) Shut() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.limit = 0
}

// Refused counts the good cookies that were repeats, or found no room.
func (d *Door) Refused() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.refused
}

func (d *Door) verify(r *http.Request, kind carrier.Kind) (n nonce, ok bool) {
	cookie, err := r.Cookie(d.cookie)
	if err != nil {
		return n, false
	}
	value, err := base64.RawURLEncoding.DecodeString(cookie.Value)
	if err != nil || len(value) < len(n)+tagSize {
		return n, false
	}
	n = nonce(value)
	want := keyedHash(d.secret, purposeTag, kind, n)
	return n, hmac.Equal(value[len(n):][:tagSize], want[:tagSize])
}

func (d *Door) enter(n nonce, kind carrier.Kind) (carrier.ID, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, repeat := d.seen.Get(n); repeat {
		d.refused++
		return 0, false
	}
	d.seen.Put(n, struct{}{}, remembered)
	for len(d.inside) < d.limit {
		d.count++
		id := carrier.ID(d.count<<1) | carrier.ID(kind)
		if _, taken := d.inside[id]; !taken {
			d.inside[id] = struct{}{}
			return id, true
		}
	}
	d.refused++
	return 0, false
}
