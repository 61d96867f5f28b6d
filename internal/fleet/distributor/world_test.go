package distributor

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/cells"
	"larchway.example/larchway/internal/fleet/directory"
)

const tick = 4 * time.Second

// A world is a core, with models of relays, clients and a censor, on a virtual clock. They exchange real sealed messages.
type world struct {
	Source
	t       *testing.T
	core    *core
	now     Time
	relays  []*modelRelay
	users   []*user
	opened  int
	expired []fleet.Account

	blocked, freezing func(netip.AddrPort) bool
	ownBlocked        bool // the relays' own addresses
	hidden            bool // no link names those
	away              bool // the service is stopped or paused
	cutOff            bool // it runs, but reaches no exit
}

type modelRelay struct {
	id     fleet.NodeID
	status directory.CellStatus
	leave  []byte
	next   byte
	slots  int
	down   bool
}

type user struct {
	id             fleet.AccountID
	list           fleet.CellList
	report         fleet.CellReport // the last that got through
	heard          Time
	offline        bool            // its link is down
	left           bool            // its exit has no session for it
	spared         bool            // the censor lets it through
	lie            fleet.Use       // what it says of every address, if not Untried
	givenUp        []fleet.CellTag // its carriers there fell silent, and it has not dialled again
	sighted        Time
	longestSilence time.Duration
	told           bool // the core has had its present state
}

func (*world) Secret(string) [32]byte { return [32]byte{7} }

func (*world) AccountKey(a fleet.Account) *fleet.AccountKey {
	return &fleet.AccountKey{byte(a.ID), byte(a.ID >> 8)}
}

func never(netip.AddrPort) bool { return false }

// newWorld returns one in which 120 accounts have settled on 12 relays.
func newWorld(t *testing.T, seed uint64) *world { return newWorldOf(t, seed, size{120, 12, 4}) }

// A size counts accounts, relays, and the addresses that each relay serves at a time.
type size struct{ accounts, relays, slots int }

func newWorldOf(t *testing.T, seed uint64, size size) *world {
	signer := fleet.NewSigner([32]byte{1})
	w := &world{t: t, now: 1000 * day, blocked: never, freezing: never}
	config := Config{Source: w, Authority: signer.Public(), MirrorDir: "m", PerDay: 1000, Cells: cells.Defaults, Log: slog.New(slog.DiscardHandler)}
	config.Cells.Probation = 10 * time.Minute
	w.core = newCore(config, state{}, rand.NewPCG(seed, 0))
	for id := range byte(size.relays) {
		within := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, id, 0}), 24)
		leave := testkit.Must(signer.SignDelegation(fleet.Delegation{Relay: uint16(id), Range: within, Port: 443}))
		w.relays = append(w.relays, &modelRelay{id: uint16(id), leave: leave, slots: size.slots, status: directory.CellStatus{Run: 1, Healthy: true}})
	}
	for id := range fleet.AccountID(size.accounts) {
		w.users = append(w.users, &user{id: id})
	}
	w.introduce()
	if w.run(2 * time.Minute); w.unserved() > 0 {
		t.Fatalf("%d accounts have no address at first", w.unserved())
	}
	w.opened = 0
	return w
}

func (w *world) introduce() {
	accounts := slices.Clone(w.expired)
	for _, u := range w.users {
		accounts = append(accounts, fleet.Account{ID: u.id})
	}
	w.core.setAccounts(w.now, accounts, len(w.core.IDs))
	nodes := []*fleet.Record{{Exit: &fleet.Exit{ID: 1}}}
	for _, r := range w.relays {
		nodes = append(nodes, &fleet.Record{Relay: &fleet.Relay{ID: r.id}})
	}
	w.core.setRelays(nodes)
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += tick {
		seen := map[netip.AddrPort]advice.Witnessed{}
		var lists map[fleet.AccountID][]byte
		if w.calls() {
			w.core.called(w.now, 1)
			lists = w.core.takeLists(w.now, 1)
		}
		for _, u := range w.users {
			w.live(u, lists[u.id], seen)
		}
		for _, r := range w.relays {
			if !r.down && w.calls() {
				w.announce(r, seen)
			}
		}
		if !w.away {
			w.core.step(w.now)
		}
	}
}

func (w *world) setOffline(offline bool) {
	for _, u := range w.users {
		u.offline = offline
	}
}

func (w *world) calls() bool { return !w.away && !w.cutOff }

func (w *world) restart(saved state) {
	w.core = newCore(w.core.config, saved, rand.NewPCG(1, 1))
	w.introduce()
}

// burnAll blocks every address that there is now.
func (w *world) burnAll() {
	old := maps.Clone(w.core.Addresses)
	w.ownBlocked, w.blocked = true, func(addr netip.AddrPort) bool { return old[addr] != nil }
}

