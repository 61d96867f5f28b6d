package egress

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
)

const (
	// ownPorts is how many connections to one destination an account has, unless ports to it are scarce.
	ownPorts = 32
	// timeWait is how long Linux keeps the port of a connection that it was the first to end.
	timeWait = time.Minute
	// Beyond ownPorts, an account may have so many times as many as it leaves of the ports that are quick to find.
	extraFactor = 3
)

var errNoPort = errors.New("the account has its share of the ports to that destination")

// tcpPorts shares out source ports. Connections to one address and port each need
// their own, and Linux's search for one takes milliseconds once half are in use.
// So a few accounts could shut everybody out of a popular site, and take every core.
type tcpPorts struct {
	// extra counts what accounts have open beyond ownPorts, at all destinations together. It is only for the operator.
	extra *share.Quota[fleet.AccountID]
	// Of perDestination ports, open or in TIME-WAIT, an account may take no more than it leaves.
	perDestination int
	// quick is how many can be open to one destination before the search is slow.
	quick int

	mu      sync.Mutex
	held    map[portClaim]heldPorts
	taken   map[netip.AddrPort]heldPorts
	waiting ring.Queue[waitingPort] // oldest first
}

type portClaim struct {
	who member
	to  netip.AddrPort
}

// ofAccount returns the claim under which all of the account's users count together.
func (c portClaim) ofAccount() portClaim { return portClaim{member{Holder: c.who.Holder}, c.to} }

type heldPorts struct{ open, waiting int }

func (h heldPorts) all() int { return h.open + h.waiting }

// addPorts adds to one of a map's counts, which has none that is zero.
func addPorts[K comparable](counts map[K]heldPorts, key K, more heldPorts) {
	h := counts[key]
	h.open, h.waiting = h.open+more.open, h.waiting+more.waiting
	counts[key] = h
	if h == (heldPorts{}) {
		delete(counts, key)
	}
}

type waitingPort struct {
	portClaim
	until time.Time
}

// newTCPPorts leaves some of the range to the machine's other programs.
func newTCPPorts(ports int) *tcpPorts {
	return &tcpPorts{
		extra: share.NewQuota[fleet.AccountID]("TCP ports", int64(ports)), perDestination: ports * 7 / 8, quick: ports / 2,
		held: map[portClaim]heldPorts{}, taken: map[netip.AddrPort]heldPorts{},
	}
}

// take reports whether the account may open one more connection, and counts it if so.
func (p *tcpPorts) take(c portClaim) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	own, taken := p.held[c.ofAccount()], p.taken[c.to]
	if c.who.User != 0 { // its ports count twice, which leaves some for the account's other users
		own.open, own.waiting = own.open+p.held[c].open, own.waiting+p.held[c].waiting
	}
	slowsOthers := own.open >= ownPorts && own.open-ownPorts >= extraFactor*(p.quick-taken.open)
	if slowsOthers || own.all() >= p.perDestination-taken.all() {
		p.extra.Dropped(c.who.Holder)
		return false
	}
	p.chargeLocked(c)
	return true
}

// charge counts a connection that exists already.
func (p *tcpPorts) charge(c portClaim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chargeLocked(c)
}

func (p *tcpPorts) chargeLocked(c portClaim) {
	if p.held[c.ofAccount()].open >= ownPorts {
		p.extra.Charge(c.who.Holder, 1)
	}
	p.addLocked(c, heldPorts{open: 1})
}

func (p *tcpPorts) release(c portClaim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.addLocked(c, heldPorts{open: -1})
	if p.held[c.ofAccount()].open >= ownPorts {
		p.extra.Release(c.who.Holder, 1)
	}
}

// wait counts a port that the kernel keeps in TIME-WAIT from now on.
func (p *tcpPorts) wait(now time.Time, c portClaim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.addLocked(c, heldPorts{waiting: 1})
	p.waiting.Push(waitingPort{c, now.Add(timeWait)})
}

// expire frees those whose wait is over.
func (p *tcpPorts) expire(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.waiting.Len() > 0 && !now.Before(p.waiting.At(0).until) {
		p.addLocked(p.waiting.Pop().portClaim, heldPorts{waiting: -1})
	}
}

func (p *tcpPorts) addLocked(c portClaim, more heldPorts) {
	addPorts(p.held, c.ofAccount(), more)
	if c.who.User != 0 {
		addPorts(p.held, c, more)
	}
	addPorts(p.taken, c.to, more)
}
