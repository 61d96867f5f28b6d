package names

import (
	"bytes"
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
)

// dotted puts a dot inside the label "dr-who", which package dnsmessage cannot.
func dotted(message []byte) []byte {
	return bytes.ReplaceAll(message, []byte("dr-who"), []byte("dr.who"))
}

func TestAQueryWithADotInALabelMeetsTheRules(t *testing.T) {
	r := ruled(t, rules.Direct, "tunnel secret.test\nblock ads.test")
	r.Services = netip.MustParseAddrPort("192.0.2.53:53")
	q := dotted(query(t, "dr-who._ipp._tcp.secret.test", dnsmessage.TypeSRV))
	if !IsDNS(q) || !IsSurelyDNS(q) || !BeginsLikeDNS(q) || r.Answer(q, router, false).PassTo != r.Services {
		t.Error("it is not taken for a look-up")
	}
	q = dotted(query(t, "dr-who.ads.test", dnsmessage.TypeSRV))
	if reply := r.Answer(q, router, false).Reply; questionOf(reply).head.RCode != dnsmessage.RCodeNameError || !bytes.Contains(reply, []byte("\x06dr.who\x03ads")) {
		t.Errorf("a blocked name got %q", reply)
	}
}

func TestARecordWithADotInALabelHidesNoAddress(t *testing.T) {
	r, site, odd := ruled(t, rules.Tunnel, "direct 192.0.2.0/24"), dnsmessage.MustNewName("site.test."), dnsmessage.MustNewName("dr-who.test.")
	address := &dnsmessage.AResource{A: [4]byte{192, 0, 2, 1}}
	record := func(name dnsmessage.Name, body dnsmessage.ResourceBody) []dnsmessage.Resource {
		return []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: name, Class: dnsmessage.ClassINET}, Body: body}}
	}
	for kind, m := range map[dnsmessage.Type]dnsmessage.Message{
		dnsmessage.TypeA:   {Answers: append(record(site, &dnsmessage.CNAMEResource{CNAME: odd}), record(odd, address)...)},
		dnsmessage.TypePTR: {Answers: record(site, &dnsmessage.PTRResource{PTR: odd}), Additionals: record(site, address)},
		dnsmessage.TypeMX:  {Answers: record(site, &dnsmessage.MXResource{MX: odd}), Additionals: record(odd, address)},
	} {
		m.Response, m.Questions = true, []dnsmessage.Question{{Name: site, Type: kind, Class: dnsmessage.ClassINET}}
		vetted := r.Vet(dotted(testkit.Must(m.Pack())))
		if bytes.Contains(vetted, address.A[:]) {
			t.Errorf("a reply for %v takes a tunnelled name direct", kind)
		}
		m.Additionals = nil
		if reply := dotted(testkit.Must(m.Pack())); kind != dnsmessage.TypeA && (!bytes.Equal(vetted, reply) || !bytes.Equal(r.Vet(reply), reply)) {
			t.Errorf("a reply for %v has lost its answer", kind)
		}
	}
}
