package endpoint

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/carrier/quic"
	"larchway.example/larchway/internal/carrier/tls"
	"larchway.example/larchway/internal/sys/udpio"
	"larchway.example/larchway/internal/upgrade"
)

// When a relay is upgraded, its quic carriers and those of ordinary requests move to the new process.
// A WebSocket cannot, since its state is in the TLS library or in a TCP of our own, and nor can
// a handshake. Those stay in the old process, which passes their messages through
// the new one. This file is the old one's side, and head.go the new one's.

// The frames between the two.
const (
	kindMessages   = upgrade.FirstKind + iota // either way
	kindAccepted                              // to the head: an arrival
	kindEnded                                 // to the head: a carrier's ID
	kindCarriers                              // to the head: quic carriers that are now its own
	kindCallers                               // to the head: whose datagrams are to be passed on
	kindDatagram                              // from the head: one of those
	kindDisconnect                            // from the head: a carrier's ID
	kindLogins                                // either way: nonces that have been used
	kindResumables                            // to the head: carriers of ordinary requests that are now its own
	// NextKind is the first that this package leaves to the relay.
	NextKind = upgrade.FirstKind + 32
)

// yieldEvery is how soon a carrier that a late handshake has made moves too.
const yieldEvery = 250 * time.Millisecond

type arrival struct {
	ID   carrier.ID     `json:"id"`
	Addr netip.AddrPort `json:"addr"`
}

// A junction is the handler of this process's own carriers. It passes their
// messages to the relay or, in an older process, to the head.
type junction struct {
	server atomic.Pointer[Server] // set before there is a head
	relay  carrier.ServerHandler
	head   atomic.Pointer[upgrade.Link]

	mu   sync.Mutex // orders what the head is told of carriers
	open map[carrier.ID]bool
}

func (j *junction) Accepted(id carrier.ID) {
	j.relay.Accepted(id)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.open[id] = true
	j.announceLocked(id)
}

func (j *junction) announceLocked(id carrier.ID) {
	if head := j.head.Load(); head != nil {
		addr, _ := j.server.Load().RemoteAddr(id)
		head.SendJSON(kindAccepted, arrival{id, addr})
	}
}

func (j *junction) Ended(id carrier.ID) {
	j.relay.Ended(id)
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.open, id)
	if head := j.head.Load(); head != nil {
		head.SendJSON(kindEnded, id)
	}
}

func (j *junction) Received(batch []carrier.Envelope) {
	head := j.head.Load()
	if head == nil {
		j.relay.Received(batch)
		return
	}
	var frame []byte
	for _, e := range batch {
		frame = appendEnvelope(frame, e)
	}
	head.OfferPackets(kindMessages, frame)
}

// Follow leaves to a new head all that can move, and sends the rest through it.
// It returns what takes the head's frames.
func (s *Server) Follow(head *upgrade.Link) upgrade.Handler {
	j := s.junction
	j.server.Store(s)
	j.mu.Lock()
	first := j.head.Swap(head) == nil
	j.mu.Unlock()
	if first {
		s.yielded = time.Now()
		s.door.Seen.Store(false)
		head.Send(kindLogins, s.door.Seen.All())
		s.web.EndKeepAlives() // so that a proxy sends its next requests to the head
		go s.finishHandshakes()
	}
	s.yieldCarriers()
	if s.quic != nil && time.Since(s.yielded) < quic.HandshakeTime {
		head.SendJSON(kindCallers, s.quic.Callers())
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for id := range j.open {
		j.announceLocked(id)
	}
	return s.fromHead
}

// finishHandshakes then closes the site, which would go on renewing its certificate.
func (s *Server) finishHandshakes() {
	for time.Since(s.yielded) < quic.HandshakeTime+yieldEvery {
		time.Sleep(yieldEvery)
		s.yieldCarriers()
	}
	s.closeWeb()
}

func (s *Server) yieldCarriers() {
	s.yielding.Lock() // so that a new head has them all before it reads
	defer s.yielding.Unlock()
	s.tls.Yield(func(carriers []tls.Resumable) { s.junction.head.Load().SendJSON(kindResumables, carriers) })
	if s.quic != nil {
		s.quic.Yield(func(carriers []quic.Carrier) { s.junction.head.Load().SendJSON(kindCarriers, carriers) })
	}
}

// spreadLogin tells the relay's other processes, since an older one answers requests for a while yet.
func (s *Server) spreadLogin(n login.Nonce) {
	if head := s.junction.head.Load(); head != nil {
		head.Send(kindLogins, n[:])
	}
	for _, h := range s.guests.listHosts() {
		h.link.Offer(kindLogins, n[:])
	}
}

// Holds reports whether this process has any carrier of its own.
func (s *Server) Holds() bool {
	j := s.junction
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.open) > 0
}

func (s *Server) fromHead(kind upgrade.Kind, body []byte) error {
	switch kind {
	case kindMessages:
		batch, err := parseEnvelopes(body)
		s.Send(batch)
		return err
	case kindLogins:
		s.door.Seen.Add(body)
	case kindDisconnect:
		return upgrade.Decode(body, s.Disconnect)
	case kindDatagram:
		packet, err := parseDatagram(body)
		if err == nil && s.quic != nil {
			s.quic.Deliver(packet)
		}
		return err
	}
	return nil
}

// An envelope is carrier (4) | type (1) | exit (2) | care (4 bits) | length (12 bits) | payload.
const envelopeHeader, careShift = 9, 12

var errMalformed = errors.New("malformed frame")

func appendEnvelope(dst []byte, e carrier.Envelope) []byte {
	dst = append(binary.BigEndian.AppendUint32(dst, uint32(e.Carrier)), byte(e.Type))
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, e.Exit), uint16(e.Care)<<careShift|uint16(len(e.Payload)))
	return append(dst, e.Payload...)
}

// parseEnvelopes returns payloads that point into b.
func parseEnvelopes(b []byte) (batch []carrier.Envelope, err error) {
	for len(b) >= envelopeHeader {
		word := binary.BigEndian.Uint16(b[7:])
		end := envelopeHeader + int(word%(1<<careShift))
		if end > len(b) {
			break
		}
		batch = append(batch, carrier.Envelope{
			Carrier: carrier.ID(binary.BigEndian.Uint32(b)),
			Message: carrier.Message{Type: carrier.Type(b[4]), Care: steer.Care(word >> careShift), Exit: binary.BigEndian.Uint16(b[5:]), Payload: b[envelopeHeader:end:end]},
		})
		b = b[end:]
	}
	if len(b) > 0 {
		return nil, errMalformed
	}
	return batch, nil
}

// A datagram is the length of its source (1) | source | payload.
func appendDatagram(dst []byte, p udpio.Packet) []byte {
	from, _ := p.From.MarshalBinary() // it cannot fail
	return append(append(append(dst, byte(len(from))), from...), p.Data...)
}

func parseDatagram(b []byte) (p udpio.Packet, err error) {
	if len(b) == 0 || int(b[0]) >= len(b) {
		return p, errMalformed
	}
	end := 1 + int(b[0])
	p.Data = b[end:]
	return p, p.From.UnmarshalBinary(b[1:end])
}
