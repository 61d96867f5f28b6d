package pilot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/lab/agenda"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

// A world is a Pilot, the real middlebox engine, and models of relays and
// exits, on a virtual clock. Every world checks the dial limit when its test ends.
type world struct {
	t      *testing.T
	now    Time
	agenda agenda.Agenda[func()]
	asleep bool
	stalls CarrierID // a dial that is answered, and gets no further
	// proxied means that something nearer than the middlebox completes TCP's handshakes.
	proxied bool

	pilot  *Pilot
	invite *fleet.Invite
	box    *middlebox.Engine
	signer fleet.Signer
	relays []*modelRelay
	exits  []*modelExit
	wires  map[CarrierID]*wire

	events []logged
	flows  []Time // when the middlebox saw each new flow
	sends  []Time
}

type logged struct {
	at Time
	report.Event
}

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

type modelRelay struct {
	fleet.Relay
	cutOff   uint16 // an exit that it cannot reach
	draining bool
}

// A wire is one carrier.
type wire struct {
	id     CarrierID
	key    middlebox.FlowKey
	relay  *modelRelay
	up     bool
	closed bool

	unsealer Unsealer
}

func newWorld(t *testing.T, profile string, seed uint64) *world {
	return newWorldOf(t, profile, seed, 12)
}

func newWorldOf(t *testing.T, profile string, seed uint64, relays int) *world {
	policy, err := middlebox.Parse(profile)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, signer: fleet.NewSigner([32]byte{1}), wires: map[CarrierID]*wire{}}
	invite := &fleet.Invite{Authority: w.signer.Public(), Token: w.signer.SignToken(fleet.Account{ID: 1})}
	for id := range uint16(4) {
		w.exits = append(w.exits, newModelExit(w, id+1))
		if id < fleet.ExitsPerInvite {
			invite.Exits = append(invite.Exits, w.exits[id].certificate)
		}
	}
	config := middlebox.Config{Policy: policy, Seed: seed, Log: func(e middlebox.Event) {
		if e.Event == middlebox.EventFlowStart {
			w.flows = append(w.flows, e.Time.Sub(epoch))
		}
	}}
	for i := range relays {
		r := fleet.Relay{ID: uint16(100 + i), ServerName: "relay.example", Addr: netip.MustParseAddrPort(fmt.Sprintf("198.18.%d.1:443", i))}
		w.relays = append(w.relays, &modelRelay{Relay: r})
		invite.Relays, config.Relays = append(invite.Relays, r), append(config.Relays, r.Addr)
	}
	w.box, w.invite = middlebox.New(config), invite
	w.pilot = New(0, Config{Invite: invite, Pool: budget.NewPool(8 << 20), Seed: [32]byte{byte(seed), byte(seed >> 8)}})
	w.drive()
	t.Cleanup(func() {
		for i := dial.Limit; i < len(w.flows); i++ {
			if w.flows[i]-w.flows[i-dial.Limit] < time.Minute {
				t.Errorf("seven new flows in a minute: %v", w.flows[i-dial.Limit:i+1])
			}
		}
		if t.Failed() {
			t.Logf("%s, seed %d, at %v", profile, seed, w.now)
			for _, e := range w.events {
				t.Logf("%9.3f %s %d %s %s exit=%d %s", e.at.Seconds(), e.Name, e.Carrier, e.Relay, e.Kind, e.Exit, e.Reason)
			}
		}
	})
	return w
}

func (w *world) after(d time.Duration, do func()) { w.agenda.Add(w.now+d, do) }

// until runs the world until done, and returns how long that took. It fails
// the test if that is longer than limit.
func (w *world) until(limit time.Duration, what string, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	if w.advance(start+limit, done); !done() {
		w.t.Fatalf("no %s within %v of %v", what, limit, start)
	}
	return w.now - start
}

func (w *world) run(d time.Duration) { w.advance(w.now+d, func() bool { return false }) }

func (w *world) advance(end Time, done func() bool) {
	for spins := 0; !done(); spins++ {
		next, do := end, func() {}
		if !w.asleep && w.pilot.NextTimeout() < next {
			next, do = w.pilot.NextTimeout(), func() { w.pilot.HandleTimeout(w.now) }
		}
		for _, x := range w.exits {
			if at := x.nextTimeout(); at < next {
				next, do = at, x.handleTimeout
			}
		}
		if at, ok := w.agenda.Next(); ok && at < next {
			next, do = at, w.agenda.Take()
		}
		if next > w.now {
			w.now, spins = next, 0
		} else if spins > 10000 {
			w.t.Fatal("time stands still")
		}
		if do(); next == end {
			return
		}
		w.drive()
	}
}

