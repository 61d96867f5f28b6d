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
	// It takes no request after its life, so that it holds up no exit that is draining.
	trial, idle, life time.Duration
}

func newCloses() closes {
	return closes{afterFetches: rate.NewLimiter(50, 500), afterUploads: rate.NewLimiter(100, 2000), trial: 500 * time.Millisecond, idle: time.Second, life: 5 * time.Second}
}

// kept is the one stream that an application's connection may hold between its requests.
type kept struct {
	idle             *front.Idle // nil if there is none
	far              front.Stream
	to               dest.Addr
	provenAt, endsAt time.Time
	// proven is the destination that has last kept a stream through its trial.
	proven dest.Addr
}

// onTrial reports whether the stream should stay idle while a request for to takes a new one.
func (k *kept) onTrial(to dest.Addr) bool {
	return k.idle != nil && k.to == to && time.Now().Before(k.provenAt)
}

// resume gives x the stream, if it can serve that.
func (k *kept) resume(x *exchange) bool {
	if k.idle == nil || k.onTrial(x.to) {
		return false
	}
	if k.to != x.to || !time.Now().Before(k.endsAt) {
		k.end()
		return false
	}
	if x.pair, k.idle = k.idle.Resume(), nil; x.pair != nil {
		x.far, x.resumed, k.proven = k.far, true, k.to
	}
	return x.resumed
}

// keep takes the stream of x, which has ended whole.
func (k *kept) keep(x *exchange) {
	if k.idle != nil {
		x.finish()
		return
	}
	k.idle, k.far, k.to, k.provenAt = x.pair.Idle(x.app, x.closes.idle, x.finish), x.far, x.to, time.Time{}
	if !x.resumed {
		k.endsAt = time.Now().Add(x.closes.life)
	}
	if k.proven != x.to {
		k.provenAt = time.Now().Add(x.closes.trial)
	}
}

func (k *kept) end() {
	if k.idle != nil {
		k.idle.End()
	}
	k.idle, k.far = nil, nil
}
