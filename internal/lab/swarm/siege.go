package swarm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
)

// Besiege is a censor that burns addresses for good, round after round, while
// nobody operates the fleet.
const (
	Besiege  StepKind = "besiege"
	Besieged Fate     = "besieged"
)

const (
	siegeShare = 0.02
	// maxAddresses is what fits in the last byte of the spares' addresses.
	maxAddresses = 100
	// backWithin is the goal for a burned relay.
	backWithin = 30 * time.Second
)

// SiegeOptions shape the siege.
type SiegeOptions struct {
	For, Every time.Duration
	// Addresses is how many spare ones each relay has.
	Addresses int
	// Informers is how many accounts tell the censor every address that they learn.
	// They are never cut off themselves, and the censor acts at its next round.
	Informers int
	// Mirror gives the network a mirror, at an address that freezes connections.
	Mirror bool

	// CellAddresses is how many each relay holds for cells, out of CellSpares. With any, the
	// accounts service runs in every scenario, on a budget of PerDay and with that Probation.
	CellAddresses, CellSpares, PerDay int
	Probation                         time.Duration
}

func (o SiegeOptions) validate() error {
	if o.Every < choiceLead || o.For < o.Every || o.Addresses < 0 || o.Addresses > maxAddresses || o.Informers < 0 {
		return fmt.Errorf("a siege has rounds of %v or more, one at least, and from 0 to %d spare addresses a relay", choiceLead, maxAddresses)
	}
	if o.CellAddresses < 0 || o.CellAddresses > 0 && (o.CellSpares < 1 || o.Addresses+o.CellSpares > maxAddresses) {
		return fmt.Errorf("cells need a spare address on each relay, which has at most %d of all kinds", maxAddresses)
	}
	return nil
}

// A Burn is the censor's blocking of one address.
type Burn struct {
	Relay string // empty for the address of a cell
	Addr  netip.AddrPort
	At    time.Duration
}

// A SiegeResult is what a Result holds of a siege.
type SiegeResult struct {
	Burns []Burn `json:"burns"` // as the first worker saw them
	// Reached has when a client first had a carrier to each address.
	Reached map[netip.AddrPort]time.Duration `json:"reached"`
	// Carriers counts the sessions by how many of theirs delivered, just before the last round.
	Carriers [5]int `json:"carriers"`
	// Cells has the accounts service's word before each round.
	Cells []directory.CellSummary `json:"cells,omitempty"`
}

func (r *SiegeResult) reach(addr netip.AddrPort, at time.Duration) {
	if r.Reached == nil {
		r.Reached = map[netip.AddrPort]time.Duration{}
	}
	r.Reached[addr] = min(at, cmp.Or(r.Reached[addr], at))
}

func (r *SiegeResult) add(o SiegeResult) {
	r.Burns, r.Cells = append(r.Burns, o.Burns...), append(r.Cells, o.Cells...)
	for n, sessions := range o.Carriers {
		r.Carriers[n] += sessions
	}
	for addr, at := range o.Reached {
		r.reach(addr, at)
	}
}

func (p *Plan) siege(at time.Duration) []Step {
	return []Step{{Kind: Besiege, At: at, Until: at + p.Siege.For}}
}

func (p *Plan) besieged() bool { return slices.Contains(p.Scenarios, "siege") }

// rounds returns when the censor acts.
func (p *Plan) rounds(s Step) (rounds []time.Duration) {
	for at := s.At; at+p.Siege.Every <= s.Until; at += p.Siege.Every {
		rounds = append(rounds, at)
	}
	return rounds
}

// spareAddresses returns a relay's, each in another subnet. No first address ends in an even byte.
func (p *Plan) spareAddresses(n Node) (spares []netip.AddrPort) {
	for k := 1; k <= p.Siege.Addresses && n.Role == roleRelay && p.besieged(); k++ {
		spares = append(spares, spareAddress(n, k))
	}
	return spares
}

func spareAddress(n Node, k int) netip.AddrPort {
	ip := n.Public.Addr().As4()
	ip[1], ip[3] = 64+(ip[1]+byte(k))%32, byte(2*k)
	return netip.AddrPortFrom(netip.AddrFrom4(ip), n.Public.Port())
}

// enlistInformers returns their invites.
func (p *Plan) enlistInformers(a *authority.Authority) (invites []*fleet.Invite, err error) {
	if !p.besieged() || p.Siege.Informers == 0 {
		return nil, nil
	}
	names := make([]string, p.Siege.Informers)
	for i := range names {
		names[i] = fmt.Sprint("informer", i)
	}
	err = a.AddUsers(names, fleet.Account{}, func(_ string, invite *fleet.Invite) error {
		invites = append(invites, invite)
		return nil
	})
	return invites, err
}

