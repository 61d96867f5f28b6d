package login

import (
	"crypto/hmac"
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
)

// A Door admits a relay's carriers of both kinds, and numbers them. It is safe
// for concurrent use.
//
// Thousands of subscribers may share an address, so none has a limit of its own.
// But once the relay is full, the address with most carriers makes way for others.
type Door struct {
	secret carrier.Secret
	cookie string
	Seen   Seen
	// BehindProxy has it go by the addresses that the proxy reports. It must be set before the first Admit.
	BehindProxy bool

	mu      sync.Mutex
	limit   int
	evict   func(carrier.ID)
	places  *share.Table[netip.Prefix, carrier.ID]
	refused uint64
	inside  map[carrier.ID]origin
	lacking census // of those inside
	goesBy  int    // the field by which places are held
	count   uint32
}

// NewDoor returns a door that lets in at most limit carriers at a time.
func NewDoor(secret carrier.Secret, limit int) *Door {
	return &Door{
		secret: secret,
		cookie: cookieName(secret),
		limit:  limit,
		places: share.NewTable[netip.Prefix, carrier.ID]("carriers", limit),
		inside: map[carrier.ID]origin{},
		goesBy: ownField,
		count:  rand.Uint32(),
	}
}

// OnEvict sets what ends a carrier that must make way. Until then none does.
func (d *Door) OnEvict(disconnect func(carrier.ID)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.evict = disconnect
}

// Report implements share.Reporter.
func (d *Door) Report() share.Report { return d.places.Report() }

// Admit reports whether r opens a carrier, and returns the carrier's ID and key.
// If not, the site answers r, which is untouched unless it is a client's that found
// no room. The caller must call Leave when the carrier ends.
func (d *Door) Admit(r *http.Request, kind carrier.Kind) (id carrier.ID, key seal.Secret, ok bool) {
	n, ok := d.Verify(r, kind)
	if ok {
		fresh := d.Seen.first(n)
		if id, ok = d.enter(fresh, kind, originOf(r, d.BehindProxy)); fresh && !ok {
			r.Header.Del("Cookie") // the site may be a third party's, and reached in the clear
			r.Header.Del("Sec-Websocket-Protocol")
		}
	}
	if !ok {
		return 0, key, false
	}
	return id, keyedHash(d.secret, purposeKey, kind, n), true
}

// NackKey returns the key that [NackKey] gave a client with that nonce.
func (d *Door) NackKey(n Nonce) seal.Secret { return keyedHash(d.secret, purposeNack, carrier.QUIC, n) }

// Leave frees the place of a carrier that has ended.
func (d *Door) Leave(id carrier.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if from, ok := d.inside[id]; ok {
		d.lacking.count(from, -1)
	}
	delete(d.inside, id)
	d.places.Remove(id)
}

// Shut refuses all new carriers from now on.
func (d *Door) Shut() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.limit = 0
}

// Full reports whether every place is taken.
func (d *Door) Full() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.limit > 0 && d.places.Used() >= int64(d.limit)
}

// Refused counts the good cookies that were repeats, or found no room.
func (d *Door) Refused() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.refused
}

// Verify reports whether r has a good cookie, be it new or not, and returns its nonce.
func (d *Door) Verify(r *http.Request, kind carrier.Kind) (n Nonce, ok bool) {
	cookie, err := r.Cookie(d.cookie)
	if err != nil {
		return n, false
	}
	value, err := base64.RawURLEncoding.DecodeString(cookie.Value)
	if err != nil || len(value) < len(n)+tagSize {
		return n, false
	}
	n = Nonce(value)
	want := keyedHash(d.secret, purposeTag, kind, n)
	return n, hmac.Equal(value[len(n):][:tagSize], want[:tagSize])
}

func (d *Door) enter(fresh bool, kind carrier.Kind, from origin) (carrier.ID, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !fresh || !d.hasRoomLocked(from) {
		d.refused++
		return 0, false
	}
	for {
		d.count++
		id := carrier.NewID(d.count, kind)
		if _, taken := d.inside[id]; !taken {
			d.placeLocked(id, from)
			return id, true
		}
	}
}

// Inherit gives a place to a carrier that another process admitted.
func (d *Door) Inherit(id carrier.ID, from netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.placeLocked(id, originAt(from))
}

func (d *Door) placeLocked(id carrier.ID, from origin) {
	d.inside[id] = from
	d.lacking.count(from, 1)
	if victim, evicted := d.places.Add(from.source(d.goesBy), id); evicted {
		go d.evict(victim) // which calls Leave
	}
}

// hasRoomLocked never has one address make way for another that would then hold as many.
func (d *Door) hasRoomLocked(from origin) bool {
	if d.limit == 0 || d.places.Used() < int64(d.limit) {
		return d.limit > 0
	}
	d.goByLocked(d.lacking.believed(from))
	largest, held := d.places.Largest()
	if d.evict == nil || held <= d.places.Held(from.source(d.goesBy))+1 {
		d.places.Dropped(largest)
		return false
	}
	return true
}

// goByLocked has each place held by the source in a field. That matters only once the relay is full.
func (d *Door) goByLocked(field int) {
	if field == d.goesBy {
		return
	}
	d.goesBy = field
	for id, from := range d.inside {
		if d.places.Remove(id) { // or it is making way already
			d.places.Add(from.source(field), id)
		}
	}
}
