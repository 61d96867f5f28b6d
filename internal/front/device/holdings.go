package device

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
)

// holdings has flows by the host that sends on them, so that a host with thousands displaces only its own. The zero value is empty.
type holdings struct {
	byHost map[netip.Addr][]*flow
	count  int
}

func (h *holdings) add(f *flow) {
	if h.byHost == nil {
		h.byHost = map[netip.Addr][]*flow{}
	}
	host := f.key.src.Addr()
	h.byHost[host] = append(h.byHost[host], f)
	h.count++
}

func (h *holdings) remove(f *flow) {
	host := f.key.src.Addr()
	h.byHost[host] = slices.DeleteFunc(h.byHost[host], func(other *flow) bool { return other == f })
	if len(h.byHost[host]) == 0 {
		delete(h.byHost, host)
	}
	h.count--
}

// leastNeeded returns the flow that would expire first, of the host that has the most. There must be one.
func (h *holdings) leastNeeded() *flow {
	most := slices.MaxFunc(slices.Collect(maps.Values(h.byHost)), func(a, b []*flow) int { return cmp.Compare(len(a), len(b)) })
	return slices.MinFunc(most, func(a, b *flow) int { return cmp.Compare(a.expiry(), b.expiry()) })
}
