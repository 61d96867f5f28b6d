package watch

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/operator"
)

const (
	// Memory is how far back the fleet's load is kept. A restart forgets it.
	Memory = 24 * time.Hour
	// A plot has about plotPoints, and each node's own has recentPoints.
	plotPoints, recentPoints = 360, 60
)

// A Point is the load of the exits that answered.
type Point struct {
	Time          int64   `json:"time"` // in Unix seconds
	Sessions      int     `json:"sessions"`
	BitsPerSecond int64   `json:"bits_per_second"`
	Fullness      float64 `json:"fullness"` // of the fullest
}

type history struct {
	points  []Point
	present *Point
	recent  map[fleet.NodeID][]int64 // replaced whole, so that a reader may keep it
}

func (h *history) add(s operator.Survey) {
	recent := map[fleet.NodeID][]int64{}
	note := func(n operator.NodeState) {
		past := h.recent[n.ID]
		recent[n.ID] = append(slices.Clone(past[max(len(past)-recentPoints+1, 0):]), n.Load.BitsPerSecond)
	}
	p := Point{Time: s.Time.Unix()}
	for _, e := range s.Exits {
		note(e.NodeState)
		p.Sessions += e.Load.Sessions
		p.BitsPerSecond += e.Load.BitsPerSecond
		p.Fullness = max(p.Fullness, e.Load.Fullness)
	}
	for _, r := range s.Relays {
		note(r.NodeState)
	}
	h.recent, h.present = recent, nil
	h.points = h.since(s.Time.Add(-Memory))
	if s.Answered > 0 { // otherwise the load is unknown, and not zero
		h.points, h.present = append(h.points, p), &p
	}
}

func (h *history) since(from time.Time) []Point {
	i := slices.IndexFunc(h.points, func(p Point) bool { return p.Time >= from.Unix() })
	if i < 0 {
		return nil
	}
	return h.points[i:]
}

// within keeps the peaks of points that it merges, since those are what an operator must provide for.
func (h *history) within(end time.Time, span time.Duration) []Point {
	step := max(int64(span.Seconds())/plotPoints, 1)
	merged := []Point{}
	for _, p := range h.since(end.Add(-span)) {
		n := len(merged) - 1
		if n < 0 || merged[n].Time/step != p.Time/step {
			merged = append(merged, p)
			continue
		}
		last := merged[n]
		merged[n] = Point{p.Time, max(last.Sessions, p.Sessions), max(last.BitsPerSecond, p.BitsPerSecond), max(last.Fullness, p.Fullness)}
	}
	return merged
}
