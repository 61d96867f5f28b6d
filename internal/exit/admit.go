package exit

import (
	"hash/maphash"
	"slices"
	"time"

	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/exit/admission"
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
func (x *Exit) judge(r *join.Request) (join.Welcome, fleet.Account) {
	if r.Inquiry {
		return join.Welcome{Verdict: join.Answer}, fleet.Account{}
	}
	h, caughtUp := &r.Hello, x.env.Fleet.Ready()
	account, err := x.verify(h)
	if err != nil {
		return join.Welcome{Verdict: join.Refused, Reason: "the account is not one of this network's"}, account
	}
	if account.LinkState == fleet.LinkUnknown {
		return x.gate.NotYet(x.env.Mesh, h.Intent, "the exit has not heard of this link"), fleet.Account{}
	}
	if w, barred := bar(x.standing(account), x.dateFor(h.Session), caughtUp); barred {
		x.stateOffsets(h, account, &w)
		return w, account
	}
	seatInDoubt := (h.Intent == join.Start || h.Intent == join.Takeover) && x.displaceAbandoned(account, h.Intent == join.Start)

	e := x.sessions.lock(h.Session)
	defer x.sessions.unlock(e)
	now := x.now()
	e.ledger.Withdraw(uint64(account.ID), h)
	e.ledger.Lapse(now, uint64(account.ID), h)
	e.expireIfDue(now)
	if h.FinalsFrom > 0 { // its client has been told to go, and asks how far the streams got
		e.endIfTurnedOut(now, account)
	}
	w := e.ledger.Judge(now, x.withPredecessors(), uint64(account.ID), h)
	w.IPv6 = x.env.Egress.HasIPv6()
	primary, linked := x.env.Mesh.Neighbour(h.Primary)
	standby, _ := x.env.Mesh.Neighbour(h.Standby)
	w.Primary = join.ConditionOf(linked || h.Primary == x.self.ID, primary.Isolated, primary.Gone, primary.Refusing, primary.Dark && standby.Dark)
	w.StandbyGone, w.StandbyRefusing = standby.Gone && !standby.Returning, standby.Refusing
	switch w.Verdict {
	case join.Answer:
		w.Overloaded = !x.hasCPU()
		w.PrimaryParted = len(primary.Ways) > 0
		if w.PrimaryParted {
			w.Ways = x.relaysAmong(account, primary.Ways)
		}
		if linked && !w.PrimaryParted && x.mesh != nil {
			x.mesh.Doubt(h.Primary) // it misses a relay only once it has sent to it
		}
		if w.HasCopy && !w.Primary.Heard() && h.Standby == x.self.ID {
			x.offerTakeover(now, e, h, account, &w)
		}
	case join.NotHere:
		// The ledger that this leaves costs as much as that of a session which has ended.
		w.Uncopied = w.Uncopied && (e.ledger.Epoch() == h.Epoch || x.accounts.MayStart(now, account))
		if w.Uncopied {
			if e.live != nil { // of an earlier epoch
				e.live.teardown()
			}
			e.ledger.Annul(now, uint64(account.ID), h)
		}
	case join.Accepted:
		if refusal, refused := x.refuse(e, h, account); refused {
			w = refusal
		}
		if w.Verdict == join.Refused && seatInDoubt {
			w = x.gate.RetryAfter(answerTime / 6)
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
	if w.Verdict == join.Accepted && h.Intent != join.Resume && e.ledger.Opens(h) {
		w.FirstStandby = x.firstStandby(e, h)
		h.FirstStandby = w.FirstStandby // for the offer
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
	c := e.claimant
	x.sessions.unlock(e)
	if c != nil && c.credential == credentialOf(h) {
		return x.env.Fleet.Terms(c.account), nil
	}
	account, err := x.node.Authority.VerifySession(h.Token, h.Session, h.Proof)
	if err == nil && (h.Intent == join.Ask || h.Intent == join.Takeover) {
		e = x.sessions.lock(h.Session)
		e.claimant = &claimant{credentialOf(h), account}
		x.sessions.unlock(e)
	}
	return x.env.Fleet.Terms(account), err
}

// A claimant is a token whose signatures have been checked for one session.
type claimant struct {
	credential uint64
	account    fleet.Account
}

func credentialOf(h *join.Hello) uint64 { return maphash.Bytes(hashSeed, h.Token) }

// offerTakeover accepts a question as the takeover that it will most likely lead
// to, which saves the client a round trip. Like any offer, it may be left unused.
func (x *Exit) offerTakeover(now session.Time, e *entry, ask *join.Hello, account fleet.Account, w *join.Welcome) {
	h := *ask
	h.Intent = join.Takeover
	offer := e.ledger.Judge(now, x.self, uint64(account.ID), &h)
	if _, refused := x.refuse(e, &h, account); offer.Verdict == join.Accepted && !refused {
		*ask, w.Verdict, w.Ticket, w.Finals = h, offer.Verdict, offer.Ticket, offer.Finals
	}
}

// refuse gives the exit's own reasons for not accepting a Hello that is in order.
func (x *Exit) refuse(e *entry, h *join.Hello, account fleet.Account) (join.Welcome, bool) {
	load := x.admissionLoad()
	if x.family.keepsPlaceFor(account.ID) {
		load.Sessions = x.stats.sessions.Load()
	}
	switch {
	case !e.ledger.Opens(h):
		return join.Welcome{}, false
	case !load.CatchingUp && e.live == nil && x.shutOut(account, e.isNew(h)):
		x.accounts.Sessions.Dropped(accounts.Holder(account.ID))
		return atLimit(account), true
	}
	greedy := h.Intent == join.Start && e.isNew(h) && load.Err() == nil && x.accounts.Greedy(x.now(), account, load.Capacity)
	if greedy {
		x.accounts.Sessions.Dropped(accounts.Holder(account.ID))
	}
	return x.gate.Refuse(x.now(), load, x.env.Mesh, admission.Request{Intent: h.Intent, New: e.isNew(h), Greedy: greedy})
}

func (x *Exit) admissionLoad() admission.Load {
	return admission.Load{
		Draining: x.draining(), CatchingUp: !x.env.Fleet.Ready(), Pressure: x.memory.pressure(),
		Sessions: x.stats.sessions.Load() + x.family.unmovedCount.Load(), Capacity: x.capacity(), Strained: x.strained(), Saturated: x.saturated(),
		Faltered: int64(x.now()) < x.overload.falteredTo.Load(), Passing: x.passing.Load(),
	}
}

// Health returns nil if the exit has room for a new session, and else the reason.
func (x *Exit) Health() error {
	load := x.admissionLoad()
	load.Draining = x.stopping()
	return load.Err()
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
	case !e.isNew(&o.hello):
		return x.memory.pressure() < admission.Takeovers || x.passing.Load() < 2*admission.MostPassing(x.capacity())
	}
	return x.memory.pressure() < admission.SomeSockets && x.accounts.MayStart(now, o.account)
}
