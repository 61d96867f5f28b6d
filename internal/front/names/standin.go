package names

import (
	"container/list"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/recent"
)

const (
	maxNames  = 8192
	spareBits = 27

	// An address of usualRange rests until the second midnight after its name was forgotten.
	restDays = 2
	inUse    = math.MaxUint16
)

var (
	// usualRange is half of that for benchmarks (RFC 2544). It is routed nowhere, and every system sends to it.
	usualRange = netip.MustParsePrefix("198.19.0.0/16")
	// spareRange is reserved too, but Windows will not send to it. It serves while no usual address
	// is free, and in an outage on a machine with guests. Earlier releases gave out only these.
	spareRange = netip.PrefixFrom(netip.AddrFrom4([4]byte{240}), 32-spareBits)
)

// IsStandIn reports whether an address can only be a stand-in.
func IsStandIn(addr netip.Addr) bool { return usualRange.Contains(addr) || spareRange.Contains(addr) }

// standIns remembers the names most recently used. An address that an application kept, and we
// did not, must lead nowhere and not to some other site. So none is given out again until all of
// its range have been, and then the one that has rested longest, for a day at least. They come
// in a secret order, so an address says nothing of its name or of the others. The zero value is ready to use.
type standIns struct {
	mu sync.Mutex
	// lastUsed has the day of each usual address, in days since 1970: zero for never, or inUse.
	lastUsed  *[1 << 16]uint16
	place     place
	former    formerAddrs
	withheld  map[uint16]uint16 // the day that each such address had
	spareOnly bool
	ranOut    uint16    // the latest day on which none was free
	seed      []byte    // of the spare addresses' shuffle
	issued    uint32    // how many of those have been given out
	used      list.List // of *standIn, the latest last
	byName    map[string]*list.Element
	byAddr    map[netip.Addr]*list.Element
	file      *standInFile // if not nil, outlasts a restart
	uses      recent.Map[use, struct{}]
}

type standIn struct {
	addr netip.Addr
	name string
	line int // of the file, where it was last written
	// datagram is when an application last sent it one that may be a call's.
	datagram    time.Time
	anyDatagram time.Time // likewise, for any port
	asked       time.Time // when it was last given out
}

func (t *standIns) assign(name string) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.byName[name]
	if e != nil && usualRange.Contains(e.Value.(*standIn).addr) {
		return t.repeatLocked(e)
	}
	addr := t.restedLocked()
	if e != nil && !addr.IsValid() {
		return t.repeatLocked(e)
	}
	return t.issueLocked(addr, name)
}

// assignSpare is assign, but gives a name that has no address a spare one.
func (t *standIns) assignSpare(name string) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.byName[name]; e != nil {
		return t.repeatLocked(e)
	}
	return t.issueLocked(netip.Addr{}, name)
}

// repeatLocked gives out a name's address once more.
func (t *standIns) repeatLocked(e *list.Element) netip.Addr {
	s := t.useLocked(e)
	s.asked = time.Now()
	return s.addr
}

// issueLocked gives a name an address, or a spare one if that is not valid or not free.
func (t *standIns) issueLocked(addr netip.Addr, name string) netip.Addr {
	for !addr.IsValid() || t.byAddr[addr] != nil {
		addr = t.nextSpareLocked()
	}
	s := t.putLocked(addr, name)
	s.asked = time.Now()
	t.recordLocked(s)
	return addr
}

func today() uint16 { return uint16(time.Now().Unix() / (24 * 60 * 60)) }

func (t *standIns) lastUsedLocked() *[1 << 16]uint16 {
	if t.lastUsed == nil {
		t.lastUsed = new([1 << 16]uint16)
	}
	return t.lastUsed
}

// markLocked sets the day of an address, if it is a usual one.
func (t *standIns) markLocked(addr netip.Addr, day uint16) {
	if usualRange.Contains(addr) {
		t.lastUsedLocked()[numberOf(addr)] = max(day, 1)
	}
}

