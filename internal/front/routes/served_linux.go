package routes

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A LAN and a provider's link that has no default route can have the same settings. They differ in who is
// whose router. A link is served once a host in one of its subnets has sent a packet through this machine.
// Counters in the firewall note that, so it outlasts a crash, and is forgotten when the link is no longer a downlink.
const servedChain = "served"

const echoRequest, echoReply = 128, 129 // of ICMPv6

func (l layout) servedChain() chain {
	var rules []rule
	for _, name := range l.downlinks {
		soFar := &expr.Counter{}
		if l.served[name] {
			soFar.Packets = 1
		}
		for _, subnet := range l.subnets[name] {
			rules = append(rules, rule{fmt.Sprint(name, " ", subnet), slices.Concat(comesBy(name), leavesBy(Device), comesFrom(subnet), []expr.Any{soFar})})
		}
	}
	rules = append(rules, drop("answers to a roll call", leavesBy(Device), isProtocol(unix.IPPROTO_ICMPV6), transport(0, echoReply)))
	return filter(servedChain, nftables.ChainHookForward, nftables.ChainPolicyAccept, rules).at(offeredPriority - 2)
}

func servedLinks() map[string]bool {
	served := map[string]bool{}
	for _, table := range []*nftables.Table{firewall, held} {
		for comment, packets := range counted(table, servedChain) {
			if name, _, _ := strings.Cut(comment, " "); packets > 0 {
				served[name] = true
			}
		}
	}
	return served
}

const rollCallTries, rollCallPause = 5, time.Second

// rollCalls make the hosts of a quiet LAN show that it is served.
type rollCalls struct {
	made      map[string]int // on each link
	latest    time.Time
	wasUplink map[string]bool
}

// next calls where that is due, and reports whether it has. It spares a link that is likely to be a provider's.
func (r *rollCalls) next(l layout) (called bool) {
	if r.made == nil {
		r.made, r.wasUplink = map[string]int{}, map[string]bool{}
	}
	for _, name := range l.uplinks {
		r.wasUplink[name] = true
	}
	maps.DeleteFunc(r.made, func(name string, _ int) bool { return !l.likeLANs[name] })
	if !l.routes.anySurelyLeadsOut() || time.Since(r.latest) < rollCallPause {
		return false
	}
	for name := range l.likeLANs {
		if !r.wasUplink[name] && r.made[name] < rollCallTries {
			r.made[name]++
			r.latest, called = time.Now(), true
			_ = callRoll(name) // the hosts' own traffic will tell
		}
	}
	return called
}

// callRoll pings all hosts on a link from a random private address, which each can answer only by its router.
func callRoll(link string) error {
	from := append(net.IP{0xfd}, make([]byte, net.IPv6len-1)...)
	_, _ = rand.Read(from[1:])
	config := net.ListenConfig{Control: func(network, address string, socket syscall.RawConn) (err error) {
		outer := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_IPV6, unix.IPV6_FREEBIND, 1) })
		return errors.Join(outer, err, Exempt(network, address, socket))
	}}
	c, err := config.ListenPacket(context.Background(), fmt.Sprint("ip6:", unix.IPPROTO_ICMPV6), from.String())
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.WriteTo([]byte{echoRequest, 7: 1}, &net.IPAddr{IP: net.IPv6linklocalallnodes, Zone: link})
	return err
}
