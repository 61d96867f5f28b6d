package exit

import (
	"hash/maphash"
	"slices"
	"time"

	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

// holdSlack is how long after its RetryAfter a client has to get through.
const holdSlack = 10 * time.Second

// firstPacketWait keeps a session from expiring between its Welcome and the
// packet that takes it up.
const firstPacketWait = 3 * time.Second

// judge answers a Hello.
func (x *Exit) judge(r *join.Request, overloaded bool) (join.Welcome, fleet.Account) {
	if r.Inquiry {
		return join.Welcome{Verdict: join.Answer}, fleet.Account{}
	}
	h := &r.Hello
	account, err := x.verify(h)
	if err != nil {
		return join.Welcome{Verdict: join.Refused, Reason: "the account is not one of this network's"}, account
	}
	if w, barred := x.barred(account); barred {
		return w, account
	}
	seatInDoubt := (h.Intent == join.Start || h.Intent == join.Takeover) && x.displaceAbandoned(account, h.Intent == join.Start)

	e := x.sessions.lock(h.Session)
	defer x.sessions.unlock(e)
	now := x.now()
	e.ledger.Lapse(now, uint64(account.ID), h)
	e.expireIfDue(now)
	w := e.ledger.Judge(now, x.withForebears(), uint64(account.ID), h)
	w.IPv6 = x.env.Egress.HasIPv6()
	primary, linked := x.env.Mesh.Neighbour(h.Primary)
	standby, _ := x.env.Mesh.Neighbour(h.Standby)
	w.PrimaryGone, w.StandbyGone, w.BothDark = primary.Gone, standby.Gone && !standby.Returning, primary.Dark && standby.Dark
	if w.Verdict == join.NotHere || w.Verdict == join.Answer && !w.HasCopy {
		// For one of the session's own exits less than certainty will do. A primary has lost the streams
		// with its last run. A standby that still had its copy would take over, which resets them too.
		w.StandbyGone = w.StandbyGone || h.Primary == x.self.ID && standby.Refusing && !standby.Returning
		w.PrimaryGone = w.PrimaryGone || h.Standby == x.self.ID && primary.Refusing
	}
	switch w.Verdict {
	case join.Answer:
		w.PrimaryAlive, w.Overloaded = linked || h.Primary == x.self.ID, !x.hasCPU()
		if w.PrimaryIsolated, w.PrimaryParted = primary.Isolated, w.HasCopy && len(primary.Ways) > 0; w.PrimaryParted {
			w.Ways = x.relaysAmong(account, primary.Ways)
		}
		if w.HasCopy && linked && !w.PrimaryParted && x.mesh != nil {
			x.mesh.Doubt(h.Primary) // it misses a relay only once it has sent to it
		}
		if w.HasCopy && !w.PrimaryAlive && h.Standby == x.self.ID {
			x.offerTakeover(now, e, h, account, &w)
		}
	case join.Accepted:
		if refusal, refused := x.refuse(e, h, account, overloaded); refused {
			w = refusal
		}
		if w.Verdict == join.Refused && seatInDoubt {
			w = x.retryAfter(answerTime / 6)
		}
		if w.Verdict == join.RetryAfter {
			e.ledger.Hold(now, now+w.Wait+holdSlack)
			if e.live != nil {
				e.live.flush(now) // the standby's clock stops too
			}
		} else if w.Verdict == join.Accepted && e.live != nil {
			// Counted from the session's own deadline, so replays add no more.
			e.ledger.Hold(now, min(now, e.live.core.Expiry())+firstPacketWait)
			w.News = e.live.makeWayForRelays(now)
		}
	}
	if w.Verdict == join.Accepted && h.Intent == join.Takeover {
		w.Untouched = e.ledger.Seal(h)
	}
	return w, account
}

// relaysAmong returns those of an account's relays whose ids are in a sorted list.
func (x *Exit) relaysAmong(account fleet.Account, ids []uint16) (found []uint16) {
	for _, r := range x.env.Fleet.Relays(account).Ranked {
		if _, ok := slices.BinarySearch(ids, r.Relay.ID); ok {
			found = append(found, r.Relay.ID)
		}
	}
	return found
}

// verify returns a Hello's account. Its two signatures are a third of the cost
// of a join, so a session that has shown them once need not have them checked again.
func (x *Exit) verify(h *join.Hello) (fleet.Account, error) {
	e := x.sessions.lock(h.Session)
	if s := e.live; s != nil && s.credential == credentialOf(h) {
		defer x.sessions.unlock(e)
		return x.env.Fleet.Terms(s.account), nil
	}
	x.sessions.unlock(e)
	account, err := x.node.Authority.VerifySession(h.Token, h.Session, h.Proof)
	return x.env.Fleet.Terms(account), err
}

func credentialOf(h *join.Hello) uint64 { return maphash.Bytes(hashSeed, h.Token) }

// offerTakeover accepts a question as the takeover that it will most likely lead
// to, which saves the client a round trip. Like any offer, it may be left unused.
func (x *Exit) offerTakeover(now session.Time, e *entry, ask *join.Hello, account fleet.Account, w *join.Welcome) {
	h := *ask
	h.Intent = join.Takeover
	offer := e.ledger.Judge(now, x.self, uint64(account.ID), &h)
	if _, refused := x.refuse(e, &h, account, false); offer.Verdict == join.Accepted && !refused {
		*ask, w.Verdict, w.Ticket, w.Finals = h, offer.Verdict, offer.Ticket, offer.Finals
	}
}

// refuse gives the exit's own reasons for not accepting a Hello that is in
// order. A session that exists is only ever delayed; a new one is sent away.
func (x *Exit) refuse(e *entry, h *join.Hello, account fleet.Account, overloaded bool) (join.Welcome, bool) {
	switch {
	case overloaded:
		return x.retryAfter(2 * time.Second), true
	case !e.ledger.Opens(h):
		return join.Welcome{}, false
	case !x.env.Fleet.Ready():
		// It may not yet know of a revocation. This takes moments as a rule, so
		// it is not worth sending the client away unless another exit is ready.
		if other, ok := x.otherExit(); ok && h.Intent == join.Start {
			return join.Welcome{Verdict: join.Elsewhere, Card: other.Card, Reason: "the exit is starting"}, true
		}
		return x.retryAfter(200 * time.Millisecond), true
	case e.live == nil && x.shutOut(account, e.isNew(h)):
		x.accounts.sessions.Dropped(holder(account.ID))
		return atLimit(account), true
	case !e.isNew(h):
		return x.retryAfter(time.Second), x.memory.pressure() >= fullPressure
	case h.Intent != join.Start:
		return join.Welcome{Verdict: join.NotHere}, x.memory.pressure() >= someSocketsPressure
	}
	other, ok := x.otherExit()
	if err := x.Health(); err != nil {
		return join.Welcome{Verdict: join.Elsewhere, Card: other.Card, Reason: err.Error()}, true
	}
	if x.accounts.greedy(account, x.capacity()) {
		x.accounts.sessions.Dropped(holder(account.ID))
		return join.Welcome{Verdict: join.Elsewhere, Card: other.Card, Reason: "the account has its share of this exit"}, true
	}
	return join.Welcome{Verdict: join.Elsewhere, Card: other.Card, Reason: "another exit is less busy"}, ok && x.defersTo(other)
}

// defersTo decides whether a new session for which there is room goes to another exit.
// Some are let in regardless, since the client may be unable to reach the other.
// Where most exits are short of CPU each keeps its own, or the rest would be flooded.
func (x *Exit) defersTo(other mesh.Neighbour) bool {
	return x.strained() && x.straggling() && x.random.IntN(8) > 0 || x.busierThan(other) && x.believes()
}

// isNew reports whether h would open a session that the exit has no duty to serve.
func (e *entry) isNew(h *join.Hello) bool {
	role := e.ledger.Role()
	return e.ledger.Opens(h) && role != standby.Primary && role != standby.Copy
}

// hasRoom applies the hard limits again when an offer is taken up, or a client
// could gather offers first and use them all.
func (x *Exit) hasRoom(now session.Time, e *entry, o *offer) bool {
	switch {
	case e.live != nil || !e.ledger.Opens(&o.hello):
		return true
	case x.shutOut(o.account, e.isNew(&o.hello)):
		return false
	}
	return !e.isNew(&o.hello) || x.memory.pressure() < someSocketsPressure && x.accounts.mayStart(now, o.account)
}

// otherExit returns the emptier of two random exits that admit sessions. Always
// naming the emptiest would send every exit's overflow to the same place.
func (x *Exit) otherExit() (best mesh.Neighbour, ok bool) {
	peers, candidates := x.env.Mesh.Peers(), 0
	for _, i := range x.random.Perm(len(peers)) {
		n, alive := x.env.Mesh.Neighbour(peers[i].ID)
		if !alive || !n.Open {
			continue
		}
		if candidates++; candidates == 1 || fullness(n.Status, 0) < fullness(best.Status, 0) {
			best = n
		}
		if candidates == 2 {
			break
		}
	}
	return best, candidates > 0
}

// busierThan needs a clear margin, so that a small or even fleet moves nobody.
func (x *Exit) busierThan(other mesh.Neighbour) bool {
	ours := mesh.Status{Sessions: uint32(x.stats.sessions.Load()), Capacity: uint32(x.capacity())}
	return fullness(ours, 0) > 1.2*fullness(other.Status, 50)
}

// believes reports whether to act on another exit's word that it is emptier. Nothing
// checks that word, so it may draw one even share of this exit's new sessions at most.
// An exit is one of otherExit's two candidates in 2 draws of as many as there are peers.
func (x *Exit) believes() bool {
	peers := len(x.env.Mesh.Peers())
	return x.random.IntN(2*(peers+1)) < max(peers, 2)
}

// fullness is how full an exit would be with more sessions.
func fullness(s mesh.Status, more uint32) float64 {
	return float64(s.Sessions+more) / float64(max(s.Capacity, 1))
}
