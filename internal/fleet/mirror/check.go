package mirror

import (
	"context"
	"errors"
	"net/http"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/tls"
	"larchway.example/larchway/internal/fleet"
)

// checkTimeout is short, since commands wait for it.
const checkTimeout = 5 * time.Second

// A Probe is one fetch from a mirror, as a client would make it.
type Probe struct {
	Mirror fleet.Mirror
	// Key is an account's. If it is zero there is no file to ask for, and the server need only say that one is missing.
	Key fleet.MirrorKey
	// AsOf is that of the nodes' records. A client that knows them refuses an older file.
	AsOf uint64
}

// Check returns why a client could not use the mirror, or nil.
func (p Probe) Check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	target := carrier.Target{Addr: p.Mirror.Addr, Kind: carrier.TLS, Pin: p.Mirror.Pin}
	file, err := tls.Get(ctx, target, carrier.Options{Lean: true}, p.Mirror.URL+p.Key.Path(), fleet.MirrorFileSize)
	status, _ := errors.AsType[tls.StatusError](err)
	isMissing := status == http.StatusNotFound || status == http.StatusForbidden // as stores of objects say it
	switch {
	case p.Key == (fleet.MirrorKey{}) && (err == nil || isMissing):
		return nil
	case err != nil && ctx.Err() != nil:
		return errors.New("it does not answer")
	case err != nil:
		return err
	}
	asOf, _, _, err := p.Key.Open(file)
	if err == nil && asOf < p.AsOf {
		return errors.New("its file is older than the last change to a node")
	}
	return err
}
