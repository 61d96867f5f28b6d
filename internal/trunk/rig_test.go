package trunk

import (
	"bytes"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/lease"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	exitID  = 1
	relayID = 7
)

var network = fleet.NewSigner([32]byte{1})

func identity(signer fleet.Signer, role fleet.Role, id uint16) *fleet.Identity {
	return testkit.Must(testkit.Must(signer.Issue(role, id, [32]byte{byte(id), byte(id >> 8)})).Identity(role))
}

// A testExit records what its listener delivers.
type testExit struct {
	*Listener
	packets chan Packet
	closed  chan Route
	retired atomic.Bool // every relay is
}

func startExit(t testing.TB, id uint16) *testExit {
	e := &testExit{packets: make(chan Packet, 4096), closed: make(chan Route, 16)}
	e.Listener = testkit.Must(Listen(ListenConfig{
		Addr:     "127.0.0.1:0",
		Identity: identity(network, fleet.RoleExit, id),
		Retired:  func(uint16) bool { return e.retired.Load() },
		Readers:  2,
	}, e))
	t.Cleanup(func() { e.Close() })
	return e
}

func (e *testExit) Received(batch []Packet) {
	for _, p := range batch {
		e.packets <- Packet{p.Route, bytes.Clone(p.Data), p.Label}
	}
}

func (e *testExit) Closed(r Route) { e.closed <- r }

func exitAt(id uint16, addr netip.AddrPort) Exit {
	return Exit{id, addr, [32]byte(identity(network, fleet.RoleExit, id).NoiseKey.PublicKey().Bytes())}
}

// A testRelay records what its dialer delivers.
type testRelay struct {
	*Dialer
	messages chan carrier.Envelope
}

func startRelay(t testing.TB, self *fleet.Identity, exits ...Exit) *testRelay {
	r := &testRelay{messages: make(chan carrier.Envelope, 4096)}
	r.Dialer = testkit.Must(NewDialer(DialConfig{
		Identity: self,
		Source:   netip.MustParseAddr("127.0.0.1"),
		Received: func(batch []carrier.Envelope) {
			for _, e := range batch {
				e.Payload = bytes.Clone(e.Payload)
				r.messages <- e
			}
		},
	}))
	t.Cleanup(func() { r.Close() })
	if err := r.SetExits(exits); err != nil {
		t.Fatal(err)
	}
	return r
}

// answered reports whether the relay has a trunk to the exit, and awaits nothing on it.
func (r *testRelay) answered() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	w := (*r.links.Load())[exitID].watch
	return w.keyed && w.waiting == 0
}

func data(id carrier.ID, exit uint16, payload []byte) carrier.Envelope {
	return carrier.Envelope{Carrier: id, Message: carrier.Message{Type: carrier.Data, Exit: exit, Payload: payload}}
}

// send forwards one packet and reports whether its trunk was up.
func (r *testRelay) send(payload string) (up bool) {
	up = true
	r.Forward([]carrier.Envelope{data(5, exitID, []byte(payload))}, func(*carrier.Envelope) { up = false })
	return up
}

// roundTrip checks that the next packet each way is the one that it sends.
func roundTrip(t *testing.T, r *testRelay, e *testExit) {
	t.Helper()
	testkit.Eventually(t, "the trunk is up", func() bool { return r.Up(exitID) })
	r.send("up")
	route := Route{relayID, 5}
	if p := testkit.Receive(t, e.packets); p.Route != route || string(p.Data) != "up" {
		t.Fatalf("the exit got %q on %v", p.Data, p.Route)
	}
	b := e.Batch()
	b.Add(route, []byte("down"))
	b.Send()
	if m := testkit.Receive(t, r.messages); m.Carrier != 5 || m.Exit != exitID || string(m.Payload) != "down" {
		t.Fatalf("the relay got %+v", m)
	}
}

// A tap is the path between one relay and an exit. It keeps a copy of what it
// passes, and can be pointed at another exit or at none.
type tap struct {
	*udpio.Conn
	mu              sync.Mutex
	relay, exit     netip.AddrPort
	exits           map[netip.AddrPort]bool
	toExit, toRelay [][]byte
	oneWay          atomic.Bool // it passes nothing to the exit
	mute            atomic.Bool // or nothing from it
	narrow          atomic.Bool // or no long datagram from it
	policed         atomic.Bool // or none that closely follows another
	lastLong        time.Time
}

func startTap(t *testing.T) *tap {
	p := &tap{Conn: testkit.Must(udpio.Listen(lease.For(t).Own().String())), exits: map[netip.AddrPort]bool{}}
	t.Cleanup(func() { p.Close() })
	go serve(p.Conn, func(batch []udpio.Packet) {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, d := range batch {
			switch {
			case d.From == p.exit:
				p.toRelay = append(p.toRelay, bytes.Clone(d.Data))
				if !p.mute.Load() && (len(d.Data) < 1200 || p.passesLong()) {
					_ = p.WriteTo(d.Data, p.relay)
				}
			case !p.exits[d.From]:
				p.relay, p.toExit = d.From, append(p.toExit, bytes.Clone(d.Data))
				if p.exit.IsValid() && !p.oneWay.Load() {
					_ = p.WriteTo(d.Data, p.exit)
				}
			}
		}
	})
	return p
}

func (p *tap) passesLong() bool {
	if p.narrow.Load() || p.policed.Load() && time.Since(p.lastLong) < 20*time.Millisecond {
		return false
	}
	p.lastLong = time.Now()
	return true
}

func (p *tap) leadTo(exit netip.AddrPort) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.exit, p.exits[exit] = exit, true
}

func (p *tap) captured() (relay netip.AddrPort, toExit, toRelay [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.relay, p.toExit, p.toRelay
}

// startTapped returns a working trunk with a tap on it.
func startTapped(t *testing.T) (*testRelay, *tap, *testExit) {
	e, p := startExit(t, exitID), startTap(t)
	p.leadTo(e.Addr())
	r := startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(exitID, p.LocalAddr()))
	roundTrip(t, r, e)
	return r, p, e
}
