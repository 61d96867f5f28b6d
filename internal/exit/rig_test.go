package exit

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/lab/lease"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/trunk"
)

// patience only bounds a failure: every wait ends on an event.
const patience = 30 * time.Second

var localhost = netip.MustParseAddr("127.0.0.1")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// A rig is two exits in this process and the relay's end of their trunks, so
// that a test can play any client one packet at a time.
type rig struct {
	*testing.T
	authority *authority.Authority
	exits     [2]*Exit
	dialer    *trunk.Dialer
	users     int

	mu       sync.Mutex
	carriers []chan []byte // by id
}

func newRig(t *testing.T, change func(*nodefile.Settings)) *rig {
	r := &rig{T: t, authority: must(authority.Init(filepath.Join(t.TempDir(), "net")))}
	t.Cleanup(func() { r.authority.Close() })
	for i := range r.exits {
		settings := nodefile.Defaults(fleet.RoleExit)
		settings.AllowDest = []netip.Prefix{netip.PrefixFrom(localhost, 32)}
		if change != nil {
			change(&settings)
		}
		node := must(r.authority.AddNode(authority.NodeSpec{Role: fleet.RoleExit, Name: fmt.Sprint("e", i), Addr: r.freeAddr(), Settings: &settings}, ""))
		r.exits[i] = must(Start(Config{Node: node, StateDir: t.TempDir()}))
		t.Cleanup(func() { r.exits[i].Close() })
	}
	relay := r.addRelay()
	r.dialer = must(trunk.NewDialer(trunk.DialConfig{Identity: relay.Identity, Source: localhost, Received: r.received}))
	t.Cleanup(func() { r.dialer.Close() })
	r.reach(r.exits[:]...)
	for _, x := range r.exits {
		r.awaitReady(x)
	}
	return r
}

// reach gives the relay a trunk to each of the exits, and to no other.
func (r *rig) reach(exits ...*Exit) {
	var targets []trunk.Exit
	for _, x := range exits {
		targets = append(targets, trunk.Exit{ID: x.node.ID, Addr: x.node.Addr(), Key: x.node.Record.Exit.Key})
	}
	if err := r.dialer.SetExits(targets); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) awaitReady(x *Exit) {
	eventually(r, "an exit to be ready", func() bool {
		_, other := x.gate.Other(x.env.Mesh)
		return other && x.Health() == nil && r.dialer.Up(x.self.ID)
	})
}

// addRelay signs a relay, which never runs.
func (r *rig) addRelay() *nodefile.Node {
	n := len(r.authority.Nodes())
	return must(r.authority.AddNode(authority.NodeSpec{Role: fleet.RoleRelay, Name: fmt.Sprint("r", n), Addr: r.freeAddr()}, ""))
}

func (r *rig) addRelays(n int) {
	for range n {
		r.addRelay()
	}
}

func (r *rig) freeAddr() netip.AddrPort { return lease.For(r).Own() }

// push gives the authority's records to an exit, as the operator's commands do.
func (r *rig) push(x *Exit) {
	r.Helper()
	testkit.Check(r, r.tryPush(x))
}

func (r *rig) tryPush(x *Exit) error {
	l := ledger.New(r.authority.PublicKey(), nil)
	must(l.Add(must(r.authority.Entries())...))
	c := directory.NewClient(must(r.authority.Operator()), netip.Addr{}, *x.node.Record.Exit)
	defer c.Close()
	difference, err := c.Compare(context.Background(), l.All())
	if err == nil {
		_, err = c.Push(context.Background(), l.All(), difference.Extra)
	}
	return err
}

func (r *rig) account(terms fleet.Account) *fleet.Invite {
	r.users++
	return must(r.authority.AddUser(fmt.Sprint("u", r.users), terms))
}

func (r *rig) received(batch []carrier.Envelope) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range batch {
		select {
		case r.carriers[e.Carrier] <- bytes.Clone(e.Payload):
		default:
		}
	}
}

// A wire is one carrier, as its client sees it.
type wire struct {
	*rig
	to   *Exit
	id   carrier.ID
	in   chan []byte
	slot join.Slot
}

func (r *rig) wire(to *Exit) *wire {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := &wire{rig: r, to: to, id: carrier.ID(len(r.carriers)), in: make(chan []byte, 256)}
	r.carriers = append(r.carriers, w.in)
	return w
}

func (w *wire) send(p []byte) {
	w.dialer.Forward([]carrier.Envelope{{Carrier: w.id, Message: carrier.Message{Type: carrier.Data, Exit: w.to.self.ID, Payload: p}}}, func(*carrier.Envelope) {})
}

// exchange repeats a packet until one of the wanted type comes for its slot.
func (w *wire) exchange(p []byte, want join.Type) []byte {
	w.Helper()
	_, sent, _ := join.Peek(p)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		w.send(p)
		for again := time.After(200 * time.Millisecond); again != nil; {
			select {
			case reply := <-w.in:
				if kind, slot, _ := join.Peek(reply); kind == want && slot == sent {
					return reply
				}
			case <-again:
				again = nil
			}
		}
	}
	w.Fatal("no answer")
	return nil
}

