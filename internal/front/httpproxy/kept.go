package httpproxy

import (
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// A new stream costs no round trip, and unlike a kept one it cannot turn out to be
// stale. But an exit ends only so many connections a second. So a stream is used
// again only in a run of requests, and once its server has shown that it keeps it.
var (
	// keptTrial outlasts a server that closes after each answer without saying so.
	keptTrial = 500 * time.Millisecond
	// keptIdle is shorter than any common server's limit on an idle connection.
	keptIdle = time.Second
)

// kept is the one stream that an application's connection may hold between its requests.
type kept struct {
	idle     *front.Idle // nil if there is none
	far      front.Stream
	to       dest.Addr
	provenAt time.Time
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
	if k.to != x.to {
		k.end()
		return false
	}
	if x.pair, k.idle = k.idle.Resume(), nil; x.pair != nil {
		x.far, x.resumed = k.far, true
	}
	return x.resumed
}

// keep takes the stream of x, which has ended whole.
func (k *kept) keep(x *exchange) {
	if k.idle != nil {
		x.finish()
		return
	}
	*k = kept{idle: x.pair.Idle(x.app, keptIdle, x.finish), far: x.far, to: x.to}
	if !x.resumed {
		k.provenAt = time.Now().Add(keptTrial)
	}
}

func (k *kept) end() {
	if k.idle != nil {
		k.idle.End()
	}
	*k = kept{}
}
