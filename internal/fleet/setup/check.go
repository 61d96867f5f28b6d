package setup

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/proxy"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/outgoing"
	"larchway.example/larchway/internal/fleet"
)

// ErrUnchecked says that no login was tried.
var ErrUnchecked = errors.New("this computer goes through a proxy, and so does not call the relay")

// CheckLogins opens a carrier of each kind to a relay, as a client on this computer would.
// Unlike a call to its port, that shows who answers there.
func (s *Server) CheckLogins(ctx context.Context, relay *fleet.Relay) error {
	if s.IsProxied() {
		return ErrUnchecked
	}
	var errs [carrier.NumKinds]error
	var wg sync.WaitGroup
	for kind := range carrier.Kinds() {
		e, offered := relay.Endpoint(kind)
		if !offered {
			continue
		}
		wg.Go(func() {
			if err := tryCarrier(ctx, relay.Target(kind)); err != nil {
				errs[kind] = fmt.Errorf("%s port %d: %w", strings.ToUpper(string(kind.Transport())), e.Addr.Port(), err)
			}
		})
	}
	wg.Wait()
	return errors.Join(errs[:]...)
}

// tryCarrier repeats a dial that fails at once, since the relay may be taking up a new record.
func tryCarrier(ctx context.Context, target carrier.Target) error {
	for start := time.Now(); ; {
		conn, err := outgoing.Dial(ctx, target, carrier.Options{}, unheard{})
		if err == nil {
			conn.Close()
			return nil
		}
		if time.Since(start) > SettleTime || !ctxtime.Sleep(ctx, SettleTime/2) {
			return err
		}
	}
}

// unheard is a carrier.Handler for a carrier that is closed at once.
type unheard struct{}

func (unheard) Received([]carrier.Message) {}
func (unheard) Ended(error)                {}

// Redirect returns where a relay that hides from scans answers plain HTTP, if it does.
func (n Node) Redirect() (netip.AddrPort, bool) {
	const httpPort = 80
	hidden := n.Settings.HideFromScans && !n.Settings.BehindProxy
	return netip.AddrPortFrom(n.Addr.Addr(), httpPort), hidden && n.Addr.Port() == httpsPort
}

// CheckPorts calls TCP ports of the server from this computer, unless ssh or the operator's commands go through a proxy.
func (s *Server) CheckPorts(ctx context.Context, ports []netip.AddrPort) error {
	if s.IsProxied() {
		return nil
	}
	results := make(chan error)
	for _, port := range ports {
		go func() { results <- reach(ctx, proxy.Direct, port.String()) }()
	}
	var err error
	for range ports {
		err = errors.Join(err, <-results)
	}
	return err
}

// startWait lets a program start, and catch up with the exits.
const startWait = 45 * time.Second

// await reports whether done comes true in time.
func await(ctx context.Context, patience time.Duration, done func() bool) bool {
	for end := time.Now().Add(patience); !done(); {
		if time.Now().After(end) || !ctxtime.Sleep(ctx, time.Second/10) {
			return false
		}
	}
	return true
}

// listens reports whether some program on the server has a TCP port now.
func (s *Server) listens(port string) bool {
	listener, _ := s.run("ss -Hltn sport = :" + port)
	return listener != ""
}

const reachWait = 8 * time.Second

func reach(ctx context.Context, dialer proxy.ContextDialer, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, reachWait)
	defer cancel()
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err
}
