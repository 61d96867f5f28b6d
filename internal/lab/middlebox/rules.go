package middlebox

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/lab/middlebox/hello"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// Rules are what a provider's censor does to flows, faults aside.
type Rules struct {
	Freeze        float64 // the share of relays whose flows freeze
	FreezeBytes   Range   // each flow draws its allowance from here, unless zero
	FreezePackets Range   // likewise, counting packets that have a payload
	FreezeACKs    bool    // and those that have none: TCP's handshake and its bare ACKs
	FreezeDirs    Dirs    // what stops; both directions always count

	// AllowNames lift the freeze from a flow whose hello names one of them, or a
	// subdomain of one, if its protocol is among AllowNamesOn.
	AllowNames   []string
	AllowNamesOn Protos
	// FreezeHellos are browsers, and beginnings of JA4 fingerprints. A flow with
	// such a hello freezes at any relay, whatever its name.
	FreezeHellos []string
	// DropSplitHellos blocks a flow whose hello takes more than one packet.
	DropSplitHellos Protos

	Block    float64 // the share of relays that nothing reaches
	BlockUDP bool
	// Unless these are empty, nothing reaches any other port, or any other address.
	AllowPorts     []uint16
	AllowAddresses []Addresses
}

// Protos is a set of protocols.
type Protos []Proto

// Addresses is a range of addresses, or else the relay at a position in Config.Relays.
type Addresses struct {
	Prefix   netip.Prefix
	Position int
}

func (r *Rules) set(key, value string) error {
	switch key {
	case "freeze":
		return parseShare(&r.Freeze, value)
	case "freeze-bytes":
		r.FreezePackets = Range{}
		return parseRange(&r.FreezeBytes, value)
	case "freeze-packets":
		r.FreezeBytes = Range{}
		return parseRange(&r.FreezePackets, value)
	case "freeze-acks":
		return parseBool(&r.FreezeACKs, value)
	case "freeze-dir":
		return parseDirs(&r.FreezeDirs, value)
	case "allow-names":
		return parseList(&r.AllowNames, value, "none", parseName)
	case "allow-names-on":
		return parseList(&r.AllowNamesOn, value, "none", parseProto)
	case "freeze-hellos":
		return parseList(&r.FreezeHellos, value, "none", parseHello)
	case "drop-split-hellos":
		return parseList(&r.DropSplitHellos, value, "none", parseProto)
	case "block":
		return parseShare(&r.Block, value)
	case "block-udp":
		return parseBool(&r.BlockUDP, value)
	case "allow-ports":
		return parseList(&r.AllowPorts, value, "all", parsePort)
	case "allow-addresses":
		return parseList(&r.AllowAddresses, value, "all", parseAddresses)
	}
	return errUnknownKey
}

var (
	validName = regexp.MustCompile(`^[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)
	startsJA4 = regexp.MustCompile(`^[tq]\d\d[0-9A-Za-z_]*$`)
)

func parseName(dst *string, s string) error {
	*dst = strings.ToLower(s)
	if !validName.MatchString(*dst) {
		return errors.New("want server names joined by +, such as example.com+example.org")
	}
	return nil
}

func parseHello(dst *string, s string) error {
	*dst = s
	if !slices.Contains(hello.Browsers, hello.Browser(s)) && !startsJA4.MatchString(s) {
		return fmt.Errorf("want some of %v, or beginnings of JA4 fingerprints, joined by +", hello.Browsers)
	}
	return nil
}

func parseProto(dst *Proto, s string) error {
	*dst = Proto(s)
	if *dst != TCP && *dst != UDP {
		return errors.New("want tcp or udp")
	}
	return nil
}

func parsePort(dst *uint16, s string) error {
	n, err := strconv.Atoi(s)
	*dst = uint16(n)
	if err != nil || n < 1 || n > math.MaxUint16 {
		return errors.New("want ports joined by +, such as 80+443")
	}
	return nil
}

func parseAddresses(dst *Addresses, s string) (err error) {
	if addr, err := netip.ParseAddr(s); err == nil {
		dst.Prefix = netip.PrefixFrom(addr, addr.BitLen())
	} else if dst.Position, _ = strconv.Atoi(s); dst.Position < 1 {
		dst.Prefix, err = netip.ParsePrefix(s)
		if err != nil {
			return errors.New("want addresses, ranges such as 198.18.1.0/29, or relays' numbers, joined by +")
		}
	}
	return nil
}

// A Treatment is what one provider does to one relay's flows, whatever their hellos.
type Treatment struct{ Freezes, Blocked bool }

// treat applies the rules to a relay that has that rank with this provider. The two
// shares are taken from opposite ends of the ranking, so they overlap only if they must.
func (r *Rules) treat(to *relay, rank float64) Treatment {
	listed := slices.ContainsFunc(r.AllowAddresses, func(a Addresses) bool {
		return a.Prefix.Contains(to.addr.Addr()) || a.Position > 0 && a.Position == to.position
	})
	return Treatment{
		Freezes: rank < r.Freeze,
		Blocked: 1-rank <= r.Block || len(r.AllowAddresses) > 0 && !listed || len(r.AllowPorts) > 0 && !slices.Contains(r.AllowPorts, to.port),
	}
}

// blocks reports whether nothing of f may pass.
func (r *Rules) blocks(f *flow) bool {
	blocksUDP := r.BlockUDP && f.key.Relay.Port() != dnsstub.Port // a provider that blocks UDP still resolves names
	return f.treatment().Blocked || f.key.Proto == UDP && blocksUDP || f.hello.Split && slices.Contains(r.DropSplitHellos, f.key.Proto)
}

// allowsAs reports whether flows draw the same allowances under both.
func (r *Rules) allowsAs(o *Rules) bool {
	return r.FreezeBytes == o.FreezeBytes && r.FreezePackets == o.FreezePackets
}

// suspects reports whether f's packets count against its allowance.
func (r *Rules) suspects(f *flow) bool { return f.treatment().Freezes || r.freezesHello(f) }

// spares reports whether f may go beyond its allowance.
func (r *Rules) spares(f *flow) bool {
	return slices.Contains(r.AllowNamesOn, f.key.Proto) && !r.freezesHello(f) && slices.ContainsFunc(r.AllowNames, func(name string) bool {
		below, ok := strings.CutSuffix(f.hello.Name, name)
		return ok && (below == "" || strings.HasSuffix(below, "."))
	})
}

func (r *Rules) freezesHello(f *flow) bool {
	return slices.ContainsFunc(r.FreezeHellos, func(mark string) bool {
		return mark == string(f.hello.Browser) || strings.HasPrefix(f.hello.JA4, mark)
	})
}

func (f *flow) treatment() Treatment { return f.relay.treated[f.sub.provider] }

// inspect reads the hello from what the client sends. It does so under any
// rules, since they may change while the flow lasts.
func (f *flow) inspect(p *Packet) {
	switch {
	case p.Hello != nil:
		f.hello.Hello = *p.Hello
	case p.SYN:
		f.firstSeq = p.Seq + 1
		f.hello.TCP(0, p.Data)
	case f.key.Proto == TCP:
		f.hello.TCP(p.Seq-f.firstSeq, p.Data)
	default:
		f.hello.UDP(p.Data)
	}
}
