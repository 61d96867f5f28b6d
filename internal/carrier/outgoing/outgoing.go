// Package outgoing dials carriers of any kind. It is apart from the relay's side, which a client does not link.
package outgoing

import (
	"context"
	"errors"
	"fmt"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/quic"
	"larchway.example/larchway/internal/carrier/tls"
)

var dialers = [carrier.NumKinds]func(context.Context, carrier.Target, carrier.Options, carrier.Handler) (carrier.Conn, error){
	carrier.QUIC: quic.Dial,
	carrier.TLS:  tls.Dial,
}

// Dial opens a carrier. It makes exactly one new flow, looks up no name, and
// gives up after carrier.DialTimeout, or later if a slow link has answered (see
// carrier.HandshakeTimeout). If it fails, nothing is left sending.
func Dial(ctx context.Context, t carrier.Target, o carrier.Options, h carrier.Handler) (c carrier.Conn, err error) {
	if o.Lean {
		t.Padding = 0
	}
	switch {
	case !t.Addr.IsValid():
		err = errors.New("the relay has no address")
	case !t.Kind.Known():
		err = errors.New("unknown kind of carrier")
	default:
		c, err = dialers[t.Kind](ctx, t, o, h)
	}
	if err != nil {
		return nil, fmt.Errorf("dial %v carrier to %v: %w", t.Kind, t.Addr, err)
	}
	return c, nil
}
