package usage

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

const (
	// An exit makes some 20 calls a second to hand over, or one to each peer if that is fewer. It asks half as often.
	callGap = 50 * time.Millisecond
	// retryGap follows a call that failed, and refusedGap a sheet for which there was no room.
	retryGap, refusedGap = time.Second, 5 * time.Second
	// A peer is down, and gets a stand-in, once it has failed for downAfter.
	downAfter = 5 * time.Second
	// A peer's clock is asked for this often while the month is in dispute, and believed for clockLife.
	clockGap, clockLife = 5 * time.Second, time.Minute

	// A request is cut, at the end of a shard, when it has so many bytes.
	pageBytes = 256 << 10
	maxAsks   = 1 << 16
	// maxUsed bounds a keeper's answer, so that no sum wraps.
	maxUsed = 1 << 60
)

var errBadReply = errors.New("the exit's reply about use does not fit the request")

// A mark is what one peer last said of a sheet.
type mark struct {
	term uint32
	peer fleet.NodeID
	fate Fate
}

func (h *held) fateAt(p *peer) Fate {
	if i := slices.IndexFunc(h.marks, func(m mark) bool { return m.peer == p.id }); i >= 0 && h.marks[i].term == p.term.Load() {
		return h.marks[i].fate
	}
	return unknown
}

func (h *held) setMark(m mark) {
	h.marks = append(slices.DeleteFunc(h.marks, func(old mark) bool { return old.peer == m.peer }), m)
}

// A peer is another exit in service. This one goes through the shards of which the peer is a target, in passes,
// until it has heard of each sheet that the peer has stored it. An idle fleet therefore makes no calls.
type peer struct {
	k    *Keeper
	id   fleet.NodeID
	wake chan struct{}
	// term changes when the peer may have lost sheets, which voids the marks of earlier terms.
	term     atomic.Uint32
	troubled atomic.Int64  // the keeper's uptime when the term began, or a call last failed
	epoch    atomic.Uint64 // the peer's
	greeted  atomic.Uint64 // the epoch of this exit that it has heard
	dirty    atomic.Bool   // a pass is needed
	failing  atomic.Int64  // the keeper's uptime at the first of the calls that have failed, or zero

	mu       sync.Mutex
	asks     []fleet.AccountID
	itsClock time.Time
	heardAt  time.Time // by Config.Now

	// turn is held during a call, so that one connection is enough. It guards the rest.
	turn              chan struct{}
	cursor            sheet.Shard // where the pass under way goes on, or zero
	nextPass, nextAsk time.Duration
	nextClock         time.Duration
}

func newPeer(k *Keeper, id fleet.NodeID) *peer {
	p := &peer{k: k, id: id, wake: make(chan struct{}, 1), turn: make(chan struct{}, 1)}
	p.startOver()
	return p
}

func (p *peer) startOver() {
	p.troubled.Store(int64(p.k.uptime()))
	p.term.Store(p.k.terms.Add(1))
	p.dirty.Store(true)
}

func (p *peer) heardFrom(epoch uint64) {
	if was := p.epoch.Swap(epoch); was != epoch && was != 0 {
		p.startOver()
	}
}

func (p *peer) down() bool {
	since := time.Duration(p.failing.Load())
	return since != 0 && p.k.uptime()-since > downAfter
}

func (p *peer) clock(now time.Time) (time.Time, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	age := now.Sub(p.heardAt)
	return p.itsClock.Add(age), age < clockLife
}

func (p *peer) askSoon(id fleet.AccountID) {
	p.mu.Lock()
	if len(p.asks) < maxAsks {
		p.asks = append(p.asks, id)
	}
	p.mu.Unlock()
	p.wakeUp()
}

func (p *peer) wakeUp() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// nudge comes at each tick.
func (p *peer) nudge(watching bool) {
	if v := p.k.view.Load(); watching || p.dirty.Load() || p.failing.Load() != 0 || p.greeted.Load() != v.epoch || p.k.today.Load().disputed {
		p.wakeUp()
	}
}

