package device

import (
	"container/list"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"sync"
)

const (
	maxNames    = 8192
	standInBits = 27
)

// StandInRange is reserved, and routed nowhere.
var StandInRange = netip.PrefixFrom(netip.AddrFrom4([4]byte{240}), 32-standInBits)

// standIns remembers the names most recently used. No address is given out again
// until all have been, so one which an application kept, and we did not, leads
// nowhere and not to some other site. Their order is a secret shuffle, so an address
// says nothing of its name or of the others. The zero value is ready to use.
type standIns struct {
	mu     sync.Mutex
	seed   []byte    // of the shuffle
	issued uint32    // how many addresses have been given out
	used   list.List // of *standIn, the latest last
	byName map[string]*list.Element
	byAddr map[netip.Addr]*list.Element
	file   *standInFile // if not nil, outlasts a restart
}

type standIn struct {
	addr netip.Addr
	name string
	line int // of the file, where it was last written
}

func (t *standIns) assign(name string) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.byName[name]; e != nil {
		return t.useLocked(e).addr
	}
	addr := t.nextLocked()
	for t.byAddr[addr] != nil {
		addr = t.nextLocked()
	}
	t.recordLocked(t.putLocked(addr, name))
	return addr
}

func (t *standIns) lookUp(addr netip.Addr) (name string, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.byAddr[addr]; e != nil {
		return t.useLocked(e).name, true
	}
	return "", false
}

func (t *standIns) useLocked(e *list.Element) *standIn {
	t.used.MoveToBack(e)
	s := e.Value.(*standIn)
	if t.file != nil && t.file.lines-s.line > maxNames/2 { // or a restart would take it for old
		t.recordLocked(s)
	}
	return s
}

// putLocked adds a name, in place of whatever had it or its address.
func (t *standIns) putLocked(addr netip.Addr, name string) *standIn {
	if t.byName == nil {
		t.byName, t.byAddr = map[string]*list.Element{}, map[netip.Addr]*list.Element{}
	}
	t.forgetLocked(t.byName[name])
	t.forgetLocked(t.byAddr[addr])
	if t.used.Len() >= maxNames {
		t.forgetLocked(t.used.Front())
	}
	s := &standIn{addr: addr, name: name}
	e := t.used.PushBack(s)
	t.byName[name], t.byAddr[addr] = e, e
	return s
}

func (t *standIns) forgetLocked(e *list.Element) {
	if e != nil {
		s := t.used.Remove(e).(*standIn)
		delete(t.byName, s.name)
		delete(t.byAddr, s.addr)
	}
}

func (t *standIns) seedLocked() []byte {
	if t.seed == nil {
		t.seed = []byte(rand.Text())
	}
	return t.seed
}

// nextLocked shuffles the count with a Feistel network, each of whose rounds
// changes one bit by a hash of the others and then rotates.
func (t *standIns) nextLocked() netip.Addr {
	const all = 1<<standInBits - 1
	n, seed := t.issued&all, t.seedLocked()
	t.issued++
	for round := range byte(3 * standInBits) {
		var room [64]byte
		sum := sha256.Sum256(binary.BigEndian.AppendUint32(append(append(room[:0], seed...), round), n>>1))
		n = n>>1 | (n^uint32(sum[0]))&1<<(standInBits-1)
	}
	b := StandInRange.Addr().As4()
	binary.BigEndian.PutUint32(b[:], binary.BigEndian.Uint32(b[:])|n)
	return netip.AddrFrom4(b)
}
