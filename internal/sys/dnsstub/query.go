// Package dnsstub has the parts of a stub resolver: the system's settings, its hosts
// file, and one question to one server. The standard library's resolver hides TTLs and
// the names that it tries, and refuses some that the DNS serves, such as one with a label
// that ends in a hyphen.
package dnsstub

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	// Port is that of DNS.
	Port = 53
	// maxUDP is the longest reply that is invited over UDP, which no path has to fragment.
	maxUDP = 1232
)

// A Dial opens a "udp" or "tcp" connection to a server.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// An Answer has no addresses if the name does not exist, or has none of that type.
type Answer struct {
	Addrs []netip.Addr
	TTL   time.Duration // the least of any record, aliases included
	// Exists says that the server has not denied the name, which may have other records.
	Exists bool
}

// A Refusal is the code of a reply that does not answer, such as a server failure.
type Refusal dnsmessage.RCode

func (r Refusal) Error() string {
	return "the resolver answered " + strings.TrimPrefix(dnsmessage.RCode(r).String(), "RCode")
}

// ErrNoAddress says that a name exists but has no address, as a domain that only takes mail does.
var ErrNoAddress = errors.New("the name has no address")

// NotFound returns the standard library's error for a name with no address. It wraps ErrNoAddress if the name exists.
func NotFound(name string, exists bool) error {
	err := &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
	if exists {
		err.UnwrapErr = ErrNoAddress
	}
	return err
}

// ErrTooLong is the error of ReadFramed for a message over its limit.
var ErrTooLong = errors.New("too long for a DNS message")

// Query returns a new query, with a random ID. It fails if the name cannot be one in the DNS.
func Query(name string, kind dnsmessage.Type) ([]byte, error) {
	rooted, err := dnsmessage.NewName(strings.TrimSuffix(name, ".") + ".")
	if err != nil {
		return nil, err
	}
	var edns dnsmessage.ResourceHeader
	_ = edns.SetEDNS0(maxUDP, dnsmessage.RCodeSuccess, false) // it cannot fail
	query, err := (&dnsmessage.Message{
		Header:      dnsmessage.Header{RecursionDesired: true},
		Questions:   []dnsmessage.Question{{Name: rooted, Type: kind, Class: dnsmessage.ClassINET}},
		Additionals: []dnsmessage.Resource{{Header: edns, Body: new(dnsmessage.OPTResource)}},
	}).Pack()
	if err == nil {
		_, _ = rand.Read(query[:2])
	}
	return query, err
}

// Ask asks a server once for a name's addresses, and again over TCP if the reply was cut short.
// Each of the two has the timeout, from when its connection is open.
func Ask(ctx context.Context, dial Dial, server netip.AddrPort, name string, kind dnsmessage.Type, timeout time.Duration) (Answer, error) {
	query, err := Query(name, kind)
	if err != nil {
		return Answer{}, nil //nolint:nilerr // no such name can exist
	}
	head, reply, err := exchange(ctx, dial, "udp", server, query, timeout)
	if err == nil && head.Truncated {
		head, reply, err = exchange(ctx, dial, "tcp", server, query, timeout)
	}
	switch {
	case ctx.Err() != nil:
		return Answer{}, ctx.Err()
	case err != nil:
		return Answer{}, err
	case isRefusal(head):
		return Answer{}, Refusal(head.RCode)
	}
	found, err := readAnswer(reply)
	found.Exists = head.RCode == dnsmessage.RCodeSuccess
	return found, err
}

func isRefusal(head dnsmessage.Header) bool {
	return head.RCode != dnsmessage.RCodeSuccess && head.RCode != dnsmessage.RCodeNameError
}

// exchange returns the reply's header, and a parser that is at its answers. It passes over replies to other queries.
func exchange(ctx context.Context, dial Dial, network string, server netip.AddrPort, query []byte, timeout time.Duration) (head dnsmessage.Header, reply *dnsmessage.Parser, err error) {
	conn, err := dial(ctx, network, server.String())
	if err != nil {
		return head, nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(timeout))

	reply = new(dnsmessage.Parser)
	sent, _ := reply.Start(query)
	asked, _ := reply.Question()
	if network == "tcp" {
		query = Frame(query)
	}
	if _, err := conn.Write(query); err != nil {
		return head, nil, err
	}
	for {
		message, err := readMessage(conn, network)
		if err != nil {
			return head, nil, err
		}
		if head, err = reply.Start(message); err != nil || !head.Response || head.ID != sent.ID {
			continue
		}
		// A refusal need not repeat the question.
		qs, _ := reply.AllQuestions()
		if isRefusal(head) || len(qs) == 1 && qs[0].Type == asked.Type && strings.EqualFold(qs[0].Name.String(), asked.Name.String()) {
			return head, reply, nil
		}
	}
}

func readMessage(conn net.Conn, network string) ([]byte, error) {
	if network == "tcp" {
		framed, err := ReadFramed(conn, math.MaxUint16)
		return framed[min(2, len(framed)):], err
	}
	message := make([]byte, maxUDP)
	n, err := conn.Read(message)
	return message[:n], err
}

func readAnswer(reply *dnsmessage.Parser) (Answer, error) {
	a := Answer{TTL: math.MaxInt64}
	for {
		head, err := reply.AnswerHeader()
		if errors.Is(err, dnsmessage.ErrSectionDone) {
			return a, nil
		} else if err != nil {
			return Answer{}, err
		}
		record, err := reply.UnknownResource()
		if err != nil {
			return Answer{}, err
		}
		if addr, ok := netip.AddrFromSlice(record.Data); ok && (head.Type == dnsmessage.TypeA || head.Type == dnsmessage.TypeAAAA) {
			a.Addrs = append(a.Addrs, addr.Unmap())
		}
		a.TTL = min(a.TTL, time.Duration(head.TTL)*time.Second)
	}
}

// Frame puts a message's length before it, as it goes over TCP.
func Frame(message []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...)
}

// ReadFramed reads what Frame made. It returns all that it read, the length included.
func ReadFramed(r io.Reader, limit int) ([]byte, error) {
	framed := make([]byte, 2)
	if _, err := io.ReadFull(r, framed); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(framed))
	if size > limit {
		return framed, ErrTooLong
	}
	framed = append(framed, make([]byte, size)...)
	_, err := io.ReadFull(r, framed[2:])
	return framed, err
}
