package admission

import (
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/standby"
)

// Peers are the other exits, as a mesh.Mesh knows them.
type Peers interface {
	Peers() []standby.Peer
	Neighbour(exit uint16) (mesh.Neighbour, bool)
}

// Other returns the emptier of two random exits that admit sessions. Always
// naming the emptiest would send every exit's overflow to the same place.
func (g *Gate) Other(peers Peers) (best mesh.Neighbour, ok bool) {
	all, candidates := peers.Peers(), 0
	for _, i := range g.Random.Perm(len(all)) {
		n, alive := peers.Neighbour(all[i].ID)
		if !alive || !n.Open {
			continue
		}
		candidates++
		if candidates == 1 || fullness(n.Status, 0) < fullness(best.Status, 0) {
			best = n
		}
		if candidates == 2 {
			break
		}
	}
	return best, candidates > 0
}

// busierThan needs a clear margin, so that a small or even fleet moves nobody.
func (l Load) busierThan(other mesh.Neighbour) bool {
	ours := mesh.Status{Sessions: uint32(l.Sessions), Capacity: uint32(l.Capacity)}
	return fullness(ours, 0) > 1.2*fullness(other.Status, 50)
}

// believes reports whether to act on another exit's word that it is emptier. Nothing
// checks that word, so it may draw one even share of this exit's new sessions at most.
// An exit is one of Other's two candidates in 2 draws of as many as there are peers.
func (g *Gate) believes(peers int) bool {
	return g.Random.IntN(2*(peers+1)) < max(peers, 2)
}

// fullness is how full an exit would be with more sessions.
func fullness(s mesh.Status, more uint32) float64 {
	return float64(s.Sessions+more) / float64(max(s.Capacity, 1))
}

// defersTo decides whether a new session for which there is room goes to another exit.
// Some are let in regardless, since the client may be unable to reach the other.
// Where most exits are short of CPU each keeps its own, or the rest would be flooded.
func (g *Gate) defersTo(other mesh.Neighbour, l Load, peers Peers) bool {
	return l.Strained && MostAreOpen(peers) && g.Random.IntN(8) > 0 || l.busierThan(other) && g.believes(len(peers.Peers()))
}

// MostAreOpen reports whether most other exits admit sessions. Where many are short
// of CPU, the rest have little to spare, and moving sessions only adds work.
func MostAreOpen(peers Peers) bool { return 2*countOpen(peers) > len(peers.Peers()) }

// AnyIsOpen reports whether some other exit admits sessions.
func AnyIsOpen(peers Peers) bool { return countOpen(peers) > 0 }

func countOpen(peers Peers) (open int) {
	for _, p := range peers.Peers() {
		if n, ok := peers.Neighbour(p.ID); ok && n.Open {
			open++
		}
	}
	return open
}
