package exit

import (
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"larchway.example/larchway/internal/base/statefile"
)

const machinesFile, machinesVersion = "machines.json", 1

// machines are the addresses that the other exits have said are theirs, which clients must
// not reach. A machine is there while its exit is down, so they are stored.
type machines struct {
	mu      sync.Mutex
	byExit  map[uint16][]netip.Prefix // replaced whole, never changed
	unsaved bool
	// housemates are the exits that run on this machine. Every turn of a session reads them.
	housemates atomic.Pointer[[]uint16]
}

func (t *machines) hasHousemate(exit uint16) bool {
	exits := t.housemates.Load()
	return exits != nil && slices.Contains(*exits, exit)
}

func (t *machines) get() map[uint16][]netip.Prefix {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byExit
}

// changeMachines has change edit a copy of the table, and applies the result.
func (x *Exit) changeMachines(change func(map[uint16][]netip.Prefix)) {
	t, next := &x.machines, map[uint16][]netip.Prefix{}
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.Copy(next, t.byExit)
	change(next)
	maps.DeleteFunc(next, func(exit uint16, ranges []netip.Prefix) bool { return len(ranges) == 0 || x.fleet.Retired(exit) })
	if !maps.EqualFunc(next, t.byExit, slices.Equal) {
		t.byExit, t.unsaved = next, true
		x.egress.SetMachines(slices.Concat(slices.Collect(maps.Values(next))...))
	}
}

func (x *Exit) hearMachine(exit uint16, ranges []netip.Prefix) {
	x.changeMachines(func(all map[uint16][]netip.Prefix) { all[exit] = ranges })
}

func (x *Exit) setMachines(to map[uint16][]netip.Prefix) {
	x.changeMachines(func(all map[uint16][]netip.Prefix) {
		clear(all)
		maps.Copy(all, to)
	})
}

// loadMachines fails only for a file of a later release.
func (x *Exit) loadMachines() error {
	var stored map[uint16][]netip.Prefix
	err := statefile.Load(filepath.Join(x.cfg.StateDir, machinesFile), machinesVersion, &stored)
	if errors.Is(err, statefile.ErrVersion) {
		return err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		x.log.Warn("the other exits' addresses could not be read, and are unknown until each links", "error", err)
	}
	x.setMachines(stored)
	x.machines.unsaved = false
	return nil
}

// findHousemates tells the egress of the exits that run on this machine.
func (x *Exit) findHousemates() {
	machines := x.machines.get()
	var housemates []uint16
	for _, p := range x.fleet.Peers() {
		if x.egress.OnThisMachine(p.Addr.Addr(), machines[p.ID]) {
			x.egress.ShareMachine(x.node.ID, p.ID, p.Addr.Addr())
			housemates = append(housemates, p.ID)
		}
	}
	x.machines.housemates.Store(&housemates)
}

// tendMachines tells the others of this machine, forgets retired exits' and stores the rest.
// On a full disk the next call tries again.
func (x *Exit) tendMachines() {
	x.findHousemates()
	if x.family.head.Load() != nil {
		return
	}
	x.mesh.SetMachine(x.egress.Machine())
	x.changeMachines(func(map[uint16][]netip.Prefix) {})
	t := &x.machines
	t.mu.Lock()
	all, due := t.byExit, t.unsaved
	t.unsaved = false
	t.mu.Unlock()
	if due && statefile.Save(filepath.Join(x.cfg.StateDir, machinesFile), machinesVersion, all) != nil {
		t.mu.Lock()
		t.unsaved = true
		t.mu.Unlock()
	}
}
