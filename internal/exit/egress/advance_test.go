package egress

import (
	"cmp"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// A churn makes short flows on a virtual clock, at an exit with as many ports as Linux gives it. It sends
// nothing, and fails if a port is given out while the record has it as idle or meets a peer again too soon.
type churn struct {
	*testing.T
	head, older *Egress
	now         time.Time
	record      *portRecord
	inUse       func(port uint16) bool // by the record
	met         map[[2]uint16]time.Time
	had         map[fleet.AccountID]*portSet
}

var churnPorts = portRange{32768, 57470}

func newChurn(t *testing.T) *churn {
	testkit.Slow(t)
	c := &churn{T: t, now: time.Now(), met: map[[2]uint16]time.Time{}, had: map[fleet.AccountID]*portSet{}}
	c.restart()
	return c
}

func (c *churn) restart() {
	c.head = New(loopback)
	bind := func(local netip.AddrPort) (*udpSocket, error) {
		if c.older != nil && c.head.ports.watches(local.Port()) {
			c.Fatalf("port %d is wanted while the head watches it", local.Port())
		}
		socket := testkit.Must(c.head.bindUDP(netip.AddrPortFrom(loopback.Source, 0)))
		socket.local = local
		return socket, nil
	}
	ps := newPorts(churnPorts.size(), churnPorts, loopback.Secret, bind, func(int) {})
	c.head.ports, ps.began, ps.now = ps, c.now, func() time.Time { return c.now }
	c.Cleanup(ps.close)
	if c.record != nil {
		c.head.RecallPorts(c.record.seal(ps.key))
	}
	ps.resume(0)
	c.store()
}

func (ps *ports) watches(number uint16) bool {
	for e := ps.watched.Front(); e != nil; e = e.Next() {
		if e.Value.(*port).local.Port() == number {
			return true
		}
	}
	return false
}

func (c *churn) store() {
	c.record = c.head.ports.beginRecord(c.now)
	c.inUse = c.record.used()
	c.head.ports.finishRecord(true)
}

func (c *churn) upgrade() {
	c.older = c.head
	c.older.Yield()
	c.restart()
}

// run calls each once a second.
func (c *churn) run(d time.Duration, each func()) {
	for range d / time.Second {
		c.now = c.now.Add(time.Second)
		if older := c.older; older != nil {
			older.Tidy()
			c.head.TakeBackPorts(older.ReturnPorts())
			if c.head.Inherit(older.Unsettled()); older.WantsPorts() {
				loan, rests := c.head.LendPorts()
				older.RestPorts(rests)
				older.BorrowPorts(loan)
			}
		}
		if c.head.Tidy(); c.head.ports.queue.short() {
			c.store()
		}
		each()
	}
}

// flows makes n to a peer, and returns how many got no port.
func (c *churn) flows(e *Egress, account fleet.AccountID, peer uint16, n int) (refused int) {
	if c.had[account] == nil {
		c.had[account] = new(portSet)
	}
	for range n {
		p, _ := e.ports.open(c.now, User{Account: account}, loopback.Source, somePeer(peer))
		if p == nil {
			refused++
			continue
		}
		pair := [2]uint16{p.local.Port(), peer}
		if ago := c.now.Sub(c.met[pair]); ago < restFor || !c.inUse(pair[0]) {
			c.Fatalf("port %d met its peer %v ago; recorded as in use: %v", pair[0], ago, c.inUse(pair[0]))
		}
		c.met[pair] = c.now
		c.had[account].add(pair[0])
		e.ports.retire(c.now, p, setOf(somePeer(peer)))
	}
	return refused
}

const popular = 2000

func TestAnAccountKeepsUpThirtyFlowsASecondToOneServer(t *testing.T) {
	for name, event := range map[string]func(*churn){
		"a pause":    func(c *churn) { c.run(2*restFor, func() {}) },
		"a restart":  (*churn).restart,
		"an upgrade": (*churn).upgrade,
	} {
		t.Run(name, func(t *testing.T) {
			c, refused := newChurn(t), 0
			load := func() { refused += c.flows(cmp.Or(c.older, c.head), 1, popular, 30) + c.flows(c.head, 2, popular, 1) }
			c.run(2*restFor, load)
			event(c)
			if c.run(2*restFor, load); refused > 0 {
				t.Errorf("%d flows got no port", refused)
			}
		})
	}
}

func TestAGreedyAccountGoesRoundItsOwnPortsAndGivesThemBack(t *testing.T) {
	c := newChurn(t)
	load := func() {
		if c.flows(c.head, 1, popular, 60); c.flows(c.head, 2, popular, 4) > 0 {
			t.Fatal("another account got no port")
		}
	}
	c.run(restFor, load)
	before := c.had[1].count(churnPorts)
	c.run(2*restFor, load)
	if n := c.had[1].count(churnPorts) - before; n > int(2*restFor/freshGap)*11/10 {
		t.Errorf("it went through %d more ports in %v", n, 2*restFor)
	}
	c.run(time.Hour, func() {})
	if q := &c.head.ports.queue; len(q.idle)+len(q.reserved) != q.size() || len(q.advances)+q.advanced != 0 {
		t.Errorf("an hour later, %d ports are idle and %d advanced", len(q.idle)+len(q.reserved), q.advanced)
	}
}

func TestAdvancesAreSharedAndLeaveOthersTheirPorts(t *testing.T) {
	c := newChurn(t)
	c.run(restFor, func() { c.flows(c.head, 1, popular, 50) })
	c.run(2*restFor, func() {
		for account := range fleet.AccountID(3) {
			c.flows(c.head, 1+account, popular+uint16(account), 30)
		}
		if c.flows(c.head, 9, popular, 4) > 0 {
			t.Fatal("a modest account got no port")
		}
	})
	for account := range fleet.AccountID(3) {
		if a := c.head.ports.queue.advances[1+account]; a == nil || a.size < 2000 {
			t.Errorf("account %d has too small an advance", 1+account)
		}
	}
}

func TestAnAccountKeepsNoPortThatItTookFromAnother(t *testing.T) {
	c := newChurn(t)
	c.run(time.Minute, func() { c.flows(c.head, 1, popular, 100) })
	c.run(quietFor, func() {})
	// A late record takes the kept ports away, which makes room among them.
	c.head.ports.queue.doubt(c.had[1].has)
	c.flows(c.head, 2, popular+1, 1)
	c.flows(c.head, 1, popular, 1)
	if c.head.ports.quota.Held(2) != 0 {
		t.Fatal("the account did not take the other's watched port")
	}
	c.run(quietFor, func() {})
	if kept := c.head.ports.queue.advances[1].kept; len(kept) > 0 {
		t.Errorf("it keeps %d ports", len(kept))
	}
}

func TestAFlowThatNeedsAnAdvanceWaitsForTheNextRecord(t *testing.T) {
	c := newChurn(t)
	ps := c.head.ports
	for ps.fresh.Allow(0, 1, freshGap, freshBurst) {
	}
	ps.withheld.add(ps.queue.reserved...)
	if _, grant := ps.open(c.now, User{Account: 1}, loopback.Source, somePeer(popular)); grant != delayed {
		t.Error("its datagram is dropped, though only the reserved ports are unusable")
	}
}

func TestACrashLetsNoAccountUseUpAServersPorts(t *testing.T) {
	for _, before := range []time.Duration{restFor / 2, restFor * 5 / 6} {
		t.Run(before.String(), func(t *testing.T) {
			c, refused := newChurn(t), 0
			load := func() {
				c.flows(c.head, 1, popular, 85)
				refused += c.flows(c.head, 2, popular, 2)
			}
			c.run(before, load)
			c.restart()
			if c.run(2*restFor, load); refused > 0 {
				t.Errorf("%d flows of another account got no port", refused)
			}
		})
	}
}
