package front

import (
	"context"
	"errors"
	"net"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
)

// fourOnly is a client whose exit has no IPv6.
type fourOnly struct{ Client }

func (fourOnly) ExitReachesIPv6() bool { return false }

func (fourOnly) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, net.ErrClosed
}

func TestIPv6IsRefusedAtOnceWhereTheExitLacksIt(t *testing.T) {
	for to, want := range map[string]error{"[2001:db8::1]:80": errNoIPv6, "192.0.2.1:80": net.ErrClosed, "six.test:80": net.ErrClosed} {
		if _, err := (Tunnel{fourOnly{}}).Dial(t.Context(), testkit.Must(dest.Parse(to))); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", to, err, want)
		}
	}
}