func (t *standIns) withhold(subnets []netip.Prefix) {
	t.mu.Lock()
	defer t.mu.Unlock()
	days := t.lastUsedLocked()
	for number, day := range t.withheld {
		days[number] = day
	}
	t.withheld, t.ranOut = map[uint16]uint16{}, 0
	for _, subnet := range subnets {
		if !subnet.Overlaps(usualRange) {
			continue
		} else if subnet.Bits() < usualRange.Bits() {
			subnet = usualRange
		}
		for addr := subnet.Masked().Addr(); subnet.Contains(addr); addr = addr.Next() {
			t.forgetLocked(t.byAddr[addr])
			if number := numberOf(addr); days[number] != inUse {
				t.withheld[number], days[number] = days[number], inUse
			}
		}
	}
}

// numberOf returns the last two bytes of a usual address.
func numberOf(addr netip.Addr) uint16 { return binary.BigEndian.Uint16(addr.AsSlice()[2:]) }

// restedLocked returns the usual address that has rested longest. It is not valid if none has long enough.
func (t *standIns) restedLocked() netip.Addr {
	if t.spareOnly || t.ranOut == today() {
		return netip.Addr{}
	}
	days, order, best := t.lastUsedLocked(), t.place.shuffled(), t.place.next
	for n := 1; n < len(order) && days[order[best]] != 0; n++ {
		if i := (t.place.next + n) % len(order); days[order[i]] < days[order[best]] {
			best = i
		}
	}
	if day := days[order[best]]; day != 0 && int(day)+restDays > int(today()) {
		t.ranOut = today()
		return netip.Addr{}
	}
	t.place.pass(best, t.heldLocked)
	b := usualRange.Addr().As4()
	binary.BigEndian.PutUint16(b[2:], order[best])
	return netip.AddrFrom4(b)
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

// putLocked gives a name an address, in place of whatever had that. An address that the name had still leads to it.
func (t *standIns) putLocked(addr netip.Addr, name string) *standIn {
	if t.byName == nil {
		t.byName, t.byAddr = map[string]*list.Element{}, map[netip.Addr]*list.Element{}
	}
	t.forgetLocked(t.byAddr[addr])
	if t.used.Len() >= maxNames {
		t.forgetLocked(t.leastNeededLocked())
	}
	s := &standIn{addr: addr, name: name}
	e := t.used.PushBack(s)
	t.byName[name], t.byAddr[addr] = e, e
	t.markLocked(addr, inUse)
	t.former.remove(addr)
	return s
}

func (t *standIns) forgetLocked(e *list.Element) {
	if e != nil {
		s := t.used.Remove(e).(*standIn)
		if t.byName[s.name] == e {
			delete(t.byName, s.name)
		}
		t.markLocked(s.addr, today())
		delete(t.byAddr, s.addr)
		if usualRange.Contains(s.addr) {
			t.former.add(numberOf(s.addr))
		}
	}
}

func (t *standIns) seedLocked() []byte {
	if t.seed == nil {
		t.seed = []byte(rand.Text())
	}
	return t.seed
}

// nextSpareLocked shuffles the count with a Feistel network, each of whose rounds
// changes one bit by a hash of the others and then rotates.
func (t *standIns) nextSpareLocked() netip.Addr {
	const all = 1<<spareBits - 1
	n, seed := t.issued&all, t.seedLocked()
	t.issued++
	for round := range byte(3 * spareBits) {
		var room [64]byte
		sum := sha256.Sum256(binary.BigEndian.AppendUint32(append(append(room[:0], seed...), round), n>>1))
		n = n>>1 | (n^uint32(sum[0]))&1<<(spareBits-1)
	}
	b := spareRange.Addr().As4()
	binary.BigEndian.PutUint32(b[:], binary.BigEndian.Uint32(b[:])|n)
	return netip.AddrFrom4(b)
}
