package e2e

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// serveUDP answers each datagram that reaches an address of a host, unless reply returns nil.
func (o outing) serveUDP(h *testbed.Host, at netip.AddrPort, reply func([]byte) []byte) netip.AddrPort {
	conn := must(h.ListenPacket("udp", at.String()))
	o.Cleanup(func() { conn.Close() })
	go func() {
		buf := make([]byte, 1<<16)
		for n, from, err := conn.ReadFrom(buf); err == nil; n, from, err = conn.ReadFrom(buf) {
			if answer := reply(buf[:n]); answer != nil {
				_, _ = conn.WriteTo(answer, from)
			}
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func (o outing) echoUDP(at netip.Addr) netip.AddrPort {
	return o.serveUDP(o.bed.OriginHost, netip.AddrPortFrom(at, 0), func(b []byte) []byte { return b })
}

// associate asks for a UDP association with the zero address, as most programs do.
func (o outing) associate() (control, datagrams net.Conn) {
	control = must(o.client.Host.Dial(o.Context(), "tcp", o.client.Addr.String()))
	must(control.Write([]byte{5, 1, 0, 5, 3, 0, 1, 0, 0, 0, 0, 0, 0}))
	var reply [12]byte
	must(io.ReadFull(control, reply[:]))
	bound := netip.AddrPortFrom(netip.AddrFrom4([4]byte(reply[6:])), binary.BigEndian.Uint16(reply[10:]))
	if reply[3] != 0 || bound.Addr().IsUnspecified() {
		o.Fatalf("the proxy answered %v", reply)
	}
	datagrams = must(o.client.Host.Dial(o.Context(), "udp", bound.String()))
	o.Cleanup(func() { control.Close(); datagrams.Close() })
	return control, datagrams
}

// ask sends a datagram until there is an answer, for which it waits so many times.
func ask(conn net.Conn, datagram []byte, tries int) (answer []byte, err error) {
	buf := make([]byte, 1<<16)
	for range tries {
		var n int
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, _ = conn.Write(datagram)
		if n, err = conn.Read(buf); err == nil || errors.Is(err, syscall.ECONNREFUSED) {
			return buf[:n], err
		}
	}
	return nil, err
}

func TestOneAssociationCarriesEverySizeToEveryDestination(t *testing.T) {
	o := setOut(t, "open,mtu=1280", false)
	o.check(o.user.Fetch(t.Context()))
	origin := o.bed.OriginHost
	var headers [][]byte
	for _, to := range []netip.AddrPort{o.echoUDP(origin.Addr), o.echoUDP(origin.Addr), o.echoUDP(origin.Addr6())} {
		header := []byte{0, 0, 0, 1}
		if to.Addr().Is6() {
			header[3] = 4
		}
		headers = append(headers, binary.BigEndian.AppendUint16(append(header, to.Addr().AsSlice()...), to.Port()))
	}
	control, conn := o.associate()
	sent := map[string]bool{}
	for size := 1; size <= 4000; size++ {
		datagram := slices.Concat(headers[size%3], bytes.Repeat([]byte{byte(size), byte(size >> 8), 7}, size)[:size])
		sent[string(datagram)] = true
		// An answer may be to the repeat of an earlier question, if that was slow.
		for answer := []byte(nil); !bytes.Equal(answer, datagram); {
			var err error
			if answer, err = ask(conn, datagram, 20); err != nil || !sent[string(answer)] {
				t.Fatalf("%d bytes came back as %d, headers included: %v", len(datagram), len(answer), err)
			}
		}
	}

	control.Close()
	for end := time.Now().Add(20 * time.Second); ; {
		if _, err := ask(conn, append(headers[0], 1), 1); errors.Is(err, syscall.ECONNREFUSED) {
			break
		} else if time.Now().After(end) {
			t.Fatal("the association's port outlived its control connection")
		}
	}
}

func TestNoNameLeadsIntoTheExit(t *testing.T) {
	t.Parallel()
	const canaryPort, private = 9000, "10.1.2.3"
	resolver := netip.MustParseAddrPort("198.18.3.1:53")
	bed, client := bedtest.Start(t, "open", testbed.Config{ExitFlags: []string{"--resolver", resolver.String()}})
	o := outing{t, bed, client, client.User()}
	exit := o.exitOf(report.SessionStarted).Host
	o.check(exit.Namespace().IP("address add %s/32 dev lo", private))

	// The canary listens on every address of the exit's namespace, and a decoy on the origin's.
	var touched, served atomic.Int64
	for h, count := range map[*testbed.Host]*atomic.Int64{exit: &touched, bed.OriginHost: &served} {
		o.serveUDP(h, netip.AddrPortFrom(netip.IPv6Unspecified(), canaryPort), func([]byte) []byte { count.Add(1); return nil })
		l := must(h.Listen("tcp", fmt.Sprint(":", canaryPort)))
		defer l.Close()
		go func() {
			for c, err := l.Accept(); err == nil; c, err = l.Accept() {
				count.Add(1)
				c.Close()
			}
		}()
	}
	inside := []string{"127.0.0.1", "0.0.0.0", "::1", "::ffff:127.0.0.1", private, "::ffff:" + private, exit.Addr.String(), exit.Addr6().String()}
	var answer atomic.Value
	o.serveUDP(bed.OriginHost, resolver, func(query []byte) []byte { return resolve(query, answer.Load().(netip.Addr)) })
	visit := func(host string) {
		addr := net.JoinHostPort(host, fmt.Sprint(canaryPort))
		flow := must(o.user.Dial(t.Context(), "udp", addr))
		t.Cleanup(func() { flow.Close() })
		must(flow.Write([]byte("hello")))
		if stream, err := o.user.Dial(t.Context(), "tcp", addr); err == nil {
			_, _ = io.Copy(io.Discard, stream) // until the exit has connected or refused
			stream.Close()
		}
	}
	for i, ip := range inside {
		// The name first leads somewhere that is allowed, and then changes its answer.
		name := fmt.Sprintf("turncoat%d.test", i)
		answer.Store(bed.OriginHost.Addr)
		visit(name)
		answer.Store(netip.MustParseAddr(ip))
		visit(name)
		visit("always-" + name)
		visit(ip)
	}
	time.Sleep(time.Second)
	if touched.Load() > 0 || served.Load() < int64(len(inside)) {
		t.Errorf("the canary was touched %d times, and the decoy %d", touched.Load(), served.Load())
	}
}

// resolve answers a DNS query with ip, if that is of the type asked for.
func resolve(query []byte, ip netip.Addr) []byte {
	var m dnsmessage.Message
	if m.Unpack(query) != nil || len(m.Questions) != 1 {
		return nil
	}
	q := m.Questions[0]
	bodies := map[dnsmessage.Type]dnsmessage.ResourceBody{dnsmessage.TypeAAAA: &dnsmessage.AAAAResource{AAAA: ip.As16()}}
	if ip.Is4() {
		bodies = map[dnsmessage.Type]dnsmessage.ResourceBody{dnsmessage.TypeA: &dnsmessage.AResource{A: ip.As4()}}
	}
	if body := bodies[q.Type]; body != nil {
		m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: body}}
	}
	m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
	return must(m.Pack())
}
