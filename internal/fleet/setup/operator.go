package setup

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
)

const (
	// probeCalls is how many connections tell this computer from a relay's users.
	probeCalls = 7
	// probeWait allows for a relay that has just been started.
	probeWait = 15 * time.Second
)

// FindOperator is for a login over a private link or the other family, whose source is not that of the operator's commands.
// It calls the server's relay, and asks the server where that came from. If it reports true, the nodes must be signed again.
func (s *Server) FindOperator(ctx context.Context, nodes []Node) (found bool, err error) {
	i := slices.IndexFunc(nodes, func(n Node) bool { return n.Role == fleet.RoleRelay })
	if i < 0 || s.IsProxied() || isPublic(s.operator) && s.operator.Is4() == s.Addr.Is4() {
		return false, nil
	}
	relay := nodes[i].Addr
	before, err := s.callers(relay.Port())
	if err != nil {
		return false, err
	}
	dialer := net.Dialer{Deadline: time.Now().Add(probeWait)}
	for calls := 0; calls < probeCalls; {
		if conn, err := dialer.DialContext(ctx, "tcp", relay.String()); err == nil {
			defer conn.Close()
			calls++
		} else if time.Now().After(dialer.Deadline) || !ctxtime.Sleep(ctx, time.Second/4) {
			return false, ctx.Err() // later checks tell of it
		}
	}
	after, err := s.callers(relay.Port())
	from := onlyProber(before, after)
	if err != nil || !from.IsValid() || from == s.operator {
		return false, err
	}
	described, err := s.run(describe) // it may have gained nodes
	s.operator, s.facts = from, parseFacts(described)
	return err == nil, err
}

// callers returns the far ends of the connections to one of the server's ports.
func (s *Server) callers(port uint16) (callers map[netip.AddrPort]bool, _ error) {
	text, err := s.run(fmt.Sprintf("ss -Htn state connected sport = :%d", port))
	callers = map[netip.AddrPort]bool{}
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) > 0 {
			if from, err := netip.ParseAddrPort(words[len(words)-1]); err == nil {
				callers[from] = true
			}
		}
	}
	return callers, err
}

// onlyProber returns the address that has gained probeCalls connections, or zero unless just one has.
func onlyProber(before, after map[netip.AddrPort]bool) (prober netip.Addr) {
	gained := map[netip.Addr]int{}
	for from := range after {
		if !before[from] {
			gained[from.Addr().Unmap()]++
		}
	}
	for ip, n := range gained {
		if n == probeCalls && prober.IsValid() {
			return netip.Addr{}
		} else if n == probeCalls {
			prober = ip
		}
	}
	return prober
}
