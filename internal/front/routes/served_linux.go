package routes

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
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
		for _, subnet := range l.subnets[name] {
			key, soFar := servedKey(name, subnet), &expr.Counter{}
			if l.served[key] {
				soFar.Packets = 1
			}
			rules = append(rules, rule{key, slices.Concat(comesBy(name), leavesBy(Device), comesFrom(subnet), []expr.Any{soFar})})
		}
	}
	rules = append(rules, drop("answers to a roll call", leavesBy(Device), isProtocol(unix.IPPROTO_ICMPV6), transport(0, echoReply)))
	return filter(servedChain, nftables.ChainHookForward, nftables.ChainPolicyAccept, rules).at(offeredPriority - 2)
}

func servedKey(link string, subnet netip.Prefix) string {
	return fmt.Sprint(link, " ", subnet.Masked())
}

// servedLinks has their names, and the servedKey of each subnet that has made one so.
func servedLinks() map[string]bool {
	served := map[string]bool{}
	for _, table := range []*nftables.Table{firewall, held} {
		for comment, packets := range counted(table, servedChain) {
			if name, _, _ := strings.Cut(comment, " "); packets > 0 {
				served[name], served[comment] = true, true
			}
		}
	}
	return served
}

// advertisements reports whether the machine has advertised itself as a router on a link, and whether it has heard one do so.
func advertisements(link string) (sent, heard bool) {
	fields := strings.Fields(setting("/proc/thread-self/net/dev_snmp6/" + link))
	isCounted := func(name string) bool {
		i := slices.Index(fields, name)
		return i >= 0 && fields[i+1] != "0"
	}
	return isCounted("Icmp6OutRouterAdvertisements"), isCounted("Icmp6InRouterAdvertisements")
}

// The first calls on a link come quickly. The rest are for a host that starts later.
const quickCalls, rollCallPause, longPause = 5, time.Second, 10 * time.Second

// rollCalls make the hosts of a quiet LAN show that it is served.
type rollCalls struct {
	made      map[string]int // on each link
	latest    time.Time
	wasUplink map[string]bool
}

// due returns the links to call now. It spares a link that is likely to be a provider's.
func (r *rollCalls) due(l layout) (links []string) {
	if r.made == nil {
		r.made, r.wasUplink = map[string]int{}, map[string]bool{}
	}
	for _, name := range l.uplinks {
		r.wasUplink[name] = true
	}
	maps.DeleteFunc(r.made, func(name string, _ int) bool { return !l.likeLANs[name] })
	if !l.routes.anySurelyLeadsOut() || time.Since(r.latest) < rollCallPause {
		return nil
	}
	allAreDue := time.Since(r.latest) >= longPause
	for name := range l.likeLANs {
		if !r.wasUplink[name] && (allAreDue || r.made[name] < quickCalls) {
			r.made[name]++
			r.latest, links = time.Now(), append(links, name)
		}
	}
	return links
}

// callRoll pings all hosts on a link from a random address for documentation. Each answers from its public address, by its router.
func callRoll(link string) error {
	from := net.ParseIP("2001:db8::")
	_, _ = rand.Read(from[4:])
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
