package sockdiag

import (
	"encoding/binary"
	"encoding/hex"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// To ask sock_diag in another network namespace takes CAP_SYS_ADMIN. But anyone
// may read /proc/PID/net, which describes the namespace of that process.

// scanEvery is how often, at most, the processes are searched in vain for one address.
const scanEvery = time.Second

var tables = tableCache{holders: make(map[netip.Addr]*holder)}

// A tableCache lets connections from one address share the work.
type tableCache struct {
	mu      sync.Mutex
	holders map[netip.Addr]*holder
	// dirs is what the last scan of the processes found, which began at scannedAt.
	dirs      map[netip.Addr][]string
	scannedAt time.Time
	// homes has the /proc/PID/net in which a peer at each address was last found. It needs no mu.
	homes sync.Map
}

// A holder is the namespaces that have one address. As a rule there is one, or none.
type holder struct {
	dirs              []string // the /proc/PID/net of one process in each
	scannedAt, usedAt time.Time
	copies            map[string]tableCopy
}

type tableCopy struct {
	rows           map[ends][]Socket
	begun, staleAt time.Time
}

// find returns a socket as the table of that name showed it after since.
func (c *tableCache) find(name string, e ends, since time.Time) (s Socket, ok bool) {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	addr, now := e.from.Addr(), time.Now()
	h := c.holders[addr]
	if h == nil {
		maps.DeleteFunc(c.holders, func(_ netip.Addr, h *holder) bool { return now.Sub(h.usedAt) > scanEvery })
		h = &holder{dirs: c.dirs[addr], copies: make(map[string]tableCopy)}
		c.holders[addr] = h
	}
	h.usedAt = now
	var err error
	if last := h.copies[name]; last.begun.Before(since) || now.After(last.staleAt) {
		err = h.read(name, addr)
	}
	if err != nil || h.copies[name].rows[e] == nil && now.Sub(h.scannedAt) > scanEvery {
		if c.scannedAt.Before(asked) { // an earlier scan may be older than the socket's namespace
			c.scannedAt = time.Now()
			c.dirs = namespacesByAddress()
			c.forgetLostHomes()
		}
		h.dirs, h.scannedAt = c.dirs[addr], time.Now()
		_ = h.read(name, addr) // a process that has just ended shows nothing
	}
	if rows := h.copies[name].rows[e]; len(rows) == 1 { // of two, we cannot tell which is our peer
		if len(h.dirs) == 1 && h.dirs[0] != ownDir { // our own addresses may stand for others, by NAT
			c.homes.Store(addr, h.dirs[0])
		}
		return rows[0], true
	}
	return s, false
}

// forgetLostHomes follows a scan.
func (c *tableCache) forgetLostHomes() {
	for addr := range c.homes.Range {
		if len(c.dirs[addr.(netip.Addr)]) != 1 {
			c.homes.Delete(addr)
		}
	}
}

// closesNone reports that no socket at addr is closing. It can tell once find has found one there.
func (c *tableCache) closesNone(addr netip.Addr) bool {
	home, ok := c.homes.Load(addr)
	if !ok {
		return false
	}
	dir := home.(string)
	addrs, _ := addressesOf(dir) // a process that has ended has none
	if !slices.Contains(addrs, addr) {
		c.homes.Delete(addr)
		return false
	}
	return allEstablished(dir)
}

// read copies the rows of a table whose sockets are at addr. It fails if a process has ended.
func (h *holder) read(name string, addr netip.Addr) (failed error) {
	table := tableCopy{rows: make(map[ends][]Socket), begun: time.Now()}
	for _, dir := range h.dirs {
		text, err := os.ReadFile(dir + "/" + name)
		if err != nil && (name == "tcp" || unix.Access(dir+"/tcp", unix.F_OK) != nil) { // a kernel may lack IPv6
			failed = err
		}
		own := make(map[ends]Socket) // a table that grows while it is read repeats rows
		for line := range strings.Lines(string(text)) {
			if e, s, ok := parseRow(line); ok && e.from.Addr() == addr {
				own[e] = s
			}
		}
		for e, s := range own {
			table.rows[e] = append(table.rows[e], s)
		}
	}
	table.staleAt = time.Now().Add(tableShare * time.Since(table.begun))
	h.copies[name] = table
	return failed
}

// parseRow reads a line of the table tcp or tcp6. It leaves out what remains of a connection that is over.
func parseRow(line string) (e ends, s Socket, ok bool) {
	const local, remote, state, queues, uid, inode = 1, 2, 3, 4, 7, 9
	fields := strings.Fields(line)
	if len(fields) <= inode {
		return e, s, false
	}
	e = ends{parseEnd(fields[local]), parseEnd(fields[remote])}
	_, received, _ := strings.Cut(fields[queues], ":")
	// Only the heading has other words here, and it has no addresses either.
	unread, _ := strconv.ParseUint(received, 16, 32)
	owner, _ := strconv.ParseUint(fields[uid], 10, 32)
	is, _ := strconv.ParseUint(fields[state], 16, 8)
	s = Socket{UID: uint32(owner), Unread: uint32(unread), Orphan: fields[inode] == "0" && is != unix.BPF_TCP_ESTABLISHED}
	over := is == unix.BPF_TCP_TIME_WAIT || is == unix.BPF_TCP_FIN_WAIT2 && s.Orphan
	return e, s, e.from.IsValid() && e.to.IsValid() && !over
}

// parseEnd reads an address, which is written as 32-bit numbers in the machine's byte order, and its port.
func parseEnd(text string) netip.AddrPort {
	host, portText, _ := strings.Cut(text, ":")
	raw, err := hex.DecodeString(host)
	port, portErr := strconv.ParseUint(portText, 16, 16)
	if err != nil || portErr != nil {
		return netip.AddrPort{}
	}
	for word := raw; len(word) >= 4; word = word[4:] {
		binary.NativeEndian.PutUint32(word, binary.BigEndian.Uint32(word))
	}
	addr, _ := netip.AddrFromSlice(raw)
	return netip.AddrPortFrom(addr.Unmap(), uint16(port))
}
