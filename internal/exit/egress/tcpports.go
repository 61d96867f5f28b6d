package egress

import (
	"errors"
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
)

// ownPorts is how many connections to one destination an account has without asking.
const ownPorts = 32

var errNoPort = errors.New("the account has its share of the ports to that destination")

// tcpPorts shares out source ports. Connections to one address and port each need
// their own, and Linux's search for one takes milliseconds once half are in use.
// So a few accounts could shut everybody out of a popular site, and take every core.
type tcpPorts struct {
	// extra counts what accounts have beyond ownPorts, at all destinations together.
	extra *share.Quota[fleet.AccountID]

	mu   sync.Mutex
	held map[portClaim]int
}

type portClaim struct {
	account fleet.AccountID
	to      netip.AddrPort
}

func newTCPPorts(limit int) *tcpPorts {
	return &tcpPorts{extra: share.NewQuota[fleet.AccountID]("TCP ports", int64(limit)), held: map[portClaim]int{}}
}

// take reports whether the account may open one more connection, and counts it if so.
func (p *tcpPorts) take(c portClaim) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[c] >= ownPorts && !p.extra.Take(c.account, 1) {
		return false
	}
	p.held[c]++
	return true
}

// charge counts a connection that exists already.
func (p *tcpPorts) charge(c portClaim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[c]++; p.held[c] > ownPorts {
		p.extra.Charge(c.account, 1)
	}
}

func (p *tcpPorts) release(c portClaim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[c]--; p.held[c] >= ownPorts {
		p.extra.Release(c.account, 1)
	} else if p.held[c] == 0 {
		delete(p.held, c)
	}
}
