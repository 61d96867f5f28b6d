package e2e

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/operator"
)

func TestTheOperatorWorksThroughTheirOwnTunnel(t *testing.T) {
	o := setOut(t, "clean", false)
	o.works(time.Minute)
	through := func(proxy string, args ...string) ([]byte, error) {
		return o.client.Host.Output(o.Context(), "env", append([]string{directory.ProxyVariable + "=" + proxy, o.client.Binary}, args...)...)
	}
	// The firewalls shut out even the operator's own address.
	for _, exit := range o.bed.Exits {
		_, err := through(o.client.Addr.String(), "node", "set", o.bed.Net, "--name", exit.Name, "--out", exit.File, "--firewall", "--operator-from", "192.0.2.0/24")
		o.check(err)
		for _, port := range []netip.AddrPort{exit.Addr, fleet.DirectoryAddr(exit.Addr)} {
			testkit.Eventually(t, "the port seems closed to strangers", func() bool {
				ctx, cancel := context.WithTimeout(o.Context(), 300*time.Millisecond)
				defer cancel()
				conn, err := o.bed.OriginHost.Dial(ctx, "tcp", port.String())
				if err == nil {
					conn.Close()
				}
				return errors.Is(err, syscall.ECONNREFUSED)
			})
		}
	}
	var survey operator.Survey
	o.check(json.Unmarshal(must(through(o.client.Addr.String(), "fleet", "status", o.bed.Net, "--json")), &survey))
	if survey.Answered != len(o.bed.Exits) {
		t.Errorf("through the tunnel: %+v", survey.Exits)
	}
	o.operate("user", "add", "--name", "leaked", "--offline")
	if _, err := through("ftp://no.proxy", "user", "revoke", o.bed.Net, "--name", "leaked"); err == nil {
		t.Error("a proxy that cannot be used was passed by")
	}
	_, err := through("socks5://"+o.client.Addr.String(), "fleet", "sync", o.bed.Net)
	o.check(err)

	// Without the key, the same account gets no byte from a control port.
	for _, exit := range o.bed.Exits {
		conn, err := o.user.Dial(o.Context(), "tcp", fleet.DirectoryAddr(exit.Addr).String())
		if err != nil {
			continue
		}
		answered := false
		_ = tls.Client(conn, &tls.Config{
			ServerName: fmt.Sprintf("exit-%d.larchway.invalid", exit.ID), InsecureSkipVerify: true, //nolint:gosec // nothing may answer
			VerifyConnection: func(tls.ConnectionState) error { answered = true; return nil },
		}).HandshakeContext(o.Context())
		if conn.Close(); answered {
			t.Errorf("an ordinary account has reached %s", exit.Name)
		}
	}
}