// besiege posts the burns of each round: the busiest of the addresses that
// still work, and all that the informers know.
func (b *noticeBoard) besiege(ctx context.Context, c clock, s Step) {
	burned, informed := map[netip.AddrPort]bool{}, map[fleet.NodeID]bool{}
	for _, invite := range b.informers {
		for _, r := range invite.Relays {
			informed[r.ID] = true
		}
	}
	for _, at := range b.plan.rounds(s) {
		if !c.sleepUntil(ctx, at-choiceLead) {
			return
		}
		_, relays := b.survey(ctx)
		busiest := shareOf(len(relays), siegeShare)
		relays = slices.DeleteFunc(relays, func(n operator.NodeState) bool { return burned[n.Addr] })
		slices.SortFunc(relays, func(x, y operator.NodeState) int { return cmp.Compare(y.Load.BitsPerSecond, x.Load.BitsPerSecond) })
		var burns []Burn
		for i, n := range relays {
			if i < busiest || informed[n.ID] {
				burned[n.Addr], burns = true, append(burns, Burn{n.Name, n.Addr, at})
			}
		}
		for _, r := range leaked(b.informers, b.mirrorDir) {
			if !burned[r.Addr] {
				burned[r.Addr], burns = true, append(burns, Burn{Addr: r.Addr, At: at})
			}
		}
		b.mu.Lock()
		if b.lastCells != nil {
			b.cells = append(b.cells, *b.lastCells)
		}
		b.posted.Round, b.posted.Burns = at, burns
		b.mu.Unlock()
	}
}

// routeSpares leads each spare address to its relay, and the mirror's to the mirror.
func (w *worker) routeSpares() error {
	for _, n := range w.plan.relays() {
		route := w.route(n)
		for _, route.Public = range w.plan.spareAddresses(n) {
			if err := w.wire.Add(route); err != nil {
				return err
			}
		}
		for _, spare := range w.plan.cellSpares(n) {
			if err := w.wire.Add(w.route(Node{Public: spare.Addr, Listen: spare.Listen})); err != nil {
				return err
			}
		}
	}
	mirror, ok := w.plan.mirror()
	if !ok {
		return nil
	}
	_, err := w.box.Fault(fmt.Sprintf("set relay.%v.freeze=true", mirror.Public))
	return errors.Join(err, w.wire.Add(w.route(mirror)))
}

// endure applies the censor's rounds to this worker's middlebox.
func (w *worker) endure(ctx context.Context, s Step) error {
	for _, at := range w.plan.rounds(s) {
		w.clock.sleepUntil(ctx, at-choiceLead/2)
		if at+2*w.plan.Siege.Every > s.Until {
			w.noteCarriers()
		}
		n, err := w.plan.awaitNotice(ctx, readyTimeout, func(n notices) bool { return n.Round >= at })
		if !w.clock.sleepUntil(ctx, at) {
			return nil
		}
		for _, burn := range n.Burns {
			_, failed := w.box.Apply(middlebox.Fault{Kind: middlebox.FaultBurn, Relay: burn.Addr.String()})
			err = errors.Join(err, failed)
		}
		if err != nil {
			return err
		}
		if w.number == 0 {
			w.result.Siege.Burns = append(w.result.Siege.Burns, n.Burns...)
		}
	}
	return nil
}

// measureSiege counts every visit that met the siege, those that began in it too.
func (v *visit) measureSiege(r *Result, stalls []window) {
	for step, s := range v.worker.plan.Steps {
		if s.Kind != Besiege || !v.stay.overlaps(s.window()) {
			continue
		}
		v.addToGroup(r.group(step, Besieged), s.window(), stalls, func(trouble string) { v.worker.suspects.add("siege: "+trouble, v.addr.String()) })
		for _, e := range v.events {
			if addr, err := netip.ParseAddrPort(e.relay); err == nil && e.name == report.CarrierUp {
				r.Siege.reach(addr, e.at)
			}
		}
	}
}

// back returns how long after a burn a client reached the relay's next address.
func (s Summary) back(b Burn) (wait load.Wait, hadSpare bool) {
	n := s.Plan.Nodes[slices.IndexFunc(s.Plan.Nodes, func(n Node) bool { return n.Name == b.Relay })]
	spares := s.Plan.spareAddresses(n)
	left := spares[slices.Index(spares, b.Addr)+1:]
	for _, addr := range left {
		if at, ok := s.Siege.Reached[addr]; ok {
			return load.Wait(at - b.At), true
		}
	}
	return load.Failed, len(left) > 0
}

func (s Summary) writeSiege(w io.Writer, step Step) {
	if step.Kind != Besiege {
		return
	}
	var back Histogram
	var spent, late, ofCells int
	for _, b := range s.Siege.Burns {
		if b.Relay == "" {
			ofCells++
			continue
		}
		wait, hadSpare := s.back(b)
		if !hadSpare {
			spent++
			continue
		}
		back.record(wait)
		if wait > load.Wait(backWithin) {
			late++
		}
	}
	fmt.Fprintf(w, "%d addresses were burned, %d of them a relay's last. The others' relays served a client again after (p50, p99, max): %s; %d took over %v.\n",
		len(s.Siege.Burns)-ofCells, spent, describe(back, 50, 99, 100), late, backWithin)
	s.writeCells(w, ofCells)
	third := (step.Until - step.At) / 3
	for from := step.At; from+third <= step.Until; from += third {
		fmt.Fprintf(w, "Every fetch (p50, p99, p99.9) from %.0f s to %.0f s: %s.\n",
			from.Seconds(), (from + third).Seconds(), describe(s.fetches(window{from, from + third}), 50, 99, 99.9))
	}
}
