package exit

import (
	"maps"
	"reflect"

	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/fleet/deny"
	logentry "larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/session"
)

// denials are the rows of the log that say what no exit may reach.
type denials = map[uint64]logentry.Cells

// followDenials applies the operator's rules if they are not the ones in was, and resets the streams that they forbid.
func (x *Exit) followDenials(was denials) (rows denials) {
	if rows = x.fleet.Records().Rows(logentry.Denials); reflect.DeepEqual(rows, was) {
		return rows
	}
	x.egress.SetDenied(deny.NewList(deny.Read(maps.All(rows))))
	x.egress.SetPages(deny.ReadPages(maps.All(rows)))
	x.update(func(s *live, now session.Time) {
		for _, st := range s.sortedStreams() {
			if tcp, ok := st.tcp.(*egress.TCP); ok && tcp.Denied() {
				st.abort(now, session.ReasonForbidden)
			}
		}
	})
	return rows
}
