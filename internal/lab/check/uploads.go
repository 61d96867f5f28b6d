package check

import "larchway.example/larchway/internal/lab/history"

// standstills cuts an application's stall at each moment when bytes of its upload arrived. That is progress
// only if the application had read all that the destination had written. Otherwise it was still owed a byte.
func (c *client) standstills(app record, stall history.Span) (pieces []history.Span) {
	dest, ok := c.dests[app.Stream.ID]
	if !ok {
		return []history.Span{stall}
	}
	from := stall.From
	for _, trickle := range dest.Stream.Trickles {
		if trickle.Wrote != stall.Read {
			continue
		}
		for _, arrival := range trickle.Arrivals {
			if arrival.After(from) && arrival.Before(stall.To) {
				pieces = append(pieces, history.Span{From: from, To: arrival})
				from = arrival
			}
		}
	}
	return append(pieces, history.Span{From: from, To: stall.To})
}
