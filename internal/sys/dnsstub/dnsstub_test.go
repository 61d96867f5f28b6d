package dnsstub

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
)

func TestTheSpellingsOfANameFollowResolvConf(t *testing.T) {
	path := filepath.Join(t.TempDir(), "resolv.conf")
	for _, c := range []struct{ text, name, want string }{
		{"", "wiki", "[wiki]"},
		{"search A.test. b.test # c.test", "wiki", "[wiki.a.test wiki.b.test wiki]"},
		{"search a.test\ndomain b.test\noptions edns0", "db.prod", "[db.prod db.prod.b.test]"},
		{"search a.test\noptions ndots:5 rotate", "db.prod", "[db.prod.a.test db.prod]"},
		{"search a.test", "wiki.", "[wiki]"},
		{"search .", "wiki", "[wiki]"},
	} {
		testkit.Check(t, os.WriteFile(path, []byte(c.text), 0o600))
		if got := fmt.Sprint(ReadFile(path).Spellings(c.name)); got != c.want {
			t.Errorf("%q: %s, want %s", c.text, got, c.want)
		}
	}
	testkit.Check(t, os.WriteFile(path, []byte("nameserver fe80::1%eth0\n;nameserver 192.0.2.1\noptions timeout:2"), 0o600))
	if s := ReadFile(path); fmt.Sprint(s.Servers) != "[[fe80::1%eth0]:53]" || s.Timeout != 2*time.Second {
		t.Errorf("%+v", s)
	}
}

// reply answers a query with 192.0.2.LAST, after change has had its way with the message.
func reply(query []byte, last byte, change func(*dnsmessage.Message)) []byte {
	var m dnsmessage.Message
	_ = m.Unpack(query)
	m.Response = true
	m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, TTL: 7}, Body: &dnsmessage.AResource{A: [4]byte{192, 0, 2, last}}}}
	change(&m)
	return testkit.Must(m.Pack())
}

func TestOnlyAWholeReplyToTheQuestionCounts(t *testing.T) {
	udp, tcp := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer udp.Close()
	defer tcp.Close()
	go func() {
		for _, changes := range [][]func(*dnsmessage.Message){{
			func(m *dnsmessage.Message) { m.ID++ },
			func(m *dnsmessage.Message) { m.Questions[0].Name = dnsmessage.MustNewName("other.test.") },
			func(m *dnsmessage.Message) { m.Truncated = true },
		}, {
			func(m *dnsmessage.Message) { m.RCode, m.Questions = dnsmessage.RCodeRefused, nil },
		}} {
			query := make([]byte, 512)
			n, from, _ := udp.ReadFrom(query)
			for _, change := range changes {
				_, _ = udp.WriteTo(reply(query[:n], 66, change), from)
			}
		}
	}()
	go func() {
		c := testkit.Must(tcp.Accept())
		defer c.Close()
		_, _ = c.Write(Frame(reply(testkit.Must(ReadFramed(c, 512))[2:], 1, func(*dnsmessage.Message) {})))
	}()
	ask := func(name string) (Answer, error) {
		return Ask(t.Context(), func(_ context.Context, network, address string) (net.Conn, error) {
			return net.Dial(network, map[string]string{"udp": address, "tcp": tcp.Addr().String()}[network])
		}, udp.LocalAddr().(*net.UDPAddr).AddrPort(), name, dnsmessage.TypeA, testkit.Patience)
	}
	if a, err := ask("odd-.test"); fmt.Sprint(a) != "{[192.0.2.1] 7s true}" || err != nil {
		t.Errorf("%v, %v", a, err)
	}
	if _, err := ask("site.test"); !errors.Is(err, Refusal(dnsmessage.RCodeRefused)) {
		t.Errorf("a refusal gave %v", err)
	}
	if a, err := ask("two..dots"); a.Addrs != nil || err != nil {
		t.Errorf("what is no name gave %v, %v", a, err)
	}
}
