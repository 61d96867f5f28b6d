package gateway

import (
	"crypto/ecdh"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"

	"larchway.example/larchway/internal/base/dest"
)

// mtu is the least that IPv6 allows, so that WireGuard's packets fit mobile networks and PPPoE.
const mtu = 1280

// The devices' addresses mean something only between a device and its gateway. They are
// private ones, so a system prefers IPv4, which every exit has.
var (
	network4 = netip.MustParseAddr("10.213.0.0")
	network6 = netip.MustParseAddr("fd6c:6172:6368::")
)

// A Number is the last two bytes of a device's addresses.
type Number uint16

const (
	resolverNumber Number = 1
	firstNumber    Number = 2
)

func (n Number) isValid() bool { return n >= firstNumber && n < firstNumber+MaxDevices }

// IPv4 returns the device's address.
func (n Number) IPv4() netip.Addr { return n.in(network4) }

// IPv6 returns its other address.
func (n Number) IPv6() netip.Addr { return n.in(network6) }

func (n Number) in(network netip.Addr) netip.Addr {
	raw := network.AsSlice()
	binary.BigEndian.PutUint16(raw[len(raw)-2:], uint16(n))
	addr, _ := netip.AddrFromSlice(raw)
	return addr
}

// deviceFile returns what wg-quick and the WireGuard apps read. It sends both versions of IP and all look-ups
// to the gateway. Its keep-alives let a server's message reach a quiet device through a NAT.
func deviceFile(n Number, key *ecdh.PrivateKey, gateway *ecdh.PublicKey, endpoint string) string {
	const format = `[Interface]
PrivateKey = %s
Address = %v/32, %v/128
DNS = %v
MTU = %d

[Peer]
PublicKey = %s
AllowedIPs = 0.0.0.0/0, ::/0
Endpoint = %s
PersistentKeepalive = 25
`
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf(format, encode(key.Bytes()), n.IPv4(), n.IPv6(), resolverNumber.IPv4(), mtu, encode(gateway.Bytes()), endpoint)
}

func parseEndpoint(text string) (string, error) {
	to, err := dest.Parse(strings.TrimSpace(text))
	if err != nil || to.Port == 0 || strings.ContainsFunc(to.Name, isNotOfAHostName) || isMistypedIPv4(to.Name) {
		return "", fmt.Errorf("the address %q is not HOST:PORT, such as 192.168.1.1:51820", text)
	}
	if to.IP.IsUnspecified() {
		return "", fmt.Errorf("no device can reach %v; give this machine's address as devices see it", to.IP)
	}
	if to.IP.IsMulticast() || to.IP.Is6() && to.IP.IsLinkLocalUnicast() {
		return "", fmt.Errorf("a WireGuard app cannot use %v; give another of this machine's addresses", to.IP)
	}
	return to.String(), nil
}

func isNotOfAHostName(r rune) bool {
	return !strings.ContainsRune("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_", r)
}

func isMistypedIPv4(name string) bool { return name != "" && strings.Trim(name, "0123456789.") == "" }
