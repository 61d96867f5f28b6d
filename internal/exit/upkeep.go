package exit

import (
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

const (
	publishEvery = 100 * time.Millisecond
	governEvery  = time.Second
	sweepEvery   = 5 * time.Second

	// keepExpired is how long a client that comes back is told that its session
	// expired, and not merely that it is unknown, while memory allows.
	keepExpired = 24 * time.Hour
	// Beyond this share of the floors, ended sessions are forgotten early.
	ledgerShare = 0.1
)

// watchFleet applies the operator's records as they arrive.
func (x *Exit) watchFleet() {
	retire := sync.OnceFunc(func() {
		x.log.Warn("the operator has retired this exit")
		close(x.retired)
	})
	for first := !x.succeeded; ; first = false {
		changed := x.fleet.Changed()
		var addrs []netip.Addr
		for _, p := range x.fleet.Peers() {
			addrs = append(addrs, p.Addr.Addr())
		}
		for _, other := range x.fleet.Neighbours() {
			x.egress.ShareAddress(x.node.ID, other)
		}
		x.egress.SetExits(addrs)
		x.trunks.Expect(x.fleet.Homes())
		if state := x.fleet.State(); state == fleet.Retired {
			retire()
		} else {
			x.setDraining(state == fleet.Draining)
		}
		if first {
			x.awaitRecord()
		}
		if err := x.checkAddress(); err != nil {
			x.replaced <- err
			return
		}
		x.mesh.SetExits(x.otherExits())
		x.followZone()

		start := time.Now()
		x.followSettings()
		x.update((*live).followFleet)
		// However fast the fleet changes, this takes a quarter of a core at most.
		if !ctxtime.Sleep(x.ctx, 3*time.Since(start)) {
			return
		}
		select {
		case <-x.ctx.Done():
			return
		case <-changed:
		}
	}
}

func (x *Exit) otherExits() (exits []*fleet.Exit) {
	for _, p := range x.fleet.Peers() {
		exits = append(exits, &p.Exit)
	}
	return exits
}

func (s *live) followFleet(now session.Time) {
	s.reviewAccount(now)
	s.noteRelays(now)
	s.noteAdvice(now)
	s.noteRetired(now)
	s.notePass(now)
}

// keepHouse starts the periodic work.
func (x *Exit) keepHouse() {
	every := func(d time.Duration, f func()) {
		x.wg.Go(func() {
			for ctxtime.Sleep(x.ctx, d) {
				f()
			}
		})
	}
	every(publishEvery, x.pulse())
	every(sweepEvery, x.sweep)
	every(sweepEvery, x.keepRoomForCopies)
	every(advice.TickEvery, x.advisor.board.Tick)
	every(sweepEvery, x.egress.Survey)
	every(governEvery, x.egress.Tidy)
	every(governEvery, x.tendMachines)
	every(governEvery, func() {
		x.stats.measureRate(x.now())
		if x.cfg.OwnsProcess {
			x.memory.chargeAccounts(x.fleet.Records().Size())
			x.memory.govern()
		}
	})
}

// publish tells the other exits how this one stands.
func (x *Exit) publish() {
	x.env.Mesh.SetStatus(mesh.Status{
		Draining: x.stopping(), Open: x.Health() == nil && x.hasCPU(), Isolated: x.env.Isolated(), Ways: x.env.Ways(),
		Unreached: x.trunks != nil && x.trunks.Unreached(), Returning: x.returning.Load(),
		Sessions: uint32(x.stats.sessions.Load()), Capacity: uint32(x.capacity()),
	})
}

// sweep does the chores that are not worth a timer each.
func (x *Exit) sweep() {
	x.bindings.expire(x.now())
	x.hellos.rates.Sweep(x.now())
	x.hellos.waste.Sweep(x.now())
	x.hellos.unjoined.Sweep(x.now())
	x.accounts.Sweep(x.now())
	x.sendTips()
	keep := keepExpired
	c, floors := x.census(), float64(x.memory.floorLimit)
	crowding := float64(c.endedCharge) > endedCopyShare*floors
	if crowding || float64(c.ended*ledgerCost) > ledgerShare*floors {
		keep = standby.MinKeep
	}
	x.sessions.each(func(e *entry) {
		now := x.now()
		switch s := e.live; {
		case s != nil:
			flows := len(s.flows)
			e.ledger.DropFormer(now)
			s.closeIdleFlows(now)
			s.releaseEmptied()
			s.countEarlyReports()
			closing := x.memory.pressure() >= admission.StayWide && s.core.CloseWhole(now)
			telling := s.core.TellTaken(now)
			if due := s.tendCopy(now); s.reviewAccount(now) || due || closing || telling || len(s.flows) < flows {
				s.flush(now)
			}
		case e.ledger.Forgettable(now, keep):
			x.sessions.removeLocked(e)
		case crowding && e.ledger.DropFinals():
			x.sessions.discharge(e)
		default:
			x.deposit(e)
		}
	})
}
