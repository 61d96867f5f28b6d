package sim

import (
	"bytes"
	"math/rand/v2"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/exit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/trunk"
)

// An exitNode is an exit's machine.
type exitNode struct {
	w           *world
	name        string
	node        *nodefile.Node
	certificate fleet.Certificate
	run         *exitRun // the latest, which may be dead

	// hurtUntil is when the last fault ended that could justify a takeover.
	hurtUntil time.Duration
	// rejectsUntil is when a firewall stops refusing the other exits' connections.
	rejectsUntil time.Duration
	// verdict, if set, answers every request for a session in the exit's place.
	verdict *join.Welcome

	ignoresDeposits bool
	hasNoPorts      bool
}

// An exitRun is a real exit, and the environment that it runs in.
type exitRun struct {
	*process
	exit.Hosted
	meshEnds
	host   *exitNode
	intake intake

	startedAt, diedAt time.Duration

	readyAt    time.Duration
	ignorant   bool // it started with an empty disk, and has met no other exit
	draining   bool
	poweredOff bool
	// Relays have a trunk to it from trunksAt, and last heard it at silentSince
	// if it is paused or dead.
	trunksAt, silentSince time.Duration
	connections           []*destination // the open ones
}

// start runs the exit, which takes up to warmUp to be reached and to catch up.
func (x *exitNode) start(warmUp time.Duration, emptyDisk bool) {
	w := x.w
	r := &exitRun{
		process: w.newProcess(), host: x, ignorant: emptyDisk, startedAt: w.Now,
		readyAt: w.Now + w.between(0, warmUp), trunksAt: w.Now + w.between(0, warmUp/2),
	}
	r.Hosted = exit.Host(exit.Config{Node: x.node}, exit.Environment{
		Clock: lateClock{r}, Random: rand.NewPCG(w.Random.Uint64(), 0), Fleet: r, Mesh: r, Egress: r, Isolated: r.isolated, Ways: r.ways,
		Notify: r.notify,
	}, outbox{r})
	r.after(w.between(0, heartbeat), r.beat)
	x.run = r
}

// die ends the process. Unless the machine goes too, its kernel tells the other exits.
func (r *exitRun) die(machine bool) {
	if r.running() {
		r.silentSince = r.w.Now
	}
	r.dead, r.diedAt, r.poweredOff = true, r.w.Now, machine
	for len(r.connections) > 0 {
		r.connections[0].Cut()
	}
	for _, e := range r.ends {
		if !machine {
			e.hangUp()
		}
	}
}

// overrules reports whether the set verdict answers a Hello. Like a real exit, it sends only new sessions elsewhere.
func (x *exitNode) overrules(intent join.Intent) bool {
	return intent == join.Start || intent != join.Ask && x.verdict.Verdict != join.Elsewhere
}

func (r *exitRun) receive(p trunk.Packet) {
	if kind, _, _ := join.Peek(p.Data); kind == join.TypeHello && r.host.verdict != nil {
		key := join.StaticKey{Private: [32]byte(r.host.node.NoiseKey.Bytes()), Public: r.host.certificate.Key}
		if request := must(join.Receive(&key, p.Data)); r.host.overrules(request.Hello.Intent) {
			answer, _, err := request.Answer(*r.host.verdict)
			outbox{r}.Add(p.Route, must(answer, err))
			return
		}
	}
	r.Received([]trunk.Packet{p})
}

// outbox implements exit.Outbox.
type outbox struct{ *exitRun }

func (outbox) Begin() {}
func (outbox) Send()  {}

func (outbox) Buffer() []byte { return make([]byte, trunk.MaxPacket) }

func (o outbox) AddPlain(to trunk.Route, keys trunk.Sealer, number uint64, plaintext []byte) {
	o.Add(to, keys.Seal(nil, number, plaintext))
}

func (o outbox) Add(to trunk.Route, packet []byte) {
	id := o.host.node.ID
	if o.w.cut(id, to.Relay) {
		return
	}
	r, m := o.w.relays[to.Relay-firstRelayID], carrier.Message{Type: carrier.Data, Exit: id, Payload: bytes.Clone(packet)}
	r.after(trunkLag, func() {
		if c := r.carrier(to.Carrier); c != nil && r.passes(m.Payload) {
			r.tallySent(c, m)
			c.down(m)
		}
	})
}
