package exit

import (
	"math/rand/v2"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/trunk"
)

// An Environment is all that an exit's decisions depend on. [Start] makes one
// of sockets and the system's clock; [Host] is given one.
type Environment struct {
	Clock  Clock
	Random rand.Source
	Fleet  Fleet
	Mesh   Mesh
	Egress Egress
	// Trim, if set, gives each session its [session.Config] field of that name. It matters only to those who watch a real link.
	Trim func() int
	// Notify, if set, sends a notice to a relay, as a [trunk.Listener] does.
	Notify func(to trunk.Route, notice []byte)
	// Isolated and Ways are as a [trunk.Listener]'s.
	Isolated func() bool
	Ways     func() []uint16
}

func systemEnvironment() Environment {
	return Environment{Clock: loop.SystemClock(), Random: systemRandom{}, Trim: func() int { return carrier.TrimFor(rand.Uint32()) }}
}

// The exit's time, which starts before it does.
type (
	Clock = loop.Clock
	Timer = loop.Timer
)

// Fleet is the operator's records, as a gossip member has them.
type Fleet interface {
	Ready() bool
	Revoked(fleet.AccountID) bool
	Terms(fleet.Account) fleet.Account
	Usage() *usage.Meter
	Relays(fleet.Account) fleet.Ranking
	RetiredExits(have []byte) []byte
	ServerNames() fleet.NameList
	DNSZone() (signed []byte)
	Pools() []string
}

// Mesh is the links to the other exits, as a [mesh.Mesh] keeps them.
type Mesh interface {
	Peers() []standby.Peer
	Neighbour(exit uint16) (mesh.Neighbour, bool)
	Send(to uint16, m *standby.Message)
	SetStatus(mesh.Status)
	SendTips([]byte)
}

// Egress reaches destinations, as an [egress.Egress] does.
type Egress interface {
	Connect(dest.Addr, egress.Tunnel) Connection
	NewFlow(egress.FlowOwner) Association
	SparesPorts(fleet.AccountID) bool
	HasIPv6() bool
}

// A Connection is as an [egress.TCP].
type Connection interface {
	Serve(now session.Time) (next session.Time)
	Readable()
	Writable()
	Abort(session.Reason) bool
	Cut() egress.Delivery
}

// An Association is as an [egress.Flow].
type Association interface {
	Serve(now session.Time) (next session.Time)
	Send(now session.Time, to dest.Addr, p []byte)
	Sending() bool
	Refused() bool
	Portless() bool
	Close()
}

// An Outbox takes one batch of packets for relays after another.
type Outbox interface {
	Begin()
	Add(to trunk.Route, packet []byte) // does not keep packet
	// AddWith is Add for a packet that needs some care of its relay.
	AddWith(care steer.Care, to trunk.Route, packet []byte)
	// Buffer returns room for the next AddPlain's plaintext, which saves a copy.
	Buffer() []byte
	// AddPlain adds the packet that keys make of a plaintext, which it does not keep.
	AddPlain(to trunk.Route, keys trunk.Sealer, number uint64, plaintext []byte)
	Send()
}

// systemRandom has no state of its own, so a Rand made of it may be shared.
type systemRandom struct{}

func (systemRandom) Uint64() uint64 { return rand.Uint64() }

type systemEgress struct{ real *egress.Egress }

func (e systemEgress) Connect(to dest.Addr, t egress.Tunnel) Connection { return e.real.Connect(to, t) }
func (e systemEgress) HasIPv6() bool                                    { return e.real.HasIPv6() }
func (e systemEgress) NewFlow(o egress.FlowOwner) Association           { return e.real.NewFlow(o) }
func (e systemEgress) SparesPorts(a fleet.AccountID) bool               { return e.real.SparesPorts(a) }

type trunkOutbox struct {
	listener *trunk.Listener
	batch    trunk.Batch
}

func (o *trunkOutbox) Begin()                            { o.batch = o.listener.Batch() }
func (o *trunkOutbox) Add(to trunk.Route, packet []byte) { o.batch.Add(to, packet) }

func (o *trunkOutbox) Buffer() []byte { return o.batch.Buffer() }

func (o *trunkOutbox) AddWith(care steer.Care, to trunk.Route, packet []byte) {
	o.batch.AddWith(care, to, packet)
}

func (o *trunkOutbox) AddPlain(to trunk.Route, keys trunk.Sealer, number uint64, plaintext []byte) {
	o.batch.AddPlain(to, keys, number, plaintext)
}

func (o *trunkOutbox) Send() {
	o.batch.Send()
	o.batch = trunk.Batch{} // its buffers are back in their pool
}
