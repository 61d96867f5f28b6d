package routes

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/dnsstub"
)

// systemd-resolved sends a name to every resolver that claims all names with "~.", and takes the first address. No
// claim outranks the others'. One that it reaches on loopback, at another port or by TLS would answer past the
// rules, so its plain queries to such a rival are turned to the device, and those by TLS refused.

// rivalsLast is how long a claim can go unnoticed that does not change systemd-resolved's files.
const rivalsLast = 30 * time.Second

type rivals struct {
	servers []netip.AddrPort
	user    uint32 // systemd-resolved's; other programs may ask them as before
}

// currentRivals asks systemd-resolved only if they may have changed, and has steer empty its cache if they have.
func (r *resolvedSteering) currentRivals() rivals {
	file, err1 := os.Stat(resolvedUplinks)
	folder, err2 := os.Stat(filepath.Dir(resolvedUplinks))
	if err1 != nil || err2 != nil || inOtherNamespace() || !resolvedIsUsed() {
		return r.rivals // for when it is back
	}
	if file.ModTime().Equal(r.fileAt) && time.Since(r.askedAt) < rivalsLast {
		return r.rivals
	}
	found := rivals{claimedScopes(dnsstub.ResolvedByLink("dns"), dnsstub.ResolvedByLink("domain"))[""], folder.Sys().(*syscall.Stat_t).Uid}
	if !slices.Equal(found.servers, r.rivals.servers) {
		r.told = nil
	}
	r.rivals, r.fileAt, r.askedAt = found, file.ModTime(), time.Now()
	return found
}

func (r rivals) chains(relayPort uint16) []chain {
	turned := chain{Chain: nftables.Chain{Name: "to_rivals", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookOutput}}
	// The file that lists systemd-resolved's servers has the device's too.
	refused := []rule{drop("the client's own, to the device's resolver", isMarked(), goesTo(hostOf(deviceResolver.Addr())), goesToPort(dnsPort))}
	for _, server := range r.servers {
		asks := slices.Concat(meta(expr.MetaKeySKUID, binary.NativeEndian.AppendUint32(nil, r.user)...), goesTo(hostOf(server.Addr())))
		name := fmt.Sprint(server, " from user ", r.user)
		refused = append(refused, rule{"TLS to " + name, slices.Concat(asks, isProtocol(unix.IPPROTO_TCP), goesToPort(dnsOverTLSPort),
			[]expr.Any{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}})})
		isCaughtAnyway := server.Port() == dnsPort && !IsOwn(server.Addr())
		if isCaughtAnyway || server.Port() == dnsOverTLSPort {
			continue
		}
		version := ipVersions[0]
		if server.Addr().Is6() {
			version = ipVersions[1]
		}
		for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
			turned.rules = append(turned.rules, rule{fmt.Sprint("protocol ", protocol, " to ", name), slices.Concat(
				asks, isProtocol(protocol), goesToPort(server.Port()), differs(markBytes, &expr.Meta{Register: 1, Key: expr.MetaKeyMARK}),
				turnBack(version.id, version.source, relayPort))})
		}
	}
	return []chain{turned.at(*nftables.ChainPriorityNATDest), filter("rivals", nftables.ChainHookOutput, nftables.ChainPolicyAccept, refused)}
}

func hostOf(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }
