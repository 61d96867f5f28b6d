package exit

import (
	"sync"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/trunk"
)

var reports = sync.Pool{New: func() any { return new(steer.Report) }}

// onReport takes what a relay says of one join's packets. It begins with their first byte.
func (x *Exit) onReport(p trunk.Packet, slot join.Slot) {
	b, _ := x.bindings.find(p.Route, slot)
	if b == nil {
		x.family.passData(way{p.Route, slot}, []trunk.Packet{p})
		return
	}
	r := reports.Get().(*steer.Report)
	defer reports.Put(r)
	if !r.Parse(p.Data[1:]) {
		x.stats.junk.Add(1)
	} else if s := b.live.Load(); s != nil && !s.policed(x.now()) {
		s.do(func(now session.Time) { s.core.HandleReport(now, b.path, r) })
	}
}
