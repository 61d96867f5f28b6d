package mesh

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/lab/lease"
	"larchway.example/larchway/internal/standby"
)

type node struct {
	*Mesh
	got     chan standby.Message
	retired atomic.Bool // every peer is
}

// ownAddr is any port on an address where no other test listens, so that one which is closed stays so.
func ownAddr(t *testing.T) netip.AddrPort { return netip.AddrPortFrom(lease.For(t).Own().Addr(), 0) }

func start(t *testing.T, network byte, id uint16) *node {
	signer := fleet.NewSigner([32]byte{network})
	n := &node{got: make(chan standby.Message, 10000)}
	n.Mesh = testkit.Must(Listen(Config{
		Identity: testkit.Must(testkit.Must(signer.Issue(fleet.RoleExit, id, [32]byte{byte(id)})).Identity(fleet.RoleExit)),
		Addr:     ownAddr(t),
		Self:     standby.Self{ID: id, Zone: "north", Boot: 100 + uint64(id)},
		Log:      slog.New(slog.DiscardHandler),
		Retired:  func(uint16) bool { return n.retired.Load() },
		Received: func(_ uint16, m *standby.Message) { n.got <- *m },
		Machine:  func(uint16, []netip.Prefix) {},
	}))
	n.Start()
	t.Cleanup(n.Close)
	return n
}

func (n *node) meet(id uint16, at net.Addr) {
	n.SetExits([]*fleet.Exit{{ID: id, Addr: at.(*net.TCPAddr).AddrPort()}})
}

func (n *node) awaitPeers(t *testing.T, count int) (peers []standby.Peer) {
	t.Helper()
	testkit.Eventually(t, "the links to change", func() bool { peers = n.Peers(); return len(peers) == count })
	return peers
}

func TestMessagesAndStatusCrossALink(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1, 1), start(t, 1, 2)
	b.meet(1, a.listener.Addr())
	if p := a.awaitPeers(t, 1)[0]; p != (standby.Peer{ID: 2, Zone: "north", Boot: 102, Link: p.Link}) {
		t.Errorf("peer = %+v", p)
	}
	for i := range uint64(cap(b.got)) {
		a.Send(2, &standby.Message{Epoch: 1, Sequence: i})
	}
	for i := range uint64(cap(b.got)) {
		if m := <-b.got; m.Sequence != i {
			t.Fatalf("message %d came as number %d", m.Sequence, i)
		}
	}
	b.SetStatus(Status{Draining: true, Sessions: 7, Ways: []uint16{3, 400}})
	testkit.Eventually(t, "word of the drain", func() bool { return a.Peers()[0].Draining })
	if n, _ := a.Neighbour(2); n.Sessions != 7 || len(n.Ways) != 2 || n.Ways[1] != 400 || !bytes.Equal(n.Card, b.cfg.Identity.Certificate) {
		t.Errorf("neighbour = %+v", n)
	}
	a.retired.Store(true)
	a.awaitPeers(t, 0)
}

func TestEitherEndLearnsThatTheOthersPortHasClosed(t *testing.T) {
	t.Parallel()
	for dies := range 2 {
		for _, reset := range []bool{false, true} {
			dying, witness := linked(t, dies)
			if reset { // as a kernel does if a heartbeat is unread
				dying.listener.Close()
				dying.yielded.Store(true) // so that it makes no other link
				dying.view.Load().links[witness.cfg.Self.ID].abort()
				witness.awaitPeers(t, 0)
				if time.Sleep(3 * redial); witness.callsGone(dying) {
					t.Error("a reset and a closed port were taken for a death")
				}
			}
			dying.Close()
			testkit.Eventually(t, "word of the death", func() bool { return witness.callsGone(dying) })
		}
	}
}