func (w *world) drive() {
	for busy := !w.asleep; busy; {
		busy = false
		for out, ok := w.pilot.PollOutput(w.now); ok; out, ok = w.pilot.PollOutput(w.now) {
			w.act(out)
		}
		var buf [carrier.MaxPayload]byte
		for o, ok := w.pilot.PollMessage(w.now, buf[:]); ok; o, ok = w.pilot.PollMessage(w.now, buf[:]) {
			id, m := o.Carrier, o.Seal()
			c := w.wires[id]
			m.Payload, busy = bytes.Clone(m.Payload), true
			w.sends = append(w.sends, w.now)
			w.carry(c, middlebox.Up, wireSize(m), func(source netip.Addr) { w.relay(c, source, m) })
		}
		if out, ok := w.pilot.PollOutput(w.now); ok {
			w.act(out)
			busy = true
		}
	}
}

func (w *world) act(out Output) {
	switch out.Kind {
	case Dial:
		w.dial(out)
	case Close:
		w.wires[out.Carrier].closed = true
	case Log:
		w.events = append(w.events, logged{w.now, *out.Event})
	case Traffic:
		if st := out.Session.Stream; st != nil {
			st.User.(*fetch).pump(w.now)
		}
	}
	if len(w.pilot.links) > MaxCarriers {
		w.t.Fatal("too many carriers")
	}
}

// wireSize ignores the padding of handshakes, which no seed controls, so that
// a world always runs the same way.
func wireSize(m carrier.Message) int {
	const overhead = 40
	if kind, _, _ := join.Peek(m.Payload); m.Type == carrier.Data && kind != join.TypeData {
		return 250 + overhead
	}
	return len(m.Payload) + overhead
}

// carry puts a packet through the middlebox.
func (w *world) carry(c *wire, dir middlebox.Dir, size int, arrive func(source netip.Addr)) {
	tcp := c.key.Proto == middlebox.TCP
	packet := middlebox.Packet{Flow: c.key, Dir: dir, Size: size + middlebox.UDPOverhead, Payload: size, Reliable: tcp}
	packet.SYN = tcp && !c.up && dir == middlebox.Up
	if v := w.box.Handle(epoch.Add(w.now), packet); v.Action == middlebox.Deliver {
		w.after(v.At.Sub(epoch)-w.now, func() {
			if dir == middlebox.Up || !c.closed && !w.asleep {
				arrive(v.Source)
			}
		})
	}
}

// dial models a handshake as one exchange, repeated with QUIC's back-off, that
// costs as many bytes as the real one.
func (w *world) dial(out Output) {
	c := &wire{id: out.Carrier, key: middlebox.FlowKey{
		Proto:  middlebox.UDP,
		Client: netip.AddrPortFrom(netip.MustParseAddr("10.0.0.2"), uint16(out.Carrier)),
		Relay:  out.Target.Addr,
	}}
	if out.Target.Kind == carrier.TLS {
		c.key.Proto = middlebox.TCP
	}
	c.relay = w.relays[slices.IndexFunc(w.relays, func(r *modelRelay) bool { return r.Addr == out.Target.Addr })]
	w.wires[c.id] = c
	w.pilot.HandleDialStarted(w.now, c.id)
	size := 1110
	if out.Lean {
		size = 660
	}
	answered, stalls := false, c.id == w.stalls
	attempt := func() {
		for i := 0; i < 3 && !c.up && !c.closed && !w.asleep; i++ {
			w.carry(c, middlebox.Up, size, func(netip.Addr) {
				w.carry(c, middlebox.Down, size, func(netip.Addr) {
					if stalls {
						w.pilot.HandleAnswered(w.now, c.id)
					} else if !answered {
						answered, c.up = true, true
						w.pilot.HandleUp(w.now, c.id)
					}
				})
			})
		}
	}
	if w.proxied && c.key.Proto == middlebox.TCP {
		w.after(time.Millisecond, func() { w.pilot.HandleAnswered(w.now, c.id) })
	}
	for _, ms := range []time.Duration{0, 300, 700, 1500, 3100, 6300} {
		w.after(ms*time.Millisecond, attempt)
	}
	w.after(carrier.DialTimeout, func() {
		if !c.up {
			w.pilot.HandleEnded(w.now, c.id, context.DeadlineExceeded)
		}
	})
}

func (w *world) relay(c *wire, source netip.Addr, m carrier.Message) {
	if c.relay.draining {
		w.down(c, carrier.Message{Type: carrier.Draining})
	}
	switch m.Type {
	case carrier.Ping:
		from := netip.AddrPortFrom(source, c.key.Client.Port())
		w.down(c, carrier.Message{Type: carrier.Pong, Payload: carrier.AppendPong(nil, m.Payload, from)})
	case carrier.ExitsQuery:
		var exits []fleet.Exit
		for _, x := range w.exits {
			exits = append(exits, fleet.Exit{ID: x.id, Card: x.card})
		}
		w.down(c, carrier.Message{Type: carrier.Exits, Payload: fleet.AnswerExitsQuery(m.Payload, exits)})
	case carrier.Data:
		if c.relay.cutOff != m.Exit {
			w.exits[m.Exit-1].receive(c, m.Payload)
		}
	}
}

