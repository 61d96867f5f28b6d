package exit

import (
	"math"
	"runtime/debug"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/metrics"
	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/sys/hugepage"
)

// The budget is split three ways. Floors are what a session, stream or flow
// takes by existing, and are refused when they run out. Loans come on top, from
// a pool that only slows its borrowers down. What is left is for the
// collector to work in, and for the process itself. See also promises.go.
const (
	floorShare = 0.76
	loanShare  = 0.16
	// fixedCost covers the program, the trunks' sockets and the queue of Hellos.
	fixedCost = 64 << 20

	sessionCost = 32 << 10
	ledgerCost  = 1 << 10

	// spareDescriptors are kept for links, gossip, relays and look-ups.
	spareDescriptors = 1024

	// An exit that has charged hugeFrom keeps a hugeShare-th of its budget in huge
	// pages. That much of the heap may stay resident whatever the sockets take.
	hugeFrom, hugeShare = 32 << 20, 4
)

// memory is an exit's budget. Checks and charges are not one atomic step, so
// a limit can be passed by about one request for each core.
type memory struct {
	total           int64
	floorLimit      int64
	descriptorLimit int64
	loanLimit       int64
	overdraft       int64
	loans           *budget.Pool

	floors      atomic.Int64
	descriptors atomic.Int64
	promised    atomic.Int64 // what it has beyond the overdraft is in floors too
	// watched counts the sockets of closed flows, which belong to no session.
	watched atomic.Int64
	// kernel is the part of floors and loans that is granted to socket buffers.
	kernel atomic.Int64

	// others is what the exit's other processes hold. Their floors count as ours.
	others struct{ floors, loans atomic.Int64 }

	// For govern only.
	heap      hugepage.Region
	peak      int64 // of used, since memory was last returned
	gcPercent int
	accounts  int64 // what chargeAccounts has added to floors
	allocated int64 // since the start
	garbage   int64 // the mean made between two calls
}

func newMemory(total int64) *memory {
	usable, descriptors := float64(total-fixedCost), descriptorLimit()
	return &memory{
		total:           total,
		floorLimit:      int64(usable * floorShare),
		descriptorLimit: descriptors - min(spareDescriptors, descriptors/4),
		loanLimit:       int64(usable * loanShare),
		overdraft:       int64(float64(total) * overdraftShare),
		loans:           budget.NewPool(int64(usable * loanShare)),
	}
}

func (m *memory) used() int64 {
	return m.floors.Load() + m.loans.Used() + m.others.loans.Load()
}

// A holding is one process's part of the budget.
type holding struct {
	Floors int64 `json:"floors"`
	Loans  int64 `json:"loans"`
}

func (h holding) plus(o holding) holding { return holding{h.Floors + o.Floors, h.Loans + o.Loans} }

func (m *memory) own() holding {
	return holding{m.floors.Load() - m.others.floors.Load(), m.loans.Used()}
}

// share makes room for what the exit's other processes hold. This one can always
// lend a little, which has those that hold all the loans give some back.
func (m *memory) share(others holding) {
	m.floors.Add(others.Floors - m.others.floors.Swap(others.Floors))
	m.others.loans.Store(others.Loans)
	m.loans.Resize(max(m.loanLimit-others.Loans, m.loanLimit/8))
}

// pressure is the share that is taken of floors or descriptors, whichever is
// scarcer.
func (m *memory) pressure() admission.Pressure {
	watched := m.watched.Load()
	floors, descriptors := m.floors.Load()+watched*egress.WatchCost, m.descriptors.Load()+watched
	return max(m.partOfFloors(floors), admission.Pressure(descriptors)/admission.Pressure(m.descriptorLimit))
}

// socketLimit is how many streams there would be room for, if there were nothing else.
func (m *memory) socketLimit() int64 {
	return min(m.descriptorLimit, m.floorLimit/(streamCost+egress.TCPCost))
}

// partOfFloors returns the pressure that so many bytes add.
func (m *memory) partOfFloors(n int64) admission.Pressure {
	return admission.Pressure(n) / admission.Pressure(m.floorLimit)
}

// admitsSocket reports whether an account with this many streams and flows may have one more.
func (m *memory) admitsSocket(has int) bool { return m.pressure().AdmitsSocket(has, m.socketLimit()) }

// nearsLimit reports whether such an account would be refused if it grew by a sixteenth.
func (m *memory) nearsLimit(has int) bool {
	more, limit := has/16, m.socketLimit()
	return !(m.pressure() + admission.Pressure(more)/admission.Pressure(limit)).AdmitsSocket(has+more, limit)
}

// widens reports whether the floors pay for one more wide stream, in a session that has so many streams, of an account that
// has so many wide ones. That cannot be taken back through an outage, so it leaves room for every session to open one more.
func (m *memory) widens(has int, wide int64) bool {
	p := m.pressure() + m.partOfFloors(m.loans.Borrowers()*(streamCost+egress.TCPCost))
	return p.Widens(has, m.partOfFloors(wide*wideCost), m.socketLimit())
}

// chargeSockets accounts for n more sockets, or fewer if n is negative.
func (m *memory) chargeSockets(n, cost, inKernel int64) {
	m.descriptors.Add(n)
	m.floors.Add(n * cost)
	m.kernel.Add(n * inKernel)
}

// chargeAccounts has the floors pay for the state of the network's accounts. They leave half for
// sessions, since an exit whose budget is far too small for its network does better to pass it than to serve nobody.
func (m *memory) chargeAccounts(size int64) {
	size = min(size, m.floorLimit/2)
	m.floors.Add(size - m.accounts)
	m.accounts = size
}

// govern gives Go whatever the kernel has not been promised, and hands memory
// back after a flood, which Go would otherwise take minutes to do.
func (m *memory) govern() {
	if m.allocated == 0 {
		m.heap = hugepage.Reserve(int(min(m.total/hugeShare, math.MaxInt/2)))
		m.allocated = metrics.Allocated()
	}
	debug.SetMemoryLimit(m.total - fixedCost/4 - m.total/20 - m.kernel.Load() - m.others.floors.Load() - m.others.loans.Load())
	allocated := metrics.Allocated()
	m.garbage += (allocated - m.allocated - m.garbage) / 4
	m.allocated = allocated
	if p := gcPercent(metrics.LiveHeap(), m.garbage); p != m.gcPercent {
		m.gcPercent = p
		debug.SetGCPercent(p)
	}
	used := m.used()
	m.heap.Use(used > hugeFrom)
	m.peak = max(m.peak, used)
	if m.peak-used > 16<<20 && used < m.peak/4 {
		m.peak = used
		debug.FreeOSMemory()
		debug.FreeOSMemory() // pooled buffers outlive one collection
	}
}

// Go lets a heap double between collections. An idle exit makes little garbage, so
// it collects once there is this share of it, or minGarbage if more. A busy one
// waits for collectEvery's worth, up to Go's limit, since each collection also
// empties the pools of buffers and so makes more.
const (
	garbagePercent = 12
	minGarbage     = 16 << 20
	collectEvery   = 5 * time.Second
)

func gcPercent(live, garbage int64) int {
	allowed := max(minGarbage, garbage*int64(collectEvery/governEvery))
	return int(min(max(100*allowed/max(live, 1), garbagePercent), 100))
}
