package device

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"larchway.example/larchway/internal/base/recent"
)

const (
	maxNames = 4096
	maxLines = 4 * maxNames
)

var standInRange = netip.MustParsePrefix("240.0.0.0/5") // reserved, and routed nowhere

// standIns remembers the names most recently used. An address is a hash of its
// name and not a counter, so that one which an application kept, and we did not,
// leads nowhere and not to some other site. The zero value is ready to use.
type standIns struct {
	mu    sync.Mutex
	names recent.Map[netip.Addr, string]
	file  *os.File // if not nil, has a line for each name
	lines int
}

// keepIn takes over the stand-ins that an earlier run left in a file, and adds
// new ones to it.
func (t *standIns) keepIn(path string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	text, _ := os.ReadFile(path) // OpenFile reports what is wrong
	lines := slices.Collect(strings.Lines(string(text)))
	for _, line := range lines[max(0, len(lines)-maxLines):] {
		first, name, _ := strings.Cut(line, " ")
		addr, err := netip.ParseAddr(first)
		if name, whole := strings.CutSuffix(name, "\n"); err == nil && whole {
			t.names.Put(addr, name, maxLines) // any of them may be in use
		}
	}
	var err error
	if t.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		t.rewriteLocked()
	}
	return err
}

func (t *standIns) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.file.Close()
	t.file = nil
}

// rewriteLocked drops the forgotten names from the file. Errors are ignored, here
// and in assign, since their only cost is a look-up after a restart.
func (t *standIns) rewriteLocked() {
	var text bytes.Buffer
	for addr, name := range t.names.All() {
		fmt.Fprintln(&text, addr, name)
	}
	_ = t.file.Truncate(0)
	_, _ = t.file.Write(text.Bytes())
	t.lines = t.names.Len()
}

func (t *standIns) assign(name string) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	hash := fnv.New32a()
	for {
		hash.Write([]byte(name)) // again after a collision
		b := standInRange.Addr().As4()
		binary.BigEndian.PutUint32(b[:], binary.BigEndian.Uint32(b[:])|hash.Sum32()>>standInRange.Bits())
		addr := netip.AddrFrom4(b)
		holder, taken := t.names.Get(addr)
		if taken && holder != name {
			continue
		}
		t.names.Put(addr, name, maxNames)
		if !taken && t.file != nil {
			_, _ = fmt.Fprintln(t.file, addr, name)
			if t.lines++; t.lines > max(maxLines, 2*t.names.Len()) {
				t.rewriteLocked()
			}
		}
		return addr
	}
}

func (t *standIns) lookUp(addr netip.Addr) (name string, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if name, ok = t.names.Get(addr); ok {
		t.names.Put(addr, name, maxNames)
	}
	return name, ok
}
