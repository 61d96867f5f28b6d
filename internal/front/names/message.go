package names

import (
	"errors"
	"net/netip"
	"slices"
	"sort"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

const standInTTL = 10 // seconds; short, since a stand-in is useless once we stop

// IsDNS tells a message with a question from whatever else people send to port 53.
func IsDNS(p []byte) bool {
	var parser dnsmessage.Parser
	_, _ = parser.Start(undotted(p)) // the question then fails too
	first, err := parser.Question()
	return err == nil && slices.Contains(classes, first.Class) && parser.SkipAllQuestions() == nil
}

var classes = []dnsmessage.Class{dnsmessage.ClassINET, dnsmessage.ClassCHAOS, dnsmessage.ClassHESIOD, dnsmessage.ClassANY}

// IsSurelyDNS is IsDNS for a socket that speaks another protocol too, some of whose packets would pass that by chance.
func IsSurelyDNS(p []byte) bool {
	return IsDNS(p) && new(dnsmessage.Message).Unpack(undotted(p)) == nil
}

// BeginsLikeDNS reports whether a resolver that ignores a header's counts would find a question.
func BeginsLikeDNS(p []byte) bool {
	var parser dnsmessage.Parser
	_, err := parser.Start(undotted(p))
	if err == nil {
		_, err = parser.Question()
	}
	return err == nil
}

const headerLen, maxLabel = 12, 63

// undotted returns a copy of a message with a space for each dot inside a label of its first name. The DNS allows
// such dots, and package dnsmessage does not. With no such dot, it returns the message itself.
func undotted(message []byte) []byte {
	dots := dotsIn(message)
	if dots != nil {
		message = slices.Clone(message)
	}
	return setAll(message, dots, ' ')
}

func dotsIn(message []byte) (places []int) {
	for at := headerLen; at < len(message) && message[at] > 0 && message[at] <= maxLabel; {
		end := min(at+1+int(message[at]), len(message))
		for at++; at < end; at++ {
			if message[at] == '.' {
				places = append(places, at)
			}
		}
	}
	return places
}

func setAll(message []byte, places []int, to byte) []byte {
	for _, at := range places {
		message[at] = to
	}
	return message
}

// A question is the start of a message, and the means to read the rest.
type question struct {
	dnsmessage.Parser
	head  dnsmessage.Header
	asked []dnsmessage.Question // one, or none if the message has not exactly one
	name  string                // in lower case, with no final dot
	dots  []int                 // see undotted
}

func questionOf(message []byte) (q question) {
	q.head, _ = q.Start(undotted(message)) // the questions then fail too
	if asked, err := q.AllQuestions(); err == nil && len(asked) == 1 {
		q.asked, q.name = asked, strings.ToLower(strings.TrimSuffix(asked[0].Name.String(), "."))
		q.dots = dotsIn(message)
	}
	return q
}

// forAddresses reports whether the answer could tell an application where to connect.
func (q *question) forAddresses() bool {
	return q.asked != nil && slices.Contains([]dnsmessage.Type{dnsmessage.TypeA, dnsmessage.TypeAAAA, dnsmessage.TypeALL, dnsmessage.TypeHTTPS, dnsmessage.TypeSVCB}, q.asked[0].Type)
}

func (q *question) forServices() bool {
	const naptr = 35
	return slices.Contains([]dnsmessage.Type{dnsmessage.TypeSRV, naptr, dnsmessage.TypeTXT, dnsmessage.TypeMX}, q.asked[0].Type)
}

func (q *question) forIPv4() bool {
	return q.asked[0].Type == dnsmessage.TypeA || q.asked[0].Type == dnsmessage.TypeALL
}

func (q *question) reply(code dnsmessage.RCode, answers ...dnsmessage.ResourceBody) []byte {
	reply := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: q.head.ID, Response: true, OpCode: q.head.OpCode, RecursionDesired: q.head.RecursionDesired, RecursionAvailable: true, Truncated: q.head.Truncated, RCode: code},
		Questions: q.asked,
	}
	for _, body := range answers {
		reply.Answers = append(reply.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.asked[0].Name, Class: dnsmessage.ClassINET, TTL: standInTTL}, Body: body})
	}
	packed, err := reply.Pack()
	if err != nil {
		return nil
	}
	return setAll(packed, q.dots, '.')
}

// readSection passes over a record that cannot be read, such as one with a dot in a label, and says if there was one.
func (q *question) readSection(read func() (dnsmessage.Resource, error), skip func() error) (records []dnsmessage.Resource, skipped bool) {
	for {
		before := q.Parser
		if record, err := read(); err == nil {
			records = append(records, record)
			continue
		}
		q.Parser = before
		if skip() != nil {
			return records, skipped
		}
		skipped = true
	}
}

// withoutAdditionals cuts off a message's last section. The parser does not tell where that begins, so the place is searched for.
func withoutAdditionals(message []byte) []byte {
	end := sort.Search(len(message), func(n int) bool {
		var p dnsmessage.Parser
		_, err := p.Start(message[:n])
		return errors.Join(err, p.SkipAllQuestions(), p.SkipAllAnswers(), p.SkipAllAuthorities()) == nil
	})
	return slices.Concat(message[:headerLen-2], []byte{0, 0}, message[headerLen:end])
}

func addressesIn(record dnsmessage.ResourceBody) (addrs []netip.Addr) {
	switch r := record.(type) {
	case *dnsmessage.AResource:
		return []netip.Addr{netip.AddrFrom4(r.A)}
	case *dnsmessage.AAAAResource:
		return []netip.Addr{netip.AddrFrom16(r.AAAA)}
	case *dnsmessage.HTTPSResource:
		return addressesIn(&r.SVCBResource)
	case *dnsmessage.SVCBResource:
		for key, size := range map[dnsmessage.SVCParamKey]int{dnsmessage.SVCParamIPv4Hint: 4, dnsmessage.SVCParamIPv6Hint: 16} {
			hints, _ := r.GetParam(key)
			for hint := range slices.Chunk(hints, size) {
				if addr, ok := netip.AddrFromSlice(hint); ok {
					addrs = append(addrs, addr)
				}
			}
		}
	}
	return addrs
}
