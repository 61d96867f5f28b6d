package nameserver

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

var (
	longestZone = strings.Repeat("z", fleet.MaxDNSZone-len(".example")) + ".example"
	keys        = dnsadvice.NewKeys([32]byte{2})
)

func exit(question []byte) []byte {
	return keys.Answer(question, []string{""}, func(fleet.Account, advice.Network) dnsadvice.Answer {
		return dnsadvice.Answer{Advice: make(advice.Advice, advice.MaxEntries)}
	})
}

func start(t *testing.T) *Server {
	var s *Server
	testkit.Eventually(t, "a port is free for both UDP and TCP", func() bool {
		s, _ = Listen(netip.MustParseAddrPort("127.0.0.1:0"), longestZone, exit)
		return s != nil
	})
	t.Cleanup(func() { s.Close() })
	return s
}

func newQuestion(k *dnsadvice.Keys) *dnsadvice.Question {
	signer := fleet.NewSigner([32]byte{1})
	pass := k.Pass(signer.SignDNSZone(fleet.DNSZone{Serial: 1, Name: longestZone}), fleet.Account{ID: 1})
	return testkit.Must(testkit.Must(dnsadvice.ParsePass(signer.Public(), pass)).Ask(1))
}

// exchange returns the reply, as a message and as it came.
func exchange(t *testing.T, s *Server, network string, query *dns.Msg) (*dns.Msg, []byte) {
	conn := &dns.Conn{Conn: testkit.Must(net.Dial(network, s.Addr().String())), UDPSize: dns.MaxMsgSize}
	defer conn.Close()
	testkit.Check(t, conn.SetDeadline(time.Now().Add(testkit.Patience)))
	testkit.Check(t, conn.WriteMsg(query))
	raw, reply := testkit.Must(conn.ReadMsgHeader(nil)), new(dns.Msg)
	testkit.Check(t, reply.Unpack(raw))
	return reply, raw
}

func queryFor(name string, kind uint16) *dns.Msg {
	return new(dns.Msg).SetQuestion(dns.Fqdn(name), kind).SetEdns0(dns.MinMsgSize, true)
}

func TestTheLongestAnswerFitsIn512BytesAndKeepsTheCaseOfItsName(t *testing.T) {
	s := start(t)
	for _, network := range []string{"udp", "tcp"} {
		q := newQuestion(keys)
		name := strings.NewReplacer("a", "A", "z", "Z").Replace(q.Name)
		reply, raw := exchange(t, s, network, queryFor(name, dns.TypeTXT))
		a, err := q.OpenReply(raw)
		if err != nil || len(a.Advice) != advice.MaxEntries || len(raw) > dns.MinMsgSize || !reply.Authoritative || reply.Question[0].Name != name+"." {
			t.Errorf("%s: %d bytes rate %d relays, %v:\n%v", network, len(raw), len(a.Advice), err, reply)
		}
	}
}

func TestAStrangerGetsNoMoreBytesThanItSent(t *testing.T) {
	s, name := start(t), newQuestion(keys).Name
	_, shorter, _ := strings.Cut(name, ".")
	for _, c := range []struct {
		name  string
		kind  uint16
		rcode int
	}{
		{longestZone, dns.TypeSOA, dns.RcodeSuccess},
		{longestZone, dns.TypeANY, dns.RcodeSuccess},
		{shorter, dns.TypeA, dns.RcodeSuccess}, // a denial would stop a resolver that asks label by label
		{shorter, dns.TypeTXT, dns.RcodeSuccess},
		{name, dns.TypeA, dns.RcodeSuccess},
		{newQuestion(dnsadvice.NewKeys([32]byte{9})).Name, dns.TypeTXT, dns.RcodeServerFailure},
		{"x" + longestZone, dns.TypeTXT, dns.RcodeRefused},
		{".", dns.TypeNS, dns.RcodeRefused},
	} {
		query := queryFor(c.name, c.kind)
		if reply, raw := exchange(t, s, "udp", query); reply.Rcode != c.rcode || len(raw) > query.Len() {
			t.Errorf("%d bytes for %d:\n%v", len(raw), query.Len(), reply)
		}
	}
}

func TestASourceThatAsksTooOftenIsSentToTCP(t *testing.T) {
	s, q := start(t), newQuestion(keys)
	for s.allows(s.Addr().Addr().Next()) { // a neighbour in its /24 uses the burst up
	}
	query, began := queryFor(q.Name, dns.TypeTXT), time.Now()
	answers := 0
	for range answerBurst {
		if reply, raw := exchange(t, s, "udp", query); !reply.Truncated {
			answers++
		} else if len(raw) > query.Len() {
			t.Fatalf("a truncated reply has %d bytes for %d", len(raw), query.Len())
		}
	}
	if took := time.Since(began); answers > int(took/answerGap)+2 {
		t.Errorf("%d answers in %v", answers, took)
	}
	if reply, _ := exchange(t, s, "tcp", query); len(reply.Answer) != 1 {
		t.Errorf("over TCP:\n%v", reply)
	}
}

func TestThePortsAreFreeOnceTheServerIsClosed(t *testing.T) {
	s := start(t)
	s.Close()
	testkit.Must(Listen(s.Addr(), longestZone, exit)).Close()
}

func TestAQueryThatWouldGrowInItsReplyGetsNone(t *testing.T) {
	header := "\x00\x07\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00"
	long := "\x3f" + strings.Repeat("x", 63)
	for name, raw := range map[string]string{
		"a name that points into the header": header + "\xc0\x01\x00\x10\x00\x01",
		"a name that points at a later one":  header + "\xc0\x12\x00\x10\x00\x01" + long + "\xc0\x01",
		"a question with no type":            header + long + "\x00",
	} {
		s := start(t)
		conn := testkit.Must(net.Dial("udp", s.Addr().String()))
		defer conn.Close()
		testkit.Must(conn.Write([]byte(raw)))
		testkit.Check(t, conn.SetDeadline(time.Now().Add(100*time.Millisecond)))
		if n, err := conn.Read(make([]byte, maxUDP)); err == nil && n > len(raw) {
			t.Errorf("%s: %d bytes for %d", name, n, len(raw))
		}
		if reply, _ := exchange(t, s, "udp", queryFor(longestZone, dns.TypeSOA)); reply.Rcode != dns.RcodeSuccess {
			t.Errorf("after %s:\n%v", name, reply)
		}
	}
}
