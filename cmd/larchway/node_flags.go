package main

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// addNodeFlags defines what "node add" and "node set" share: the fields that
// the authority signs, and the settings of both roles.
func addNodeFlags(f *pflag.FlagSet) {
	f.SortFlags = false
	f.String("addr", "", "public `ip:port`; a relay uses it for TCP and UDP, and an exit also uses the TCP port two above it")
	f.StringSlice("machine", nil, "an `ip` of its own machine, if it sends from another than --addr, as behind a CDN or with IPv4 and IPv6; deploy.sh logs in to the first")
	f.String("zone", "", "exit: where it runs; a session's standby goes in another zone if it can")
	f.String("pool", "", "relay: only accounts in this pool learn of it; in the pool hop:NAME it is a gate of that hop, and in dns:zone a name server")
	f.String("behind-hop", "", "relay: users reach it only through the hop with this `name`, at --hop-addr")
	f.StringSlice("hop-addr", nil, "relay: a public `ip:port` of its hop; may be repeated, and two are faster than one")
	f.Bool("hop-udp", false, "relay: offer quic through its hop too, which needs \"hop --udp\"; it is slower unless TCP to the hop is poor")
	f.String("server-name", "", "relay: the name that clients send in their TLS hello (default: a random one)")
	f.String("cdn-host", "", "relay: with --behind-proxy, clients send only ordinary HTTP requests, for this `host`, which may differ from the server name")
	f.String("fingerprint", "chrome", "relay: the browser whose hello tls carriers imitate: chrome or firefox")
	f.Uint8("padding", uint8(carrier.DefaultPadding), "relay: the most bytes added to a short message")
	f.String("pin-cert", "", "relay: PEM `file` of its own certificate, for clients to pin if no public issuer signed it")
	f.StringSlice("spare", nil, "relay: another `ip:port` of its machine, to move to when it is burned; may be repeated")
	f.StringSlice("move-within", nil, "relay: a `range` in which the addresses from its move-hook lie; may be repeated")

	exit, relay := settingFlags(fleet.RoleExit), settingFlags(fleet.RoleRelay)
	for _, pair := range [][2]*pflag.FlagSet{{exit, relay}, {relay, exit}} {
		own, other := pair[0], pair[1]
		own.VisitAll(func(setting *pflag.Flag) {
			if twin := other.Lookup(setting.Name); twin == nil {
				setting.Usage = own.Name() + ": " + setting.Usage
			} else if twin.DefValue != setting.DefValue {
				setting.Usage += fmt.Sprintf(" (default %s for an exit, %s for a relay)", setting.DefValue, twin.DefValue)
				setting.DefValue = ""
			}
		})
		f.AddFlagSet(own)
	}
}

func settingFlags(role fleet.Role) *pflag.FlagSet { return new(nodefile.Defaults(role)).Flags(role) }

// applyNodeFlags changes spec as the flags that were given say.
func applyNodeFlags(f *pflag.FlagSet, spec *authority.NodeSpec) (err error) {
	f.Visit(func(flag *pflag.Flag) {
		if flagErr := applyNodeFlag(f, flag, spec); flagErr != nil {
			err = errors.Join(err, fmt.Errorf("--%s: %w", flag.Name, flagErr))
		}
	})
	return err
}

func applyNodeFlag(f *pflag.FlagSet, flag *pflag.Flag, spec *authority.NodeSpec) (err error) {
	text := flag.Value.String()
	switch flag.Name {
	case "addr":
		spec.Addr, err = nodefile.ParseAddr(text)
	case "machine":
		spec.Machine, err = parseEach(flag, parseIP)
	case "zone":
		spec.Zone = text
	case "pool":
		spec.Pool = text
	case "behind-hop":
		spec.Hop = text
	case "hop-addr":
		spec.HopAddrs, err = parseEach(flag, nodefile.ParseAddr)
	case "hop-udp":
		spec.HopUDP, err = f.GetBool(flag.Name)
	case "server-name":
		spec.ServerName = strings.ToLower(text)
	case "cdn-host":
		spec.CDNHost = strings.ToLower(text)
	case "fingerprint":
		err = spec.Fingerprint.UnmarshalText([]byte(text))
	case "padding":
		var n uint8
		n, err = f.GetUint8(flag.Name)
		spec.Padding = new(carrier.Padding(n))
	case "spare":
		spec.Spares, err = parseEach(flag, nodefile.ParseAddr)
	case "move-within":
		spec.MoveWithin, err = parseEach(flag, parseRange)
	case "new-secret":
		spec.NewSecret, err = f.GetBool(flag.Name)
	case "pin-cert":
		spec.Pin, err = pinOfFile(text)
	default:
		err = applySetting(flag, spec)
	}
	return err
}

func parseEach[T any](flag *pflag.Flag, parse func(string) (T, error)) (values []T, err error) {
	for _, text := range flag.Value.(pflag.SliceValue).GetSlice() {
		value, err := parse(strings.TrimSpace(text))
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func parseIP(text string) (netip.Addr, error) {
	ip, err := netip.ParseAddr(text)
	if err != nil || ip.Zone() != "" {
		return ip, fmt.Errorf("%q is not an IP address", text)
	}
	return ip.Unmap(), nil
}

func parseRange(text string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return prefix, fmt.Errorf("%q is not a range such as 203.0.113.0/24", text)
	}
	return prefix.Masked(), nil
}

func applySetting(flag *pflag.Flag, spec *authority.NodeSpec) error {
	setting := spec.Settings.Flags(spec.Role).Lookup(flag.Name)
	if setting == nil {
		if settingFlags(fleet.RoleExit).Lookup(flag.Name) != nil || settingFlags(fleet.RoleRelay).Lookup(flag.Name) != nil {
			return fmt.Errorf("%ss have no such setting", spec.Role)
		}
		return nil // one of the command's own flags
	}
	return nodefile.Replace(setting.Value, flag.Value.String())
}

// pinOfFile returns the pin of the first certificate in a PEM file, or no pin for no path.
func pinOfFile(path string) (carrier.Pin, error) {
	if path == "" {
		return carrier.Pin{}, nil
	}
	rest, err := textfile.ReadPEM(path)
	if err != nil {
		return carrier.Pin{}, err
	}
	for block, rest := pem.Decode(rest); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			return carrier.PinOf(cert.RawSubjectPublicKeyInfo), nil
		}
	}
	return carrier.Pin{}, fmt.Errorf("%s holds no PEM certificate", path)
}
