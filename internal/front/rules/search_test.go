package rules

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAResolverAsksForNoSpellingThatMustNotGoDirect(t *testing.T) {
	s := &Set{Default: Direct}
	testkit.Check(t, s.Read(strings.NewReader("tunnel corp.test\nblock ads.test")))
	answer := dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		name, reply := query.Question[0].Name, new(dns.Msg).SetReply(query)
		if name != "site.test." {
			t.Errorf("%s was asked for", name)
		}
		reply.Answer = []dns.RR{testkit.Must(dns.NewRR(name + " A 192.0.2.1"))}
		_ = w.WriteMsg(reply)
	})
	udp, tcp := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0")), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer udp.Close()
	defer tcp.Close()
	go func() { _ = dns.ActivateAndServe(nil, udp, answer) }()
	go func() { _ = dns.ActivateAndServe(tcp, nil, answer) }()
	for _, server := range []net.Addr{udp.LocalAddr(), tcp.Addr()} {
		r := s.Resolver(func(context.Context, string, string) (net.Conn, error) {
			return net.Dial(server.Network(), server.String())
		})
		for name, want := range map[string]bool{"site.test.": true, "db.Corp.test.": false, "ads.test.": false} {
			if _, err := r.LookupNetIP(t.Context(), "ip4", name); (err == nil) != want {
				t.Errorf("%s by %s: %v", name, server.Network(), err)
			}
		}
	}
}