func (w *world) down(c *wire, m carrier.Message) {
	w.carry(c, middlebox.Down, wireSize(m), func(netip.Addr) {
		m.Payload = bytes.Clone(m.Payload)
		c.unsealer.Unseal([]carrier.Message{m})
		w.pilot.HandleUnsealed(w.now, c.id, &c.unsealer)
	})
}

func (w *world) fault(text string) {
	w.t.Helper()
	f, err := middlebox.ParseFault(text)
	if err == nil {
		_, err = w.box.Apply(epoch.Add(w.now), f)
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

// count returns how many events of one name were logged.
func (w *world) count(name report.EventName) (n int) {
	for _, e := range w.events {
		if e.Name == name {
			n++
		}
	}
	return n
}

func (w *world) expect(name report.EventName, want int) {
	w.t.Helper()
	if n := w.count(name); n != want {
		w.t.Errorf("%d %s events, want %d", n, name, want)
	}
}

func (w *world) status() report.Status { return w.pilot.Status(w.now, epoch.Add(w.now)) }

func (w *world) expectState(want report.State) {
	w.t.Helper()
	if s := w.status(); s.State != want {
		w.t.Errorf("state %s (%s) at %v, want %s", s.State, s.Detail, w.now, want)
	}
}

func (w *world) delivering() (n int) {
	for _, l := range w.pilot.links {
		if l.delivering() {
			n++
		}
	}
	return n
}

// settle runs until the dials of the start have left the gate.
func (w *world) settle() *world {
	w.run(10 * time.Second)
	w.mustFetch(500_000, 10*time.Second) // which proves the carriers
	w.run(70 * time.Second)
	return w
}

// lull runs until the client has been quiet for a few seconds.
func (w *world) lull() {
	for !w.pilot.lull.on || w.pilot.lull.began > 0 {
		w.run(second)
		w.drive()
	}
}

// A fetch sends a request, and checks the reply that the model exit makes of it.
type fetch struct {
	stream      *session.Stream
	size, got   int
	began, took time.Duration
	done        bool
	err         error
}

func (w *world) fetch(size int) *fetch {
	f := &fetch{size: size, began: w.now}
	if f.stream, f.err = w.pilot.Open(w.now, fmt.Append(nil, size)); f.err != nil {
		f.done = true
		return f
	}
	f.stream.User = f
	f.stream.CloseWrite(w.now)
	w.drive()
	return f
}

func (f *fetch) pump(now Time) {
	var buf [16 << 10]byte
	for !f.done {
		n, err := f.stream.Read(now, buf[:])
		for i, b := range buf[:n] {
			if b != patternAt(f.got+i) {
				err = errors.New("wrong byte")
			}
		}
		if f.got += n; err != nil {
			if f.done, f.took = true, now-f.began; !errors.Is(err, io.EOF) || f.got != f.size {
				f.err = err
			}
		} else if n == 0 {
			return
		}
	}
}

func patternAt(offset int) byte { return byte(offset % 251) }

// mustFetch fails the test unless a new fetch succeeds within limit.
func (w *world) mustFetch(size int, limit time.Duration) time.Duration {
	w.t.Helper()
	return w.finish(w.fetch(size), limit)
}

func (w *world) finish(f *fetch, limit time.Duration) time.Duration {
	w.t.Helper()
	took := w.until(limit, "end of a fetch", func() bool { return f.done })
	if f.err != nil {
		w.t.Fatalf("fetch failed at %v: %v", w.now, f.err)
	}
	return took
}

// browse starts a small fetch every half second for d, and returns them all.
func (w *world) browse(d time.Duration) (fetches []*fetch) {
	for end := w.now + d; w.now < end; w.run(500 * time.Millisecond) {
		fetches = append(fetches, w.fetch(10_000))
	}
	return fetches
}

// slowest waits for the fetches, which must all succeed, and returns the longest time.
func (w *world) slowest(fetches []*fetch) (took time.Duration) {
	w.t.Helper()
	for _, f := range fetches {
		w.finish(f, 90*time.Second)
		took = max(took, f.took)
	}
	return took
}

func (f *fetch) reason() string {
	if reset, ok := errors.AsType[*session.ResetError](f.err); ok {
		return reset.Reason.String()
	}
	return fmt.Sprint(f.err)
}
