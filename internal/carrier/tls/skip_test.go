package tls

import (
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/usertcp"
)

// A skipUser takes the Data messages that begin with a one for expendable.
type skipUser struct{ states []carrier.Skipping }

func (*skipUser) Expendable(payload []byte) bool           { return payload[0] == 1 }
func (u *skipUser) SkippingChanged(state carrier.Skipping) { u.states = append(u.states, state) }
func (*skipUser) Blocked(bool)                             {}

type addressed struct{ net.Conn }

func (addressed) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestOnlyWhatTheSessionDoesNotRepairIsResentAfterAHole(t *testing.T) {
	var user skipUser
	s := stream{writing: true, pools: clientPools, socket: &socket{Conn: addressed{}}}
	s.siblings = new(carrier.Siblings)
	s.user.Store(new(carrier.SkipHandler(&user)))
	s.toldOfSkipping([]byte{byte(usertcp.SkipOn)})
	for i, m := range []carrier.Message{
		{Type: carrier.Ping}, {Type: carrier.Ping}, {Type: carrier.Data, Payload: []byte{1}}, {Type: carrier.Data, Payload: []byte{2}}, {Type: carrier.Ping},
	} {
		m.Exit = uint16(i)
		s.keep(appendMessage(nil, m, 3), int64(100*i), int64(100*i+100))
	}
	for range 2 {
		s.toldOfHoles(appendHoles(nil, []usertcp.Hole{{Start: 150, End: 160}, {Start: 200, End: 400}}))
	}
	msgs, err := parseBundle(nil, s.queue[0].data, ignore)
	if err != nil || len(msgs) != 2 || msgs[0].Exit != 1 || msgs[1].Exit != 3 {
		t.Errorf("%v were resent: %v", msgs, err)
	}
	local := addrPort(s.socket.LocalAddr()).Addr()
	if !s.siblings.AnyProven(local) {
		t.Error("its siblings would have to test the path")
	}
	s.toldOfSkipping([]byte{byte(usertcp.SkipRefused)})
	if want := []carrier.Skipping{carrier.SkipOn, carrier.SkipProven, carrier.SkipRefused}; !slices.Equal(user.states, want) || s.siblings.AnyProven(local) {
		t.Errorf("the states were %v", user.states)
	}
}

func TestAClientThatWasNotAllowedToAskIgnoresNewsOfSkipping(t *testing.T) {
	s := stream{pools: clientPools}
	s.obey(carrier.Message{Exit: skipState, Payload: []byte{byte(usertcp.SkipOn)}})
	s.obey(carrier.Message{Exit: skippedHoles, Payload: []byte{0, 0xff, 0xff}})
	if s.skipping() != carrier.SkipOff {
		t.Errorf("its state is %d", s.skipping())
	}
}

func TestARelayThatMayNotSkipIgnoresRequests(t *testing.T) {
	for _, allowed := range []bool{false, true} {
		s := stream{pools: newPools(nil)}
		s.maySkip = allowed
		if s.obey(carrier.Message{Exit: skipAtOnce}); s.skips.Load() != allowed {
			t.Errorf("allowed: %t, and it skips: %t", allowed, s.skips.Load())
		}
	}
}

func TestRecordsBesideLastingHolesOpenInBoundedMemory(t *testing.T) {
	const records, segment = 8000, 1000
	random := rand.New(rand.NewPCG(1, 0))
	stream, ends := sealed(random, records)
	o, lost := recordOpener{reach: 2 * relayWindow, lastingHoles: true}, map[int]bool{}
	var opened, whole []int
	for at := 0; at < len(stream); at += segment {
		lost[at/segment] = at > 0 && random.IntN(10) < 3
		if lost[at/segment] {
			continue
		}
		err := o.add(int64(at), stream[at:min(at+segment, len(stream))], func(bundle []byte) error {
			msgs, err := parseBundle(nil, bundle, ignore)
			opened = append(opened, int(msgs[0].Exit))
			return err
		})
		if err != nil || len(o.fragments) > maxFragments {
			t.Fatalf("at %d there are %d fragments: %v", at, len(o.fragments), err)
		}
	}
	start := 0
	for i, end := range ends {
		if !lost[start/segment] && !lost[(start+end)/2/segment] && !lost[(end-1)/segment] {
			whole = append(whole, i)
		}
		start = end
	}
	if !slices.Equal(opened, whole) {
		t.Errorf("%d records were opened, of %d that were whole", len(opened), len(whole))
	}
}

// A toldFraming keeps what is written.
type toldFraming struct {
	framing
	told []uint16
}

func (f *toldFraming) write(messages []byte, _ int) error {
	m, _ := carrier.ParseMessage(messages[lengthSize:])
	f.told = append(f.told, m.Exit)
	return nil
}

func TestAClientThatIsBarredTakesItsRequestBackOnce(t *testing.T) {
	var f toldFraming
	s := stream{pools: clientPools, socket: &socket{Conn: addressed{}, raw: struct{ syscall.RawConn }{}}, framing: &f}
	s.siblings = new(carrier.Siblings)
	s.user.Store(new(carrier.SkipHandler(new(skipUser))))
	s.askToSkip()
	s.barred.Store(true)
	s.askToSkip()
	s.toldOfSkipping([]byte{byte(usertcp.SkipOff)})
	if s.askToSkip(); !slices.Equal(f.told, []uint16{skipAfterTest, stopSkipping}) {
		t.Errorf("it told the relay %v", f.told)
	}
}
