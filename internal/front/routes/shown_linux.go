package routes

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// The machine's firewall cannot judge a guest's packet by its stand-in. So while the packet passes the forward
// hook, it can be shown with the real address. Its route is chosen by then, and so it still comes to the device.

const (
	// queueTime is longer than a packet that has passed the firewall waits for the device's reader.
	queueTime = 100 * time.Millisecond
	// shownFor ends long before an unused stand-in can become another name's.
	shownFor = time.Hour
	maxShown = 1024
)

var shownTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "larchway_shown"}

// showing keeps shownTable, which is made when it is first needed and goes with its socket.
type showing struct {
	writing sync.Mutex // guards table and real
	table   *heldTable
	real    *nftables.Set

	mu    sync.Mutex
	hosts map[netip.Addr]shownHost // by stand-in; changed only while writing
}

type shownHost struct {
	addr        netip.Addr
	since, used time.Time
}

// Shown returns the address, if any, that the firewall saw in a packet for a stand-in which has just come
// to the device. It reports false if this kernel can show none.
func (g *Guard) Shown(standIn netip.Addr) (addr netip.Addr, can bool) {
	s := &g.showing
	s.mu.Lock()
	defer s.mu.Unlock()
	if host, ok := s.hosts[standIn]; ok && time.Since(host.since) >= queueTime {
		host.used = time.Now()
		s.hosts[standIn], addr = host, host.addr
	}
	return addr, g.held != nil
}

// Show has the firewall see one of some IPv4 addresses in place of a stand-in, or with none the stand-in
// itself. It returns when that holds for every packet that comes to the device.
func (g *Guard) Show(standIn netip.Addr, addrs []netip.Addr) {
	if g.held != nil {
		since, err := g.showing.show(standIn, addrs)
		g.report(err)
		time.Sleep(time.Until(since.Add(queueTime)))
	}
}

func (s *showing) show(standIn netip.Addr, addrs []netip.Addr) (since time.Time, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	hosts := s.all()
	host, has := hosts[standIn]
	switch {
	case has && slices.Contains(addrs, host.addr):
		return host.since, nil
	case has:
		err = s.hide(standIn)
	case len(hosts) == maxShown && len(addrs) > 0:
		err = s.hide(slices.MinFunc(slices.Collect(maps.Keys(hosts)), func(a, b netip.Addr) int { return hosts[a].used.Compare(hosts[b].used) }))
	}
	if err != nil || len(addrs) == 0 {
		return since, err
	}
	if err := s.change((*nftables.Conn).SetAddElements, nftables.SetElement{Key: standIn.AsSlice(), Val: addrs[0].AsSlice()}); err != nil {
		return since, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	since = time.Now()
	s.hosts[standIn] = shownHost{addrs[0], since, since}
	return since, nil
}

func (s *showing) all() map[netip.Addr]shownHost {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.hosts)
}

func (s *showing) hide(standIn netip.Addr) error {
	s.mu.Lock()
	delete(s.hosts, standIn)
	s.mu.Unlock()
	return s.change((*nftables.Conn).SetDeleteElements, nftables.SetElement{Key: standIn.AsSlice()})
}

func (s *showing) hideUnused() (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	for standIn, host := range s.all() {
		if time.Since(host.used) > shownFor {
			err = errors.Join(err, s.hide(standIn))
		}
	}
	return err
}

// change drops the whole table if it fails, since what that holds is then unknown.
func (s *showing) change(how func(*nftables.Conn, *nftables.Set, []nftables.SetElement) error, e nftables.SetElement) (err error) {
	if s.table == nil {
		err = s.open()
	}
	if err == nil {
		_ = s.table.socket.SetDeadline(time.Now().Add(checkEvery))
		err = cmp.Or(how(s.table.conn, s.real, []nftables.SetElement{e}), s.table.conn.Flush())
	}
	if err != nil {
		return explain("showing a guest's destination to the firewall", errors.Join(err, s.dropTable()))
	}
	return nil
}

func (s *showing) open() (err error) {
	if s.table, err = ownTable(shownTable); err != nil {
		return err
	}
	s.real = &nftables.Set{Table: shownTable, Name: "real", IsMap: true, KeyType: nftables.TypeIPAddr, DataType: nftables.TypeIPAddr}
	if err := s.table.conn.AddSet(s.real, nil); err != nil {
		return err
	}
	return fill(s.table.conn, shownTable, showingChains(s.real))
}

func (s *showing) dropTable() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.table != nil {
		err = s.table.close()
	}
	s.table = nil
	clear(s.hosts)
	return err
}

func (s *showing) close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.dropTable()
}

// showingChains lie just within the counting ones. The kernel's record of the flow keeps the stand-in meanwhile.
func showingChains(real *nftables.Set) []chain {
	const offset, size, checksum = 16, 4, 10
	var (
		ours  = slices.Concat(leavesBy(Device), hasDirection(originalDirection))
		sent  = &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size}
		meant = &expr.Ct{Register: 1, Key: expr.CtKeyDST, Direction: originalDirection}
		write = &expr.Payload{
			OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size,
			CsumType: expr.CsumTypeInet, CsumOffset: checksum, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR,
		}
	)
	lookUp := func(to uint32) expr.Any {
		return &expr.Lookup{SourceRegister: 1, DestRegister: to, IsDestRegSet: true, SetName: real.Name, SetID: real.ID}
	}
	return []chain{
		filter("show", nftables.ChainHookForward, nftables.ChainPolicyAccept, []rule{
			accept("the real address", ours, []expr.Any{sent, lookUp(2), meant, lookUp(1), write}),
			drop("what is of no flow", leavesBy(Device), []expr.Any{sent, lookUp(2)}),
		}).at(offeredPriority + 1),
		filter("hide", nftables.ChainHookForward, nftables.ChainPolicyAccept, []rule{
			accept("the stand-in again", ours, []expr.Any{meant, lookUp(2), write}),
		}).at(math.MaxInt16 - 1),
	}
}