func (w *wire) greet(h join.Hello, want join.Verdict) (join.Welcome, *join.Keys) {
	w.Helper()
	// On a busy machine the exit really is short of CPU, and lets in one start in eight.
	// It turns so many away in a row once in 500 million times.
	const patientStarts = 150
	for try := 1; ; try++ {
		w.slot = (w.slot + 1) % join.Slots
		i := must(join.Initiate(w.to.key.Public, w.slot, h))
		welcome, keys, err := i.Finish(w.exchange(i.Packet(), join.TypeWelcome))
		if err == nil && welcome.Verdict == want {
			return welcome, keys
		}
		deferred := h.Intent == join.Start && welcome.Reason == "another exit is less busy" && w.to.loop.Strain() > 0
		starved := h.Intent == join.Start && welcome.Reason == "the exit is short of CPU" && w.to.overload.falteredTo.Load() > 0
		if want != join.Accepted || !deferred && !starved || try == patientStarts {
			w.Fatalf("answered %v (%q, %v) at try %d, want %v", welcome.Verdict, welcome.Reason, err, try, want)
		}
		if starved { // it lets in none until it has kept up for a while
			testkit.Eventually(w, "the exit to have CPU again", func() bool { return !w.to.saturated() })
		}
	}
}

// A player is a client's session with one path. It moves only inside until.
type player struct {
	*wire
	key   join.SessionKey
	hello join.Hello
	keys  *join.Keys
	core  *session.Session
	notes map[session.NoteKind][]byte
}

func newSessionKey() join.SessionKey {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return join.NewSessionKey(seed)
}

func startHello(invite *fleet.Invite) join.Hello { return startHelloWith(newSessionKey(), invite) }

func startHelloWith(key join.SessionKey, invite *fleet.Invite) join.Hello {
	id := key.Session()
	return join.Hello{Intent: join.Start, Key: key.StaticKey, Session: id, Token: invite.Token, Proof: invite.Key.Prove(id), Path: 1, FirstStream: 1}
}

// play starts a session, and returns once the exit has it.
func (r *rig) play(x *Exit, invite *fleet.Invite) *player {
	r.Helper()
	p := r.offer(x, invite)
	p.until("a standby", func() bool { return p.notes[join.NoteStandby] != nil })
	return p
}

// offer has a session accepted, and sends nothing more.
func (r *rig) offer(x *Exit, invite *fleet.Invite) *player {
	r.Helper()
	key := newSessionKey()
	p := &player{wire: r.wire(x), key: key, hello: startHelloWith(key, invite), notes: map[session.NoteKind][]byte{}}
	p.begin(p.greet(p.hello, join.Accepted))
	return p
}

// begin takes the Welcome that starts the player's session.
func (p *player) begin(w join.Welcome, keys *join.Keys) {
	x := p.to
	p.keys = keys
	p.hello.Intent, p.hello.Epoch, p.hello.Ticket = join.Resume, 1, w.Ticket
	p.core = session.New(x.now(), session.Config{Role: session.Client, Pool: budget.NewPool(32 << 20), Seed: 1})
	p.core.AddPath(x.now(), 1, session.Unordered, time.Millisecond, true)
	p.appoint(1)
}

// appoint sends the player's exit its mandate for that epoch.
func (p *player) appoint(epoch uint32) {
	p.core.SetNote(p.to.now(), join.NoteMandate, p.key.Appoint(epoch, p.to.self.ID).Marshal())
}

func (p *player) echo() {
	n := must(join.ParseStandby(p.notes[join.NoteStandby]))
	p.hello.Generation = n.Generation
	p.core.SetNote(p.to.now(), join.NoteEcho, join.Number(uint64(n.Generation)))
}

func (p *player) until(what string, done func() bool) {
	p.Helper()
	buf := make([]byte, session.MaxPacket)
	for deadline := time.Now().Add(patience); !done(); {
		if time.Now().After(deadline) {
			p.Fatal("gave up waiting for", what)
		}
		now := p.to.now()
		p.core.HandleTimeout(now)
		for out, ok := p.core.PollPacket(now, buf); ok; out, ok = p.core.PollPacket(now, buf) {
			p.send(p.keys.Seal(nil, out.Number, buf[:out.Len]))
		}
		select {
		case packet := <-p.in:
			if plaintext, number, err := p.keys.Open(nil, packet); err == nil {
				if err := p.core.HandlePacket(p.to.now(), 1, number, plaintext); err != nil {
					p.Fatal(err)
				}
			}
		case <-time.After(time.Millisecond):
		}
		for e, ok := p.core.PollEvent(); ok; e, ok = p.core.PollEvent() {
			if e.Kind == session.NoteReceived {
				p.notes[e.Note] = e.Data
			}
			if n, err := join.ParsePledge(e.Data); err == nil && e.Note == join.NotePledge && !n.Made {
				p.core.SetNote(now, join.NoteReleased, join.Number(uint64(n.Serial)))
			}
		}
	}
}

// awaitConfirm echoes as a client would, since a stall can begin a new generation of the copy.
func (p *player) awaitConfirm(st *session.Stream, n uint64) {
	p.Helper()
	p.until("the confirm", func() bool { p.echo(); return confirmed(st) == n })
}

// open sends a request to a destination.
func (p *player) open(to net.Addr, request string) *session.Stream {
	st := p.core.Open(p.to.now(), must(dest.FromNetAddr(to)).Append(nil))
	must(st.Write(p.to.now(), []byte(request)))
	return st
}

func (p *player) awaitReset(st *session.Stream, want session.Reason) {
	p.Helper()
	if p.until("a reset", func() bool { return st.Err() != nil }); st.Err().Reason != want {
		p.Fatalf("%v, want %v", st.Err(), want)
	}
}

// serve runs a destination until the test ends.
func (r *rig) serve(handle func(*net.TCPConn)) net.Addr {
	l := must(net.ListenTCP("tcp", &net.TCPAddr{IP: localhost.AsSlice()}))
	r.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.AcceptTCP(); err == nil; c, err = l.AcceptTCP() {
			go func() {
				defer c.Close()
				handle(c)
			}()
		}
	}()
	return l.Addr()
}
