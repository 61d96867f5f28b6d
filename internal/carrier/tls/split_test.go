package tls

import (
	"bytes"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

func ignore(carrier.Message) (m carrier.Message, ok bool) { return m, false }

// A recorder keeps the bundle of each record.
type recorder struct {
	framing
	bundles [][]byte
}

func (r *recorder) write(messages []byte, size int) error {
	for len(messages) > 0 {
		n := wholeMessages(messages, size)
		r.bundles, messages = append(r.bundles, bytes.Clone(messages[:n])), messages[n:]
	}
	return nil
}

// writeFull writes bundles of one to thirteen full messages, at most batch bytes at a time.
func writeFull(t *testing.T, peerJoins bool, batch int) (sent, bundles [][]byte) {
	var r recorder
	s := &stream{socket: new(socket), framing: &r}
	s.varies = true
	s.peerJoins.Store(peerJoins)
	for i := range 260 {
		var data []byte
		for range 1 + i%13 {
			sent = append(sent, bytes.Repeat([]byte{byte(len(sent)), byte(len(sent) >> 8)}, carrier.MaxPayload/2))
			data = appendMessage(data, carrier.Message{Type: carrier.Data, Payload: sent[len(sent)-1]}, 0)
		}
		for len(data) > 0 {
			_, rest, err := s.writeFirst(data, wholeMessages(data, batch), maxBundle)
			testkit.Check(t, err)
			data = rest
		}
	}
	return sent, r.bundles
}

func payloads(t *testing.T, bundles [][]byte, control func(carrier.Message) (carrier.Message, bool)) (got [][]byte) {
	for _, b := range bundles {
		msgs, err := parseBundle(nil, b, control)
		if testkit.Check(t, err); len(b) > maxBundle {
			t.Fatalf("a bundle has %d bytes", len(b))
		}
		for _, m := range msgs {
			got = append(got, m.Payload)
		}
	}
	return got
}

func TestSplitMessagesArriveWholeInRecordsOfManyLengths(t *testing.T) {
	for _, batch := range []int{0, 5000, maxBundle} {
		sent, bundles := writeFull(t, true, batch)
		if !slices.EqualFunc(payloads(t, bundles, new(stream).obey), sent, bytes.Equal) {
			t.Errorf("batches of %d: the messages differ", batch)
		}
		var tenths [10]int // of a full message, in what is left over
		for _, b := range bundles {
			const full = lengthSize + carrier.MaxMessage
			tenths[len(b)%full*10/full]++
		}
		if slices.Max(tenths[:]) > len(bundles)/4 {
			t.Errorf("batches of %d: the lengths gather: %v", batch, tenths)
		}
	}
}

func TestNothingIsSplitForAPeerThatCannotJoinIt(t *testing.T) {
	if sent, bundles := writeFull(t, false, 5000); !slices.EqualFunc(payloads(t, bundles, ignore), sent, bytes.Equal) {
		t.Error("the messages differ")
	}
}

func TestPartsThatComeOutOfOrderMakeNoFalseMessage(t *testing.T) {
	sent, bundles := writeFull(t, true, 5000)
	for i := 0; i+3 < len(bundles); i += 4 {
		j := i + 1 + i/4%3
		bundles[i], bundles[j] = bundles[j], bundles[i]
	}
	got := payloads(t, bundles, new(stream).obey)
	for _, p := range got {
		if !bytes.Equal(p, sent[int(p[0])|int(p[1])<<8]) {
			t.Fatal("parts of two messages were joined")
		}
	}
	if len(got) < len(sent)*3/4 {
		t.Errorf("%d messages of %d arrived", len(got), len(sent))
	}
}

// Under loss each full message has a segment to itself, and nothing can be added to it.
func TestFullMessagesGiveLossyCarriersNoCommonRecordSize(t *testing.T) {
	testkit.KnownIssue(t, `each takes a bundle of`, "rules of one or two features, such as the size of a full record under loss, still tell carriers from a browser's connections")
	var r recorder
	s := &stream{socket: new(socket), framing: &r}
	s.varies = true
	s.peerJoins.Store(true)
	for range 2 {
		data := appendMessage(nil, carrier.Message{Type: carrier.Data, Payload: padding[:]}, 0)
		_, _, err := s.writeFirst(data, len(data), safeSegment4-recordOverhead)
		testkit.Check(t, err)
	}
	for _, bundle := range r.bundles {
		if len(bundle) > 1209 {
			t.Errorf("a full message has grown from 1,209 to %d bytes", len(bundle))
		}
	}
	if len(r.bundles) < 2 {
		t.Fatalf("two messages made %d bundles", len(r.bundles))
	}
	if len(r.bundles) == 2 && len(r.bundles[0]) == len(r.bundles[1]) {
		t.Errorf("each takes a bundle of %d bytes", len(r.bundles[0]))
	}
}
