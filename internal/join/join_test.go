package join

import (
	"bytes"
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/flynn/noise"

	"larchway.example/larchway/internal/base/testkit"
)

func newStatic(t testing.TB) *StaticKey {
	pair, err := noise.DH25519.GenerateKeypair(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return &StaticKey{Private: [32]byte(pair.Private), Public: [32]byte(pair.Public)}
}

var sample = Hello{
	Intent: Takeover, Key: NewKey([32]byte{1: 1}), Token: []byte("account token"), Proof: []byte("proof"),
	Epoch: 3, Generation: 4, Primary: 5, Standby: 11, Ticket: Ticket{6, 7},
	Path: 8, Urgent: true, Lapsed: true, Present: true, FirstStream: 9, FinalsFrom: 10, Place: Place{12, 13, 14},
}

// shake runs one handshake and returns what the client learnt and both ends' keys.
func shake(t testing.TB, key *StaticKey, answer Welcome) (got Welcome, client, exit *Keys) {
	t.Helper()
	i := testkit.Must(Initiate(key.Public, 17, sample))
	r := testkit.Must(Receive(key, i.Packet()))
	want := sample
	if want.Key, want.Session = nil, sample.Key.Session(); !reflect.DeepEqual(r.Hello, want) {
		t.Fatalf("Hello = %+v, want %+v", r.Hello, want)
	}
	packet, exit, err := r.Answer(answer)
	if err != nil || len(packet) > MaxPacket {
		t.Fatalf("Answer: %d bytes, %v", len(packet), err)
	}
	forged := bytes.Clone(packet)
	forged[9]++
	if _, _, err := i.Finish(forged); err == nil {
		t.Fatal("a forged Welcome opened")
	}
	clear(forged[1:33]) // an ephemeral key on which the exchange itself fails
	if _, _, err := i.Finish(forged); err == nil {
		t.Fatal("a Welcome with a zero key opened")
	}
	got, client, err = i.Finish(packet)
	if err != nil {
		t.Fatalf("the true Welcome after a forged one: %v", err)
	}
	return got, client, exit
}

func TestDataFlowsBothWaysOnce(t *testing.T) {
	_, client, exit := shake(t, newStatic(t), Welcome{})
	for _, ends := range [][2]*Keys{{client, exit}, {exit, client}} {
		buf := make([]byte, MaxPacket)
		n := copy(buf[HeaderSize:], "in place")
		packet := ends[0].Seal(buf[:0], 41, buf[HeaderSize:][:n])
		if _, _, err := ends[0].Open(nil, packet); err == nil {
			t.Error("a reflected packet opened")
		}
		p, number, err := ends[1].Open(nil, packet)
		if string(p) != "in place" || number != 41 || err != nil {
			t.Errorf("Open = %q, %d, %v", p, number, err)
		}
		if _, _, err := ends[1].Open(nil, packet); err == nil {
			t.Error("a repeated packet opened")
		}
	}
}

func TestRefusalHasNoKeys(t *testing.T) {
	want := Welcome{Verdict: Elsewhere, Wait: time.Second, Card: []byte("card"), Reason: "full", HasCopy: true, PrimaryParted: true, Ways: []uint16{3, 400}}
	got, client, exit := shake(t, newStatic(t), want)
	if !reflect.DeepEqual(got, want) || client != nil || exit != nil {
		t.Errorf("got %+v with keys %v, %v", got, client, exit)
	}
}

func TestReplayedHelloGetsOtherKeys(t *testing.T) {
	key := newStatic(t)
	i := testkit.Must(Initiate(key.Public, 0, sample))
	first, _, _ := testkit.Must(Receive(key, i.Packet())).Answer(Welcome{})
	_, replayed, _ := testkit.Must(Receive(key, i.Packet())).Answer(Welcome{})
	_, client, _ := i.Finish(first)
	if _, _, err := replayed.Open(nil, client.Seal(nil, 0, []byte("x"))); err == nil {
		t.Error("recorded Data opened under a replayed Hello")
	}
}

func TestHelloNeedsTheRightKeyAndSlot(t *testing.T) {
	key := newStatic(t)
	packet := testkit.Must(Initiate(key.Public, 1, sample)).Packet()
	if _, err := Receive(newStatic(t), packet); err == nil {
		t.Error("another exit opened the Hello")
	}
	packet[0]++
	if _, err := Receive(key, packet); err == nil {
		t.Error("the Hello opened in another slot")
	}
}

func TestJoinsShareNoVisibleBytes(t *testing.T) {
	key := newStatic(t)
	a, b := testkit.Must(Initiate(key.Public, 0, sample)).Packet(), testkit.Must(Initiate(key.Public, 0, sample)).Packet()
	for i := 0; i+6 <= len(a); i++ {
		if bytes.Contains(b, a[i:i+6]) {
			t.Fatalf("both Hellos contain %x", a[i:i+6])
		}
	}
}

func TestFinalsArePaged(t *testing.T) {
	key := newStatic(t)
	var all, got []Final
	for i := range uint64(512) {
		all = append(all, Final{Stream: 1 + i<<20, Delivered: i << 40, Exact: i%2 == 0, End: i%3 == 0})
	}
	for more := true; more; {
		w, _, _ := shake(t, key, Welcome{Verdict: Expired, Finals: all[len(got):]})
		got, more = append(got, w.Finals...), w.More
	}
	if !slices.Equal(got, all) {
		t.Errorf("got %d finals, want the same %d", len(got), len(all))
	}
}

func TestOtherVersion(t *testing.T) {
	if _, err := parseWelcome([]byte{Version + 1}); !errors.Is(err, ErrVersion) {
		t.Errorf("err = %v", err)
	}
}

// Every Hello of version 1 is an inquiry to this one.
func TestAnInquiryLearnsTheVersionAndGetsNoKeys(t *testing.T) {
	key := newStatic(t)
	i := testkit.Must(Inquire(key.Public, 3))
	r := testkit.Must(Receive(key, i.Packet()))
	packet, exit, err := r.Answer(Welcome{Verdict: Accepted})
	if !r.Inquiry || exit != nil || err != nil {
		t.Fatalf("inquiry %v, keys %v, %v", r.Inquiry, exit, err)
	}
	if _, client, err := i.Finish(packet); client != nil || err != nil {
		t.Errorf("keys %v, %v", client, err)
	}
}

func TestAHelloNeedsTheSessionsPrivateKey(t *testing.T) {
	key, h := newStatic(t), sample
	h.Key = &StaticKey{Private: newStatic(t).Private, Public: sample.Key.Public}
	if r, err := Receive(key, testkit.Must(Initiate(key.Public, 0, h)).Packet()); err == nil {
		t.Errorf("it opened as session %x", r.Hello.Session)
	}
}

func TestANoticeIsForOneGeneration(t *testing.T) {
	id := SessionID{1}
	n := Notice{Session: id, Epoch: 2, Generation: 3}
	a, b := n.Seal(), n.Seal()
	if !isNotice(a, id, 2, 3) || isNotice(a, id, 2, 4) || isNotice(a, id, 1, 3) || isNotice(a, SessionID{2}, 2, 3) || isNotice(Unknown(0), id, 2, 3) {
		t.Error("a notice must pass for exactly its own session, epoch and generation")
	}
	if bytes.Contains(b, a[1:7]) || bytes.Contains(b, a[len(a)-6:]) {
		t.Error("two notices share bytes, which would link their carriers")
	}
}

func TestRelayPagesOfTwoListsDoNotMix(t *testing.T) {
	old, list := bytes.Repeat([]byte{1}, 2500), bytes.Repeat([]byte{2}, 2500)
	var a RelayAssembler
	a.Add(NoteRelays, testkit.Must(SplitRelays(1, old))[0])
	for i, page := range slices.Backward(testkit.Must(SplitRelays(2, list))) {
		got := a.Add(NoteRelays+i, page)
		if i > 0 && got != nil || i == 0 && !bytes.Equal(got, list) {
			t.Errorf("after page %d: %d bytes", i, len(got))
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(testkit.Must(sample.marshal()))
	f.Add(testkit.Must((&Welcome{Finals: []Final{{Stream: 1, Delivered: 300}}}).marshal(1000)))
	f.Add(Standby{Generation: 1, Card: []byte("card")}.Marshal())
	key := newStatic(f)
	f.Fuzz(func(t *testing.T, p []byte) {
		if h, err := parseHello(p); err == nil && !reflect.DeepEqual(testkit.Must(parseHello(testkit.Must(h.marshal()))), h) {
			t.Errorf("Hello %+v changed", h)
		}
		if n, err := ParseStandby(p); err == nil && !reflect.DeepEqual(testkit.Must(ParseStandby(n.Marshal())), n) {
			t.Errorf("Standby %+v changed", n)
		}
		if n, err := ParseDrain(p); err == nil && !bytes.Equal(n.Marshal(), p) {
			t.Errorf("Drain %+v changed", n)
		}
		if n, err := ParsePledge(p); err == nil && testkit.Must(ParsePledge(n.Marshal())) != n {
			t.Errorf("Pledge %+v changed", n)
		}
		_, _ = parseWelcome(p)
		_, _ = ParseNumber(p)
		_, _ = Receive(key, p)
		isNotice(p, SessionID{}, 1, 1)
		new(RelayAssembler).Add(NoteRelays, p)
	})
}

func BenchmarkExitHandshake(b *testing.B) {
	key := newStatic(b)
	packet := testkit.Must(Initiate(key.Public, 0, sample)).Packet()
	for b.Loop() {
		if _, _, err := testkit.Must(Receive(key, packet)).Answer(Welcome{}); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAHelloThatPromisesNoMandatesIsRefused(t *testing.T) {
	const flags, signs = 2, 32
	p := testkit.Must(sample.marshal())
	testkit.Must(parseHello(p))
	p[flags] &^= signs
	if _, err := parseHello(p); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
