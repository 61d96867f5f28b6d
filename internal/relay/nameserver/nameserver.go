// Package nameserver answers for the zone in which clients ask for advice. It can read
// neither a question nor an answer, and serves no other record.
//
// Only an exit's answer is longer than its query. Each source gets few of those over UDP, and is then
// sent to TCP, so a forged source address turns the server against nobody.
package nameserver

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"

	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/base/share"
)

const (
	// ttl lets a resolver answer the copies of a query, and its repeats, by itself.
	ttl = 5
	// maxUDP is the longest message that the server takes or invites.
	maxUDP = 1232
	// A source is a /24, or a /48 in IPv6. It has a burst of answers over UDP, and then one in each gap.
	answerGap, answerBurst = 20 * time.Millisecond, 100
	sweepEvery             = time.Second

	maxWaiting     = 4096 // questions that wait for an exit
	maxConnections = 1024
)

// A Server answers on one address, over UDP and TCP.
type Server struct {
	zone    string
	ask     func(question []byte) (answer []byte)
	servers [2]*dns.Server
	waiting chan struct{}

	began   time.Time
	sources share.Rates[netip.Prefix]
	swept   atomic.Int64 // how many sweepEvery had passed at the last sweep
}

// Listen starts a server for a zone. ask returns an exit's answer or nil, within seconds.
func Listen(addr netip.AddrPort, zone string, ask func(question []byte) (answer []byte)) (*Server, error) {
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	tcp, err := net.Listen("tcp", udp.LocalAddr().String())
	if err != nil {
		udp.Close()
		return nil, err
	}
	s := &Server{zone: zone, ask: ask, waiting: make(chan struct{}, maxWaiting), began: time.Now()}
	s.servers = [2]*dns.Server{
		{PacketConn: udp, UDPSize: maxUDP, DecorateReader: func(r dns.Reader) dns.Reader { return plainQueries{r} }},
		{Listener: netutil.LimitListener(tcp, maxConnections)},
	}
	for _, server := range s.servers {
		started := make(chan struct{})
		server.Handler, server.NotifyStartedFunc = dns.HandlerFunc(s.serve), sync.OnceFunc(func() { close(started) })
		go func() {
			defer server.NotifyStartedFunc()
			_ = server.ActivateAndServe() // until Close
		}()
		<-started
	}
	return s, nil
}

// plainQueries drops each datagram that would grow if it were written out again, as one does whose
// name is compressed or whose question is cut short. A reply repeats the question, and no resolver sends such a one.
type plainQueries struct{ dns.Reader }

func (r plainQueries) ReadUDP(conn *net.UDPConn, timeout time.Duration) ([]byte, *dns.SessionUDP, error) {
	for {
		raw, session, err := r.Reader.ReadUDP(conn, timeout)
		var query dns.Msg
		if err != nil || query.Unpack(raw) == nil && query.Len() <= len(raw) {
			return raw, session, err
		}
	}
}

// Addr returns where the server listens.
func (s *Server) Addr() netip.AddrPort {
	return netip.MustParseAddrPort(s.servers[0].PacketConn.LocalAddr().String())
}

// Close returns once the ports are free. It does not wait for an exit.
func (s *Server) Close() error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for _, server := range s.servers {
		_ = server.ShutdownContext(ctx) // which only says that it has not waited
	}
	return nil
}

func (s *Server) serve(w dns.ResponseWriter, query *dns.Msg) {
	if len(query.Question) != 1 {
		return
	}
	reply := new(dns.Msg).SetReply(query)
	reply.Compress = true
	edns := query.IsEdns0()
	if edns != nil {
		reply.SetEdns0(maxUDP, false)
	}
	switch q := query.Question[0]; {
	case edns != nil && edns.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	case query.Opcode != dns.OpcodeQuery || q.Qclass != dns.ClassINET || !dns.IsSubDomain(s.zone+".", q.Name):
		reply.Rcode = dns.RcodeRefused
	default:
		s.answer(reply, q, w.RemoteAddr())
	}
	_ = w.WriteMsg(reply) // a resolver asks again
}

// answer says that every name in the zone exists. A resolver that asks for one label at a time would stop at a denial.
func (s *Server) answer(reply *dns.Msg, q dns.Question, from net.Addr) {
	reply.Authoritative = true
	question, ok := dnsadvice.QuestionIn(q.Name, s.zone)
	if !ok || q.Qtype != dns.TypeTXT {
		return
	}
	if source, isUDP := from.(*net.UDPAddr); isUDP && !s.allows(source.AddrPort().Addr().Unmap()) {
		reply.Truncated = true
		return
	}
	select {
	case s.waiting <- struct{}{}:
		defer func() { <-s.waiting }()
	default:
		reply.Rcode = dns.RcodeServerFailure
		return
	}
	answer := s.ask(question)
	if len(answer) != dnsadvice.AnswerSize {
		reply.Rcode = dns.RcodeServerFailure // so that the resolver tries again, or tries another server
		return
	}
	header := dns.RR_Header{Name: q.Name, Rrtype: dns.TypeTXT, Class: dns.ClassINET, Ttl: ttl}
	reply.Answer = []dns.RR{&dns.TXT{Hdr: header, Txt: []string{dnsadvice.TextOf(answer)}}}
}

// allows counts by source and never by account, or replays could show which questions share an allowance.
func (s *Server) allows(source netip.Addr) bool {
	now := time.Since(s.began)
	if sweep := int64(now / sweepEvery); s.swept.Swap(sweep) != sweep {
		s.sources.Sweep(now)
	}
	bits := 48
	if source.Is4() {
		bits = 24
	}
	return s.sources.Allow(now, netip.PrefixFrom(source.WithZone(""), bits).Masked(), answerGap, answerBurst)
}