func (w *world) live(u *user, sealed []byte, seen map[netip.AddrPort]advice.Witnessed) {
	report, key := fleet.CellReport{Held: u.list.Digest(), Own: fleet.Carrying}, w.AccountKey(fleet.Account{ID: u.id})
	online := !w.ownBlocked || u.spared
	if !online || u.lie != fleet.Untried {
		report.Own = fleet.Unreachable
	}
	if w.hidden {
		online, report.Own = false, fleet.Unlisted
	}
	for _, a := range u.list.Addresses {
		use, witnessed := fleet.Unreachable, seen[a.Addr]
		switch {
		case u.offline || w.relays[a.ID].down || w.blocked(a.Addr) && !u.spared:
		case slices.Contains(u.givenUp, a.Tag):
		case u.lie != fleet.Untried || w.freezing(a.Addr):
			use = max(u.lie, fleet.Unreachable)
			if witnessed.Stalled++; u.lie == fleet.Untried {
				use = fleet.Freezing
			}
		default:
			use, online, witnessed.Working = fleet.Carrying, true, witnessed.Working+1
		}
		report.Uses, seen[a.Addr] = append(report.Uses, fleet.CellUse{Tag: a.Tag, Use: use}), witnessed
	}
	if online && !u.offline {
		u.told = u.told && u.heard == w.now-tick && report.Held == u.report.Held && report.Own == u.report.Own && slices.Equal(report.Uses, u.report.Uses)
		if u.report, u.heard = report, w.now; sealed != nil {
			u.list = testkit.Must(key.OpenList(sealed))
		}
	} else if !u.offline && (w.now/tick+Time(u.id))%(time.Minute/tick) == 0 {
		u.list = w.mirror(u)
	}
	silent := w.now - u.heard
	if u.longestSilence = max(u.longestSilence, silent); silent < 9*tick {
		silent = 0
	}
	if due := !u.told || silent == 9*tick || w.now >= u.sighted+directory.SightingEvery; due && w.calls() && !u.left && silent < 5*time.Minute {
		u.told, u.sighted = true, w.now
		w.core.see(w.now, 1, directory.Sighting{Account: u.id, Report: key.SealReport(u.report), Silent: silent})
	}
}

func (w *world) mirror(u *user) fleet.CellList { return w.core.filedList(w.now, u.id) }

func (w *world) announce(r *modelRelay, seen map[netip.AddrPort]advice.Witnessed) {
	s, key := &r.status, fleet.CellKeyOf(w.Secret(""), r.id)
	s.Serial, s.Room, s.Spares = s.Serial+1, max(r.slots-len(s.Open), 0), 255-int(r.next)
	for i := range s.Open {
		s.Open[i].Witnessed = seen[s.Open[i].Entry.Addr]
	}
	orders, _ := directory.OpenCells[directory.CellOrders](key, w.core.hear(w.now, r.id, directory.SealCells(key, *s)))
	s.Echo = orders.Stamp
	s.Open = slices.DeleteFunc(s.Open, func(o directory.OpenAddress) bool { return slices.Contains(orders.Close, o.Entry.Addr) })
	for ; s.Tries < orders.Tries; s.Tries++ {
		r.next, w.opened = r.next+1, w.opened+1
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(r.id), r.next}), 443)
		s.Open = append(s.Open, directory.OpenAddress{Entry: fleet.Relay{ID: r.id, Addr: addr, ServerName: "example.org"}, Leave: r.leave})
	}
}

// unserved counts the users, other than some, that hold no address that works.
func (w *world) unserved(except ...*user) (n int) {
	for _, u := range w.users {
		works := func(a fleet.CellAddress) bool {
			return !w.blocked(a.Addr) && !w.freezing(a.Addr) && !w.relays[a.ID].down && w.core.Addresses[a.Addr] != nil
		}
		if !slices.ContainsFunc(u.list.Addresses, works) && !slices.Contains(except, u) {
			n++
		}
	}
	return n
}

// besiege has informers block the relays' own addresses, and then every one that they are told.
func (w *world) besiege(d time.Duration, informers ...*user) {
	burned := map[netip.AddrPort]bool{}
	w.ownBlocked, w.blocked = true, func(addr netip.AddrPort) bool { return burned[addr] }
	for end := w.now + d; w.now < end; w.run(5 * tick) {
		for _, u := range informers {
			for _, a := range slices.Concat(w.mirror(u).Addresses, u.list.Addresses) {
				burned[a.Addr] = true
			}
		}
	}
}

// wronglyLost counts the addresses that were given up though they work.
func (w *world) wronglyLost() (n int) {
	for addr := range w.core.Lost {
		if !w.blocked(addr) && !w.freezing(addr) {
			n++
		}
	}
	return n
}
