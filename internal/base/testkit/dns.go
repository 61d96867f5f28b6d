package testkit

import (
	"net"
	"net/netip"

	"golang.org/x/net/dns/dnsmessage"
)

// ServeDNS answers queries until conn is closed. An address from answer that is
// not of the question's type makes an empty reply.
func ServeDNS(conn net.PacketConn, answer func(dnsmessage.Question) netip.Addr) {
	for buf := make([]byte, 1500); ; {
		n, from, err := conn.ReadFrom(buf)
		if err != nil {
			return
		}
		var m dnsmessage.Message
		if m.Unpack(buf[:n]) != nil || len(m.Questions) != 1 {
			continue
		}
		q := m.Questions[0]
		m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
		header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
		if ip := answer(q); ip.Is4() && q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: ip.As4()}}}
		} else if ip.Is6() && q.Type == dnsmessage.TypeAAAA {
			m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AAAAResource{AAAA: ip.As16()}}}
		}
		_, _ = conn.WriteTo(Must(m.Pack()), from)
	}
}
