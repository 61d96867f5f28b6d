package android

import (
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
)

// The testbed has no resolver with such records, so only the refusal fails the test.
func TestThePhoneDoesNotRefuseSRVTXTAndMXQueries(t *testing.T) {
	t.Parallel()
	a := install(t, "clean", "").connect()
	for _, kind := range []dnsmessage.Type{dnsmessage.TypeSRV, dnsmessage.TypeTXT, dnsmessage.TypeMX} {
		c := testkit.Must(a.dial(t.Context(), "udp", a.dns.String()))
		defer c.Close()
		testkit.Check(t, c.SetDeadline(time.Now().Add(time.Second)))
		m := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("site.test."), Type: kind, Class: dnsmessage.ClassINET}}}
		testkit.Must(c.Write(testkit.Must(m.Pack())))
		reply := make([]byte, 1500)
		if n, err := c.Read(reply); err == nil && m.Unpack(reply[:n]) == nil && m.RCode == dnsmessage.RCodeNotImplemented {
			t.Errorf("%v got %v", kind, m.RCode)
		}
	}
}
