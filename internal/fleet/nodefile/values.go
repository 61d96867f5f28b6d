package nodefile

import (
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// MinMemory is the smallest budget with which an exit starts.
const MinMemory = 128 << 20

// A value is a flag whose errors say what was expected.
type value[T any] struct {
	p      *T
	kind   string
	parse  func(string) (T, error)
	format func(T) string
}

func (v value[T]) Type() string   { return v.kind }
func (v value[T]) String() string { return v.format(*v.p) }

func (v value[T]) Set(text string) error {
	parsed, err := v.parse(strings.TrimSpace(text))
	if err == nil {
		*v.p = parsed
	}
	return err
}

// ParseAddr reads an IP address and port. Names are not accepted, since a
// client must never have to look one up.
func ParseAddr(text string) (netip.AddrPort, error) {
	addr, err := netip.ParseAddrPort(text)
	if err != nil || addr.Port() == 0 {
		return netip.AddrPort{}, fmt.Errorf("%q is not an IP address and port, such as 192.0.2.1:443 or [2001:db8::1]:443", text)
	}
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port()), nil
}

func addrValue(p *netip.AddrPort) pflag.Value {
	parse := func(text string) (netip.AddrPort, error) {
		if text == "" {
			return netip.AddrPort{}, nil
		}
		return ParseAddr(text)
	}
	format := func(addr netip.AddrPort) string {
		if !addr.IsValid() {
			return ""
		}
		return addr.String()
	}
	return value[netip.AddrPort]{p, "ip:port", parse, format}
}

func textValue(p *string, kind string, check func(string) error) pflag.Value {
	parse := func(text string) (string, error) { return text, check(text) }
	return value[string]{p, kind, parse, func(text string) string { return text }}
}

func metricsValue(p *string) pflag.Value {
	return textValue(p, "ip:port", func(text string) error {
		if _, err := netip.ParseAddrPort(text); err != nil && text != "auto" && text != "off" {
			return fmt.Errorf(`%q is not "auto", "off" or an IP address and port, such as 127.0.0.1:9100`, text)
		}
		return nil
	})
}

func urlValue(p *string) pflag.Value {
	return textValue(p, "url", func(text string) error {
		if text == "" {
			return nil
		}
		return checkURL(text)
	})
}

func durationValue(p *time.Duration) pflag.Value {
	parse := func(text string) (time.Duration, error) {
		d, err := time.ParseDuration(text)
		if err != nil || d < 0 {
			return 0, fmt.Errorf("%q is not a length of time with its unit, such as 30s or 5m", text)
		}
		return d, nil
	}
	return value[time.Duration]{p, "duration", parse, time.Duration.String}
}

func countValue(p *int, least int) pflag.Value {
	parse := func(text string) (int, error) {
		n, err := strconv.Atoi(text)
		if err != nil || n < least {
			return 0, fmt.Errorf("%q is not a whole number of at least %d", text, least)
		}
		return n, nil
	}
	return value[int]{p, "int", parse, strconv.Itoa}
}

func sizeValue(p *int64) pflag.Value {
	parse := func(text string) (int64, error) {
		// humanize skips commas, which would make "1,5GiB" ten times too large.
		n, err := humanize.ParseBytes(text)
		if err != nil || strings.Contains(text, ",") || n < MinMemory || n > math.MaxInt64 {
			return 0, fmt.Errorf("%q is not a size of at least %dMiB, such as 512MiB or 1.5GiB", text, MinMemory>>20)
		}
		return int64(n), nil
	}
	format := func(n int64) string {
		switch {
		case n%(1<<30) == 0:
			return fmt.Sprintf("%dGiB", n>>30)
		case n%(1<<20) == 0:
			return fmt.Sprintf("%dMiB", n>>20)
		}
		return fmt.Sprintf("%dB", n)
	}
	return value[int64]{p, "size", parse, format}
}

// A prefixList grows with each use of its flag.
type prefixList []netip.Prefix

var _ pflag.SliceValue = (*prefixList)(nil)

func (l *prefixList) Type() string          { return "ranges" }
func (l *prefixList) String() string        { return strings.Join(l.GetSlice(), ",") }
func (l *prefixList) Set(text string) error { return l.Append(text) }

func (l *prefixList) Append(text string) error {
	for item := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
		prefix, err := netip.ParsePrefix(item)
		if ip, ipErr := netip.ParseAddr(item); ipErr == nil {
			prefix, err = ip.Prefix(ip.BitLen())
		}
		if err != nil {
			return fmt.Errorf("%q is not an IP address or a range such as 10.1.0.0/16", item)
		}
		*l = append(*l, prefix.Masked())
	}
	return nil
}

func (l *prefixList) Replace(items []string) error {
	*l = nil
	return l.Append(strings.Join(items, ","))
}

func (l *prefixList) GetSlice() []string {
	items := make([]string, len(*l))
	for i, prefix := range *l {
		items[i] = prefix.String()
	}
	return items
}
