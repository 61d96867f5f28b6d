package endpoint

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

func TestAHiddenRelayGetsACertificateForItsAddressFromACME(t *testing.T) {
	testkit.Slow(t)
	ca := startIssuer(t, 24*time.Hour)
	ca.site.Name, ca.site.OtherNames = ca.public.Addr().String(), func(string) bool { return false }
	relay := startRelay(t, func(c *Config) { c.Addr, c.Site = ca.public, ca.site })
	testkit.Eventually(t, "it has a certificate", func() bool { return relay.Fault() == nil && relay.Certificate() != nil })
	for _, kind := range []carrier.Kind{carrier.TLS, carrier.QUIC} {
		to := byName(ca.public, kind)
		to.ServerName = ca.site.Name
		dial(t, to, ca.options).echo(t, "with a certificate for its address")
	}
}
