package httpproxy

import (
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// Each request has a stream of its own, which costs no round trip and cannot turn out to be stale. But an exit
// that closes a connection first cannot use its port for a minute, and so refuses an account that has it close many.
// closes says how many of the connections that their servers would keep may end so.
type closes struct {
	// Beyond afterFetches, a connection is reset once its exchange is over.
	afterFetches *rate.Limiter
	// A server may answer first and read an upload later, so that a reset would lose it.
	// Beyond afterUploads, the stream is kept for the application's next request.
	afterUploads *rate.Limiter
	// The first kept stream to a server rests for trial, which outlasts a server that closes after each answer without
	// saying so. It ends after idle, which is shorter than any common server's limit on an idle connection.
	// It takes no request after its life, so that it holds up no exit that is draining. In that time
	// afterUploads allows about as many closes as a client has streams.
	trial, idle, life time.Duration
}

func newCloses() closes {
	return closes{afterFetches: rate.NewLimiter(50, 500), afterUploads: rate.NewLimiter(100, 2000), trial: 500 * time.Millisecond, idle: time.Second, life: 20 * time.Second}
}

// owe counts a stream that is to be closed, though that is beyond the rate. Others are then kept for longer.
func (c *closes) owe() {
	if c.afterUploads.Tokens() > -float64(c.afterUploads.Burst()) {
		c.afterUploads.Reserve()
	}
}

// maxKept is how many destinations one connection keeps streams to.
const maxKept = 8

// kept has the streams that an application's connection holds between its requests.
type kept map[dest.Addr]*keptStream

type keptStream struct {
	idle             *front.Idle // nil if there is none
	far              front.Stream
	provenAt, endsAt time.Time
	proven           bool // its destination has kept a stream through its trial
}

// resume gives x a stream, if one can serve that. One that is on trial stays idle.
func (ks kept) resume(x *exchange) bool {
	k := ks[x.to]
	if k == nil || k.idle == nil || time.Now().Before(k.provenAt) {
		return false
	}
	if !time.Now().Before(k.endsAt) {
		k.end()
		return false
	}
	x.pair, k.idle = k.idle.Resume(), nil
	if x.pair != nil {
		x.far, x.resumed, k.proven = k.far, true, true
	}
	return x.resumed
}

// keep takes the stream of x, which has ended whole.
func (ks kept) keep(x *exchange) {
	if !x.resumed {
		x.closes.owe()
	}
	k := ks.place(x.to)
	if k.idle != nil {
		x.finish()
		return
	}
	k.idle, k.far, k.provenAt = x.pair.Idle(x.app, x.closes.idle, x.finish), x.far, time.Time{}
	if !x.resumed {
		k.endsAt = time.Now().Add(x.closes.life)
	}
	if !k.proven {
		k.provenAt = time.Now().Add(x.closes.trial)
	}
}

// place returns a destination's entry, for which any other may have to make room.
func (ks kept) place(to dest.Addr) *keptStream {
	if ks[to] == nil {
		for other, k := range ks {
			if len(ks) == maxKept {
				k.end()
				delete(ks, other)
			}
		}
		ks[to] = new(keptStream)
	}
	return ks[to]
}

func (ks kept) end() {
	for _, k := range ks {
		k.end()
	}
}

func (k *keptStream) end() {
	if k.idle != nil {
		k.idle.End()
	}
	k.idle, k.far = nil, nil
}