func (p *peer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wake:
		}
		gap := callGap
		if more, _, err := p.exchange(ctx, false); err != nil {
			p.k.config.Log.Debug("a call about use failed", "exit", p.id, "error", err)
			gap = retryGap
		} else if more {
			p.wakeUp()
		}
		ctxtime.Sleep(ctx, gap)
	}
}

// hurry makes passes with no pause, until the peer has received all that it lacked.
// It reports whether it had to stop early though the peer was taking sheets.
func (p *peer) hurry(ctx context.Context) (unfinished bool) {
	for passes := 0; passes < 4; {
		more, lacks, err := p.exchange(ctx, true)
		if err != nil {
			return unfinished && ctx.Err() != nil
		}
		if !more && !lacks && passes > 0 {
			return false
		}
		if unfinished = unfinished || more || lacks; !more {
			passes++ // the first may have been begun before
		}
	}
	return true
}

func (p *peer) takeTurn(ctx context.Context) error {
	select {
	case p.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// pace is the time between passes.
func (v *view) pace() time.Duration { return max(tickEvery/2, callGap*time.Duration(len(v.peers))) }

// exchange makes one call, if there is anything to say. It reports whether the
// pass has more to go, and whether the peer lacks sheets that the next could bring.
func (p *peer) exchange(ctx context.Context, hurried bool) (more, lacks bool, err error) {
	if err := p.takeTurn(ctx); err != nil {
		return false, false, err
	}
	defer func() { <-p.turn }()
	k, v, now, term := p.k, p.k.view.Load(), p.k.uptime(), p.term.Load()
	failing := p.failing.Load() != 0
	r, about := new(Request), []*held(nil)
	if !failing || hurried { // or else an empty call finds out cheaply whether it is back
		if p.cursor > 0 || (hurried || now >= p.nextPass) && p.dirty.Swap(false) {
			p.nextPass = now + v.pace()
			about = p.fill(r, v, hurried)
		}
		r.Ask, r.Seats = p.questions(v, now), Seats{}
		for _, id := range r.Ask {
			k.addSeats(r.Seats, id, ownSeat)
		}
	}
	wantsClock := k.today.Load().disputed && (hurried || now >= p.nextClock)
	if len(about)+len(r.Ask) == 0 && !failing && !wantsClock && p.greeted.Load() == v.epoch {
		return false, false, nil
	}
	k.answers.RLock()
	forgotten := k.forgotten
	k.answers.RUnlock()
	reply, err := p.call(ctx, v, r)
	if err == nil && (len(reply.Fates) != len(about) || len(reply.Used) != len(r.Ask) || len(reply.Totals) != len(r.Ask)) {
		err = errBadReply
	}
	if err != nil {
		p.dirty.Store(true)
		return false, false, err
	}
	p.nextClock = now + clockGap
	lacks = p.noteFates(v, term, about, reply.Fates)
	for _, one := range about[:len(r.Sheets)] { // so that a peer can cause no more folds than there are sheets
		k.folds.add(one.Shard, reply.Clutter[one.Shard])
	}
	k.hearAnswers(forgotten, r.Ask, reply)
	k.hearSeats(reply.Seats, fromAKeeper)
	k.noteAnswered(r.Seats, p.id, reply.Informed)
	return p.cursor > 0 || failing, lacks, nil
}

// call needs the turn.
func (p *peer) call(ctx context.Context, v *view, r *Request) (*Reply, error) {
	r.Epoch = v.epoch
	began := p.k.uptime()
	reply, err := p.k.fleet.Call(ctx, p.id, r)
	if err != nil {
		if !errors.Is(ctx.Err(), context.Canceled) {
			p.failing.CompareAndSwap(0, int64(max(began, 1)))
			p.troubled.Store(int64(p.k.uptime()))
		}
		return nil, err
	}
	p.failing.Store(0)
	p.greeted.Store(v.epoch)
	p.heardFrom(reply.Epoch)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.itsClock, p.heardAt = time.Unix(reply.Clock, 0), p.k.config.Now()
	return reply, nil
}

// fill puts the next page of the pass in r, and returns the sheets in the order of the reply's fates.
func (p *peer) fill(r *Request, v *view, hurried bool) []*held {
	var sent, checked []*held
	k, from := p.k, p.cursor
	p.cursor = 0
	for _, s := range v.shards[p.id] {
		if s < from {
			continue
		} else if r.size+len(r.Check) >= pageBytes {
			p.cursor = s
			break
		}
		h := &k.holdings[s]
		h.mu.Lock()
		for _, set := range h.sets {
			for _, head := range set.All() {
				one := h.sheets[head.ID]
				switch fate := one.fateAt(p); {
				case fate >= guest:
				case one.Signer != k.self && !hurried && k.uptime()-one.came < 2*v.pace()+2*tickEvery:
					p.dirty.Store(true) // its origin is probably about to bring it there
				case (fate == lacking || fate == refused || fate == unknown && one.fresh) && r.size < 8*pageBytes:
					if whole, err := k.reader(h, nil)(head); err == nil {
						k.keys.pack(&r.Bundle, head.Key, whole.Bytes())
						sent = append(sent, one)
					}
				default:
					r.Check = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(r.Check, uint16(s)), uint64(head.ID))
					checked = append(checked, one)
				}
			}
		}
		h.mu.Unlock()
	}
	return append(sent, checked...)
}

// noteFates marks the sheets, and drops those that are now with all their keepers and not for this exit to keep.
func (p *peer) noteFates(v *view, term uint32, about []*held, fates []Fate) (lacks bool) {
	k, done := p.k, map[sheet.Shard]bool{}
	for i, one := range about {
		h, fate := &k.holdings[one.Shard], min(fates[i], covered)
		h.mu.Lock()
		if fate == covered && one.fresh {
			k.folds.add(one.Shard, mustFold) // which finds out whether it truly is
			fate = received
		}
		one.setMark(mark{term, p.id, fate})
		h.mu.Unlock()
		if fate < guest {
			p.dirty.Store(true)
		} else if !v.keeps(k.self, one.Shard) {
			done[one.Shard] = true
		}
		if lacks = lacks || fate == lacking || fate == refused; fate == refused {
			p.cursor, p.nextPass = 0, k.uptime()+refusedGap
		}
	}
	for s := range done {
		h := &k.holdings[s]
		h.mu.Lock()
		if v := k.view.Load(); !v.keeps(k.self, s) && len(v.keepers(s)) > 0 {
			k.dropLocked(h, func(one *held) bool {
				return !slices.ContainsFunc(v.keepers(s), func(id fleet.NodeID) bool { return one.fateAt(v.peers[id]) < kept })
			})
		}
		h.mu.Unlock()
	}
	return lacks
}

// questions returns the accounts that are new here, and now and then all that are in use.
func (p *peer) questions(v *view, now time.Duration) (ids []fleet.AccountID) {
	p.mu.Lock()
	ids, p.asks = p.asks, nil
	p.mu.Unlock()
	slices.Sort(ids)
	if ids = slices.Compact(ids); now >= p.nextAsk {
		p.nextAsk = now + 2*v.pace() - tickEvery/2
		for _, s := range v.shards[p.id] {
			ids = p.k.watched(ids, s)
		}
	}
	return ids
}

// hearAnswers ignores those that were asked for before others were forgotten, or that a keeper gave by another month or before it heard of a seizure.
func (k *Keeper) hearAnswers(forgotten int, asked []fleet.AccountID, reply *Reply) {
	k.answers.RLock()
	defer k.answers.RUnlock()
	if forgotten != k.forgotten || reply.Period != k.today.Load().period.From || reply.Seized < len(k.view.Load().seized) {
		return
	}
	for i, id := range asked {
		since := reply.Since[id]
		since.Bytes = min(since.Bytes, maxUsed)
		k.hear(id, Sum{Period: min(reply.Used[i], maxUsed), Total: min(reply.Totals[i], maxUsed), Since: since})
	}
}
