package pilot

import (
	"bytes"
	"crypto/ecdh"
	"slices"
	"strconv"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

// endless is the size of a reply that trickles for ever.
const endless = -1

// A modelExit follows the join protocol with the real handshake and core. In
// place of replication it looks into its peers' memory.
type modelExit struct {
	w           *world
	id          uint16
	key         join.StaticKey
	certificate fleet.Certificate
	card        []byte

	boot     uint64
	down     bool
	downAt   Time
	isolated bool          // it cannot hear the other exits
	verdict  *join.Welcome // its answer to every Hello, if set

	sessions []*modelSession
	copies   map[join.SessionID]*modelSession
	joins    map[joinKey]*modelJoin
}

type joinKey struct {
	wire *wire
	slot join.Slot
}

type modelJoin struct {
	joinKey
	hello          join.Hello
	packet, answer []byte
	keys           *join.Keys
	session        *modelSession
}

type modelSession struct {
	id      join.SessionID
	epoch   uint32
	core    *session.Session
	paths   map[session.PathID]*modelJoin
	standby *modelExit
	opened  int
	gone    bool
}

type reply struct{ size, sent int }

func newModelExit(w *world, id uint16) *modelExit {
	x := &modelExit{w: w, id: id, key: join.StaticKey{Private: [32]byte{1: byte(id)}}}
	private, _ := ecdh.X25519().NewPrivateKey(x.key.Private[:])
	x.key.Public = [32]byte(private.PublicKey().Bytes())
	x.certificate = fleet.Certificate{Role: fleet.RoleExit, ID: id, Key: x.key.Public}
	x.card = w.signer.SignCertificate(x.certificate)
	x.restart()
	return x
}

func (x *modelExit) kill() { x.down, x.downAt = true, x.w.now }

func (x *modelExit) restart() {
	x.boot++
	x.down, x.sessions = false, nil
	x.copies, x.joins = map[join.SessionID]*modelSession{}, map[joinKey]*modelJoin{}
}

func (w *world) primary() *modelExit { return w.exits[w.pilot.lead().exit-1] }
func (w *world) standby() *modelExit { return w.exits[w.pilot.lead().standby-1] }

func (x *modelExit) session(id join.SessionID) *modelSession {
	for _, s := range x.sessions {
		if s.id == id && !s.gone {
			return s
		}
	}
	return nil
}

func (x *modelExit) send(c *wire, packet []byte) {
	if c.relay.cutOff != x.id {
		x.w.down(c, carrier.Message{Type: carrier.Data, Exit: x.id, Payload: packet})
	}
}

func (x *modelExit) receive(c *wire, packet []byte) {
	if x.down {
		return
	}
	kind, slot, _ := join.Peek(packet)
	key := joinKey{c, slot}
	j := x.joins[key]
	if kind == join.TypeHello {
		if j == nil || !bytes.Equal(j.packet, packet) {
			request, err := join.Receive(&x.key, packet)
			if err != nil {
				x.w.t.Fatal(err)
			}
			j = &modelJoin{joinKey: key, hello: request.Hello, packet: packet}
			j.answer, j.keys, _ = request.Answer(x.welcome(j.hello))
			x.joins[key] = j
		}
		x.send(c, j.answer)
		return
	}
	if j == nil || j.keys == nil || j.session != nil && x.expired(j.session) {
		x.send(c, join.Unknown(slot))
		return
	}
	plain, number, err := j.keys.Open(nil, packet)
	if err != nil {
		return
	}
	if j.session == nil {
		x.attach(j)
	}
	if err := j.session.core.HandlePacket(x.w.now, session.PathID(j.hello.Path), number, plain); err != nil {
		x.w.t.Fatal(err)
	}
	x.drive(j.session)
}

func (x *modelExit) expired(s *modelSession) bool { return x.w.now > s.core.Expiry() }

// finals lists more streams than fit in one Welcome.
func finals(from uint64) (list []join.Final) {
	for id := max(from, 1); id < 900; id++ {
		list = append(list, join.Final{Stream: id, Exact: true})
	}
	return list
}

func (x *modelExit) welcome(h join.Hello) join.Welcome {
	accept := join.Welcome{Verdict: join.Accepted, Ticket: join.Ticket{Boot: x.boot}}
	s, copied := x.session(h.Session), x.copies[h.Session]
	switch {
	case h.Intent == join.Ask:
		primary := x.w.exits[h.Primary-1]
		dead := x.isolated || primary.isolated || primary.down && x.w.now > primary.downAt+join.Silence
		return join.Welcome{Verdict: join.Answer, PrimaryAlive: !dead, HasCopy: copied != nil}
	case x.verdict != nil:
		return *x.verdict
	case h.Intent == join.Resume && s != nil && x.expired(s), h.Intent == join.Takeover && copied != nil && x.expired(copied):
		return join.Welcome{Verdict: join.Expired, Finals: finals(h.FinalsFrom)}
	case h.Intent == join.Takeover && copied != nil:
		return accept
	case h.Intent == join.Start, h.Intent == join.Resume && h.Ticket.Boot == x.boot:
		return accept
	}
	return join.Welcome{Verdict: join.NotHere}
}

func (x *modelExit) attach(j *modelJoin) {
	h, now := j.hello, x.w.now
	s := x.session(h.Session)
	if s == nil {
		s = &modelSession{id: h.Session, epoch: h.JoinEpoch(), paths: map[session.PathID]*modelJoin{}}
		s.core = session.New(now, session.Config{
			Role: session.Exit, Pool: budget.NewPool(8 << 20), FirstStream: session.StreamID(h.FirstStream),
		})
		x.sessions = append(x.sessions, s)
		for _, other := range x.w.exits {
			if other != x && !other.down && (s.standby == nil || join.Score(s.id, other.id) > join.Score(s.id, s.standby.id)) {
				s.standby = other
			}
		}
		if s.standby != nil {
			s.standby.copies[s.id] = s
			s.core.SetNote(now, join.NoteStandby, join.Standby{Generation: 1, Card: s.standby.card}.Marshal())
		}
	}
	kind := session.Unordered
	if h.Ordered {
		kind = session.Ordered
	}
	j.session, s.paths[session.PathID(h.Path)] = s, j
	s.core.AddPath(now, session.PathID(h.Path), kind, 0, false)
}

func (x *modelExit) drive(s *modelSession) {
	now := x.w.now
	for busy := true; busy; {
		busy = false
		for e, ok := s.core.PollEvent(); ok; e, ok = s.core.PollEvent() {
			switch e.Kind {
			case session.StreamOpened:
				size, _ := strconv.Atoi(string(e.Stream.Destination()))
				e.Stream.User = &reply{size: size}
				s.opened++
				x.serve(s, e.Stream)
			case session.StreamReadable, session.StreamWritable:
				if e.Stream.User.(*reply).size != endless {
					x.serve(s, e.Stream)
				}
			case session.StreamAborted:
				e.Stream.Reset(now, session.ReasonAborted, 0, true)
			case session.NoteReceived:
				s.gone = s.gone || e.Note == join.NoteGoodbye
			}
		}
		var buf [session.MaxPacket]byte
		for p, ok := s.core.PollPacket(now, buf[:]); ok; p, ok = s.core.PollPacket(now, buf[:]) {
			j := s.paths[p.Path]
			x.send(j.wire, j.keys.Seal(nil, p.Number, buf[:p.Len]))
			busy = true
		}
	}
}

func (x *modelExit) serve(s *modelSession, st *session.Stream) {
	now, r := x.w.now, st.User.(*reply)
	if _, err := st.Read(now, make([]byte, 1)); err != nil {
		st.Confirm(now, 0, true)
	}
	write := func(n int) {
		p := make([]byte, min(n, st.Room()))
		for i := range p {
			p[i] = patternAt(r.sent + i)
		}
		n, _ = st.Write(now, p)
		r.sent += n
	}
	if r.size == endless {
		write(2000)
		x.w.after(200*time.Millisecond, func() {
			if !x.down && slices.Contains(x.sessions, s) && !x.expired(s) && st.Err() == nil {
				x.serve(s, st)
				x.drive(s)
			}
		})
		return
	}
	for r.sent < r.size && st.Room() > 0 {
		write(r.size - r.sent)
	}
	if r.sent == r.size {
		st.CloseWrite(now)
	}
}

func (x *modelExit) live() []*modelSession {
	return slices.DeleteFunc(slices.Clone(x.sessions), func(s *modelSession) bool { return x.down || s.gone || x.expired(s) })
}

func (x *modelExit) nextTimeout() Time {
	next := session.Never
	for _, s := range x.live() {
		next = min(next, s.core.NextTimeout())
	}
	return next
}

func (x *modelExit) handleTimeout() {
	for _, s := range x.live() {
		s.core.HandleTimeout(x.w.now)
		x.drive(s)
	}
}

// note sends a note in each of the exit's sessions.
func (x *modelExit) note(kind session.NoteKind, body []byte) {
	for _, s := range x.live() {
		s.core.SetNote(x.w.now, kind, body)
		x.drive(s)
	}
}
