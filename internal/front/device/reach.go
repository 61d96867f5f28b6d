package device

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front"
)

// A connection through the tunnel is accepted before the exit has connected, which saves a round trip. But a
// program that has several addresses for a site tries the next only if the first does not accept.
// So an empty connection first shows that such an address answers. See journal/a-sites-second-address.md.

const (
	httpPort = 80

	// What an address last did is believed for verdictLasts.
	verdictLasts = 10 * time.Minute
	keptVerdicts = 2048
	// outageCheck is how often a trial looks whether it should still be waited for.
	outageCheck = 250 * time.Millisecond
)

func isWeb(dst netip.AddrPort) bool { return dst.Port() == httpPort || dst.Port() == httpsPort }

// verdicts remembers which addresses have answered the exit.
type verdicts struct {
	trials singleflight.Group

	mu sync.Mutex
	// open and answered are for an address, whatever the port. A trial would use up one that listens for a single connection, as FTP's do.
	open     map[netip.Addr]int
	answered recent.Map[netip.Addr, time.Time]
	failed   recent.Map[netip.AddrPort, time.Time]
}

// needsTrial reports whether a program is to be told truly if dst accepts. On the web, it also is once dst
// has not: the program may have had its addresses by encrypted DNS.
func (s *Server) needsTrial(dst netip.AddrPort) bool {
	v := &s.verdicts
	v.mu.Lock()
	defer v.mu.Unlock()
	if failed, _ := v.failed.Get(dst); isWeb(dst) && time.Since(failed) < verdictLasts {
		return true
	}
	answered, _ := v.answered.Get(dst.Addr())
	return v.open[dst.Addr()] == 0 && time.Since(answered) >= verdictLasts && s.Names.HasSiblings(dst.Addr())
}

// splice is front.Splice for a stream that was asked for by address, and notes how that fares.
func (v *verdicts) splice(ctx context.Context, app *conn, far front.Stream, dst netip.AddrPort) {
	v.count(dst.Addr(), 1)
	defer v.count(dst.Addr(), -1)
	front.Splice(ctx, app, far)
	if far, tells := far.(interface{ Err() error }); tells && neverConnected(far.Err()) {
		v.noteFailure(dst)
	} else if app.Written() > 0 {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.answered.Put(dst.Addr(), time.Now(), keptVerdicts)
	}
}

func (v *verdicts) count(addr netip.Addr, more int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.open == nil {
		v.open = map[netip.Addr]int{}
	}
	v.open[addr] += more
	if v.open[addr] == 0 {
		delete(v.open, addr)
	}
}

func (v *verdicts) noteFailure(dst netip.AddrPort) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.answered.Delete(dst.Addr())
	v.failed.Put(dst, time.Now(), keptVerdicts)
}

func (v *verdicts) acquit(dst netip.AddrPort) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failed.Delete(dst)
}

func neverConnected(err error) bool {
	reset, ok := errors.AsType[*client.ResetError](err)
	return ok && reset.DownDelivered == 0 && slices.Contains([]string{"refused", "unreachable", "timeout", "forbidden"}, reset.Reason)
}

// failsTrial reports whether the exit cannot connect to dst. In an outage it does not wait to know, so that the connection can.
func (s *Server) failsTrial(ctx context.Context, dst netip.AddrPort) bool {
	var failed <-chan singleflight.Result
	for s.Names.Connected == nil || s.Names.Connected() {
		if failed == nil {
			failed = s.verdicts.trials.DoChan(dst.String(), func() (any, error) { return nil, s.try(ctx, dst) })
		}
		select {
		case result := <-failed:
			return result.Err != nil
		case <-time.After(outageCheck):
		}
	}
	return false
}

// try returns nil unless it has shown that dst does not accept.
func (s *Server) try(ctx context.Context, dst netip.AddrPort) error {
	far, err := s.dial(ctx, dst)
	if err != nil {
		return nil //nolint:nilerr // the connection itself will fail so
	}
	defer far.Abort()    //nolint:errcheck // as a rule it is closed by then
	_ = far.CloseWrite() // if it fails, so does the wait
	err = far.WaitDelivered(ctx)
	if neverConnected(err) {
		s.verdicts.noteFailure(dst)
		return err
	}
	s.verdicts.acquit(dst)
	if far, ok := far.(interface{ Release() bool }); ok {
		far.Release()
	}
	return nil
}
