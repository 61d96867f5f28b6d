// Package hugepage has the system keep part of Go's heap in huge pages.
//
// A server that turns from one of thousands of sessions to the next misses the
// TLB as well as the cache, and in a virtual machine each miss walks two page
// tables. Many systems give huge pages only to those who ask, which Go does not.
package hugepage

// A Region is the addresses into which the heap grows first. The zero value has none.
type Region struct {
	start, size uintptr
	huge        bool
}

// Use says whether the region should have huge pages from now on. While it
// does, all of it that the heap has ever used may come to be resident.
func (r *Region) Use(huge bool) {
	if r.size > 0 && huge != r.huge {
		r.huge = huge
		r.advise()
	}
}