// linked returns two exits, of which the second keeps a vigil over the first, whose index is given.
func linked(t *testing.T, first int) (watched, witness *node) {
	ends := []*node{start(t, 1, 1), start(t, 1, 2)}
	ends[0].meet(2, ends[1].listener.Addr())
	ends[1].meet(1, ends[0].listener.Addr())
	watched, witness = ends[first], ends[1-first]
	watched.awaitPeers(t, 1)
	witness.awaitPeers(t, 1)
	testkit.Eventually(t, "a vigil", func() bool { return watched.WatchedBy(witness.cfg.Self.ID) })
	return watched, witness
}

func (n *node) callsGone(other *node) bool {
	found, _ := n.Neighbour(other.cfg.Self.ID)
	return found.Gone
}

// A gate forwards TCP, except while it is locked.
type gate struct {
	io.Writer
	shut *sync.RWMutex
}

func (g gate) Write(p []byte) (int, error) {
	g.shut.RLock()
	defer g.shut.RUnlock()
	return g.Writer.Write(p)
}

func TestSilentLinkIsDroppedAndMadeAgain(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1, 1), start(t, 1, 2)
	var shut sync.RWMutex
	proxy := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer proxy.Close()
	go func() {
		for in, err := proxy.Accept(); err == nil; in, err = proxy.Accept() {
			out, err := net.Dial("tcp", a.listener.Addr().String())
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(gate{out, &shut}, in); out.Close() }()
			go func() { _, _ = io.Copy(gate{in, &shut}, out); in.Close() }()
		}
	}()
	b.meet(1, proxy.Addr())
	before := a.awaitPeers(t, 1)[0]
	shut.Lock()
	a.awaitPeers(t, 0)
	b.awaitPeers(t, 0)
	if n, _ := b.Neighbour(1); n.Gone {
		t.Error("silence was taken for death")
	}
	shut.Unlock()
	if a.awaitPeers(t, 1)[0].Link == before.Link {
		t.Error("the new link has the old one's number, which hides the loss")
	}
}

func TestStrangersGetNoLink(t *testing.T) {
	t.Parallel()
	a, stranger := start(t, 1, 1), start(t, 2, 2)
	stranger.meet(1, a.listener.Addr())
	junk := testkit.Must(net.Dial("tcp", a.listener.Addr().String()))
	defer junk.Close()
	testkit.Must(junk.Write([]byte("GET / HTTP/1.1\r\n\r\n")))
	_, _ = io.Copy(io.Discard, junk)

	start(t, 1, 3).meet(1, a.listener.Addr())
	if p := a.awaitPeers(t, 1)[0]; p.ID != 3 || len(stranger.Peers()) != 0 {
		t.Errorf("linked to %+v", p)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(nil, frameGreeting, (&greeting{boot: 1, zone: "z", card: []byte("card")}).append))
	f.Fuzz(func(t *testing.T, p []byte) {
		_, body, err := readFrame(bytes.NewReader(p), nil)
		if err != nil {
			return
		}
		parseStatus(body)
		if ranges, ok := parseMachine(body); ok && !bytes.Equal(ranges.append(nil), body) {
			t.Errorf("%x became %v", body, ranges)
		}
		if g, ok := parseGreeting(body); ok {
			if again, _ := parseGreeting(g.append(nil)); again.zone != g.zone || !reflect.DeepEqual(again.status, g.status) || !bytes.Equal(again.card, g.card) {
				t.Errorf("%+v became %+v", g, again)
			}
		}
	})
}

func TestAReaderThatIsHeldUpBlamesNoPeer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a, b := start(t, 1, 1), start(t, 1, 2)
	b.meet(1, a.listener.Addr())
	before := a.awaitPeers(t, 1)[0]
	b.awaitPeers(t, 1)
	for range cap(a.got) + 1 {
		b.Send(1, &standby.Message{Epoch: 1})
	}
	time.Sleep(2 * join.Silence)
	for len(a.got) > 0 {
		<-a.got
	}
	if peers := a.Peers(); len(peers) != 1 || peers[0] != before {
		t.Errorf("the link to %+v became %+v", before, peers)
	}
}
