package sockdiag

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"io"
	"maps"
	"net"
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

const (
	// scanEvery is how often, at most, the processes are searched in vain for one address.
	scanEvery = time.Second
	// maxRoutes is how much of a namespace's routes is searched for its addresses.
	maxRoutes = 1 << 20
)

var tables = tableCache{holders: make(map[netip.Addr]*holder)}

// A tableCache lets connections from one address share the work.
type tableCache struct {
	mu      sync.Mutex
	holders map[netip.Addr]*holder

	directory map[netip.Addr][]string // as scanNamespaces last gave it
	staleAt   time.Time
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
	c.mu.Lock()
	defer c.mu.Unlock()
	addr, now := e.from.Addr(), time.Now()
	h := c.holders[addr]
	if h == nil {
		maps.DeleteFunc(c.holders, func(_ netip.Addr, h *holder) bool { return now.Sub(h.usedAt) > scanEvery })
		h = &holder{dirs: c.directory[addr], copies: make(map[string]tableCopy)}
		c.holders[addr] = h
	}
	h.usedAt = now
	var err error
	if last := h.copies[name]; last.begun.Before(since) || now.After(last.staleAt) {
		err = h.read(name, addr)
	}
	if err != nil || h.copies[name].rows[e] == nil && now.Sub(h.scannedAt) > scanEvery {
		if began := time.Now(); err != nil || began.After(c.staleAt) {
			c.directory, h.scannedAt = scanNamespaces(), began
			c.staleAt = time.Now().Add(tableShare * time.Since(began))
		}
		if dirs := c.directory[addr]; !slices.Equal(dirs, h.dirs) {
			h.dirs = dirs
			_ = h.read(name, addr) // a process that has just ended shows nothing
		}
	}
	if rows := h.copies[name].rows[e]; len(rows) == 1 { // of two, we cannot tell which is our peer
		return rows[0], true
	}
	return s, false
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

// scanNamespaces returns, for each address, the /proc/PID/net of one process in each namespace that has it.
func scanNamespaces() map[netip.Addr][]string {
	// Each namespace's files have inodes of their own. The link ns/net is for the process's owner alone.
	var file unix.Stat_t
	directory, seen := make(map[netip.Addr][]string), make(map[uint64]bool)
	add := func(dir string, addresses func(dir string) ([]netip.Addr, error)) {
		if unix.Stat(dir+"/tcp", &file) != nil || seen[file.Ino] {
			return
		}
		addrs, err := addresses(dir)
		seen[file.Ino] = err == nil
		for _, addr := range addrs {
			if !slices.Contains(directory[addr], dir) && !addr.IsLoopback() {
				directory[addr] = append(directory[addr], dir)
			}
		}
	}
	add("/proc/self/net", ownAddresses)
	processes, _ := os.ReadDir("/proc") // with none, nothing is found
	for _, p := range processes {
		if _, err := strconv.Atoi(p.Name()); err == nil {
			add("/proc/"+p.Name()+"/net", listedAddresses)
		}
	}
	return directory
}

// ownAddresses spares the reading of a router's many routes.
func ownAddresses(string) (addrs []netip.Addr, err error) {
	own, err := net.InterfaceAddrs()
	for _, a := range own {
		if subnet, err := netip.ParsePrefix(a.String()); err == nil {
			addrs = append(addrs, subnet.Addr())
		}
	}
	return addrs, err
}

func listedAddresses(dir string) (addrs []netip.Addr, err error) {
	routes, err := os.Open(dir + "/fib_trie")
	if err != nil {
		return nil, err
	}
	defer routes.Close()
	lines, leaf := bufio.NewScanner(io.LimitReader(routes, maxRoutes)), ""
	for lines.Scan() {
		line := strings.TrimSpace(lines.Text())
		if next, ok := strings.CutPrefix(line, "|-- "); ok {
			leaf = next
		} else if addr, err := netip.ParseAddr(leaf); err == nil && line == "/32 host LOCAL" {
			addrs = append(addrs, addr)
		}
	}
	if lines.Err() != nil {
		return nil, lines.Err()
	}
	list, _ := os.ReadFile(dir + "/if_inet6") // a kernel may lack IPv6
	for line := range strings.Lines(string(list)) {
		text, _, _ := strings.Cut(line, " ")
		raw, _ := hex.DecodeString(text) // what is no address is left out below
		if addr, ok := netip.AddrFromSlice(raw); ok {
			addrs = append(addrs, addr)
		}
	}
	return addrs, nil
}

// machineHasOrphans is quick, and counts the sockets of every namespace.
func machineHasOrphans() bool {
	text, err := os.ReadFile("/proc/net/sockstat")
	return err == nil && !strings.Contains(string(text), " orphan 0 ")
}
