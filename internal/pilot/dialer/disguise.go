package dialer

import (
	"math"
	"slices"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// A dial wears the plain disguise of its kind for as long as that is likely to outlive a freeze.
// Otherwise it takes the disguise with the best chance. Each chance starts from a prior,
// which the fleet's leads move, and then the client's own freezes.

// The chances that a disguise works, with no word of it. All but the first are for a network
// that freezes the plain one. They are judgements, and were fitted to no network.
const (
	priorPlain     = 0.8
	priorOtherKind = 0.15
	priorBorrowed  = 0.1
	// A name is less often allowed over UDP than over TCP.
	priorBorrowedUDP = 0.02
	// A kind that has just frozen with another browser's hello seldom lasts with the relay's own.
	priorOwnBrowser = 0.02
)

const (
	// certain is the chance of a disguise that worked when it was last tried.
	certain = 0.98
	// From promising on, a disguise is worth any dial. Below hopeless, it is not worth a longer handshake.
	promising, hopeless = 0.35, 0.03
	// A freeze multiplies a disguise's odds by one of these. Many networks freeze only some addresses.
	oddsOwnName, oddsBorrowed = 0.55, 0.15
	// preferred is by how much a relay's own name, its own browser and an unordered kind each make up for a lower chance.
	preferred = 1.2
)

// A prospect is a disguise that a dial may wear.
type prospect struct {
	carrier.Disguise
	chance  float64
	small   bool // it has worked with the small hello
	evasive bool // as in pool.Dial
}

func (p prospect) promising() bool { return p.evasive && p.chance >= promising }

// evade returns the disguise for a dial that would be of that kind if nothing froze.
func (s *Situation) evade(kind carrier.Kind) prospect {
	_, overdue := s.overdueKind()
	open := func(other carrier.Kind) bool { return !overdue && s.objections(other) <= s.objections(kind) }
	best := s.bestProspect(kind, open)
	if messenger := s.cheapest(func(k carrier.Kind) float64 { return float64(k.RoundTrips()) }); s.needsNews(best) && open(messenger) && s.History.answered[messenger] {
		return s.bestOf(messenger)
	}
	return best
}

// disguise completes w with one of its kind.
func (s *Situation) disguise(w *want) {
	if w.prospect.Kind != w.Dial.Kind {
		w.prospect = s.bestOf(w.Dial.Kind)
	}
	p := w.prospect
	w.Dial.Disguise, w.Dial.Evasive = p.Disguise, p.evasive
	// A lean hello is no browser's, so it would be no fair test of a name.
	w.Dial.Lean = w.Dial.Lean && !p.promising() && (!p.evasive || p.Name == "")
}

func (s *Situation) bestOf(kind carrier.Kind) prospect {
	return s.bestProspect(kind, func(carrier.Kind) bool { return false })
}

// bestProspect chooses among the disguises of a kind, and those of the others that are open.
func (s *Situation) bestProspect(kind carrier.Kind, open func(carrier.Kind) bool) prospect {
	best := s.prospect(carrier.Disguise{Kind: kind})
	if best.chance < 0.5 {
		highest := s.worth(best)
		for other := range s.kinds() {
			if other != kind && !open(other) {
				continue
			}
			for _, d := range s.disguises(other) {
				if p := s.prospect(d); s.worth(p) > highest && !d.Usual() && (other == kind && d.Name != "" || p.chance >= hopeless) {
					best, highest = p, s.worth(p)
				}
			}
		}
	}
	best.evasive = !best.Usual() && best.chance >= hopeless && (!best.Plain() || s.prospect(carrier.Disguise{}).chance < priorOtherKind)
	best.small = best.small || s.fullHelloStalls() || best.evasive && best.Name == "" && s.countsPackets()
	return best
}

// disguises returns those of a kind in which some relay can be dialled.
func (s *Situation) disguises(kind carrier.Kind) (all []carrier.Disguise) {
	names, relays := []string{""}, s.Directory.Relays()
	if slices.ContainsFunc(relays, func(r fleet.Relay) bool { return r.TakesAnyName() }) {
		names = append(names, s.Directory.Names()...)
	}
	for _, name := range names {
		all = append(all, carrier.Disguise{Kind: kind, Name: name})
	}
	for _, browser := range kind.Browsers() {
		if slices.ContainsFunc(relays, func(r fleet.Relay) bool { return r.Fingerprint.Current() != browser }) {
			for _, name := range names {
				all = append(all, carrier.Disguise{Kind: kind, Name: name, Swapped: true, Browser: browser})
			}
		}
	}
	return all
}

// worth ranks a prospect. The highest wins.
func (s *Situation) worth(p prospect) float64 {
	worth := p.chance
	for _, better := range []bool{p.Name == "", !p.Swapped, !p.Kind.Ordered()} {
		if better {
			worth *= preferred
		}
	}
	if h := s.History; h.anyAnswered() && !h.answered[p.Kind] && !p.Kind.Ordered() {
		worth /= 5 // it may be blocked as well
	}
	if p.Swapped && p.chance < promising && (s.History.luck%5 < 2 || p.Name == "") {
		worth *= preferred * preferred // so two trials of a name in five change the browser too, as does the first of a kind
	}
	if p.Name == "" && p.chance < preferred*priorOtherKind && len(s.Directory.Names()) > 0 && s.History.luck%4 > 0 {
		worth /= 3 // or a whole crowd would make the same trial first
	}
	for _, c := range s.Pool.Carriers {
		if p.Name != "" && c.Disguise.Name == p.Name && c.State != pool.Failed {
			worth /= 1.1 // carriers with different names do not all freeze when the censor's list changes
		}
	}
	return worth
}

// prospect weighs all that is known of a disguise.
func (s *Situation) prospect(d carrier.Disguise) prospect {
	own, lead := s.History.Record.Trial(s.Now, d), s.lead(d)
	if own.Worked() {
		return prospect{Disguise: d, chance: certain, small: own.Small && s.History.Record.Contested()}
	}
	prior := s.prior(d)
	chance := lead.Chance(prior)
	if chance > prior && !d.Plain() {
		chance = prior + (chance-prior)*s.credence()
	}
	return prospect{Disguise: d, chance: s.afterFreezes(d, chance), small: lead.Small}
}

func (s *Situation) prior(d carrier.Disguise) float64 {
	if own := s.History.Record.Trial(s.Now, d); own != nil && own.Lasted {
		return priorPlain // its carriers may only have been lost with the link
	}
	if d.Plain() {
		// Most censors freeze every kind alike.
		prior := priorPlain
		for kind := range s.kinds() {
			if other := (carrier.Disguise{Kind: kind}); other != d && !s.History.Record.Trial(s.Now, other).Worked() {
				prior = min(prior, s.afterFreezes(other, s.lead(other).Chance(priorPlain)))
			}
		}
		swapped := func(t ways.Trial) bool {
			return t.Kind == d.Kind && t.Swapped && t.Name == "" && !t.Worked() && s.Now < t.At+2*dial.Window
		}
		if s.History.allFreeze && slices.ContainsFunc(s.History.Record.Trials(), swapped) {
			return priorOwnBrowser
		}
		return max(prior, priorOtherKind)
	}
	if d.Name == "" {
		return priorOtherKind
	}
	prior := priorBorrowed
	if d.Kind.Transport() == carrier.UDP {
		prior = priorBorrowedUDP
	}
	if slices.ContainsFunc(s.History.Record.Trials(), func(t ways.Trial) bool { return t.Name == d.Name && !t.Worked() }) {
		prior *= 0.6
	}
	return prior
}

// lead returns the fleet's word on a disguise. The poll is only what accounts say, so it
// cannot condemn a plain one that relays have seen to work.
func (s *Situation) lead(d carrier.Disguise) advice.Lead {
	works := func(r fleet.Relay) bool { return s.Directory.Advice(r.Addr, d.Kind).Verdict == advice.Works }
	leads := s.Directory.Leads()
	i := slices.IndexFunc(leads, func(l advice.Lead) bool { return l.Disguise == d })
	if i < 0 || d.Plain() && leads[i].Against > leads[i].For && slices.ContainsFunc(s.Directory.Relays(), works) {
		return advice.Lead{}
	}
	return leads[i]
}

// Doomed reports whether the fleet has found that a disguise freezes, at whichever relay.
func (s *Situation) Doomed(d carrier.Disguise) bool {
	return s.lead(d).Chance(priorPlain) < priorOtherKind
}

// credence halves for each recent freeze of a disguise that the fleet vouches for. Its leads are then likely to be out of date.
func (s *Situation) credence() float64 {
	surprises := 0
	for _, l := range s.Directory.Leads() {
		if own := s.History.Record.Trial(s.Now, l.Disguise); l.Chance(0) >= promising && own != nil && s.Now < own.At+2*dial.Window {
			surprises += own.Freezes
		}
	}
	return math.Pow(0.5, float64(surprises))
}

// afterFreezes lowers a disguise's chance by those that the client has met, or seems to be meeting.
func (s *Situation) afterFreezes(d carrier.Disguise, chance float64) float64 {
	var freezes float64
	if own := s.History.Record.Trial(s.Now, d); own != nil {
		if freezes = float64(own.Freezes); s.Now > own.Rested() && !d.Plain() {
			freezes = min(freezes, 0.5)
		}
	}
	for _, c := range s.Pool.Carriers {
		if c.Disguise == d && c.Alive() && c.FrozeAtOnce(s.Now) && !s.Pool.Congested {
			freezes += float64(s.History.freezesOf(s.Now, c))
		}
	}
	for _, t := range s.History.tries {
		if t.disguise == d && !d.Plain() && t.stage == ways.Handshake && s.Now > t.at+trialTime {
			freezes += 0.25 // its handshake may have used up the allowance
		}
	}
	each := oddsBorrowed
	if d.Name == "" {
		each = oddsOwnName
	}
	chance = min(chance, certain)
	weight := chance * math.Pow(each, freezes)
	return weight / (weight + 1 - chance)
}

// wears reports whether a way is in that disguise.
func wears(way ways.Way, d carrier.Disguise) bool {
	return way.Kind == d.Kind && (d.Name == "" || way.Name == d.Name)
}
