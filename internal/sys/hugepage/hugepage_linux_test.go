package hugepage

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"larchway.example/larchway/internal/base/testkit"
)

// advised reports whether the kernel has been asked for huge pages at p.
func advised(p *byte) bool {
	addr, inside := uintptr(unsafe.Pointer(p)), false
	for line := range strings.Lines(string(testkit.Must(os.ReadFile("/proc/self/smaps")))) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= addr && addr < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

func TestTheHeapGrowsIntoTheRegion(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip(err)
	}
	if testkit.RanApart(t) { // a heap that has been used has no need to grow
		return
	}
	r := Reserve(64 << 20)
	for _, huge := range []bool{true, false} {
		r.Use(huge)
		if later := make([]byte, 16<<20); advised(&later[len(later)-1]) != huge {
			t.Errorf("after Use(%v), new memory has the other advice", huge)
		}
	}
}
