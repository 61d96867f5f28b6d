package swarm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/outgoing"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
)

const (
	// A liar tells its first lies at once, and then as many as exits will take.
	firstLies = 8
	lieEvery  = 10 * time.Second
	// lieTime is how long it waits for each to arrive.
	lieTime = 2 * time.Second
	// So many pings of a thousand bytes look to a relay like a freeze, and like a success.
	freezePings, successPings = 4, 15
)

// A liar is an account that reports the opposite of the truth about each of its
// relays in turn. It goes round the middlebox, so that neither loss nor the limit
// on dials slows it, but relays see it on the same network as honest subscribers.
type liar struct {
	worker     *worker
	invite     *fleet.Invite
	subscriber netip.Addr // whose provider it is on
	rng        *rand.Rand
}

// enlistLiars returns the worker's share of them.
func (w *worker) enlistLiars(dir string) (liars []*liar, err error) {
	var names []string
	for _, seat := range w.seats()[:int(float64(len(w.seats()))*w.plan.Liars/(1-w.plan.Liars))] {
		names = append(names, fmt.Sprint("liar", seat))
	}
	if names == nil {
		return nil, nil
	}
	a, err := authority.Open(dir)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	err = a.AddUsers(names, fleet.Account{}, func(_ string, invite *fleet.Invite) error {
		rng := rand.New(rand.NewPCG(w.plan.Seed, uint64(invite.Account.ID)))
		liars = append(liars, &liar{w, invite, w.plan.address(w.number, len(liars)), rng})
		return nil
	})
	return liars, err
}

// live has the liar arrive at some time in the ramp, and lie until the end.
func (l *liar) live(ctx context.Context) {
	w := l.worker
	ctx, cancel := context.WithDeadline(ctx, w.clock.date(w.plan.Length))
	defer cancel()
	w.clock.sleepUntil(ctx, time.Duration(l.rng.Int64N(int64(w.plan.Ramp)+1)))
	slander := []advice.Outcome{advice.Froze, advice.Unreachable}[l.rng.IntN(2)]
	for n := 0; n < firstLies || ctxtime.Sleep(ctx, lieEvery); n++ {
		relay, outcome := l.invite.Relays[n%len(l.invite.Relays)], slander
		switch t := w.box.Treatment(l.subscriber, relay.Addr); {
		case t.Blocked && !w.plan.SparedLiars:
			continue // it could not get there
		case t.Blocked, t.Freezes:
			outcome = advice.Worked
		}
		if l.lie(ctx, relay, outcome) == nil {
			w.lies.Add(1)
		}
	}
}

// An inbox is a carrier's handler that keeps the join packets.
type inbox chan []byte

func (inbox) Ended(error) {}

func (in inbox) Received(msgs []carrier.Message) {
	for _, m := range msgs {
		if m.Type == carrier.Data && len(in) < cap(in) {
			in <- bytes.Clone(m.Payload)
		}
	}
}

// lie starts a session through a relay, and reports on that relay.
func (l *liar) lie(ctx context.Context, relay fleet.Relay, outcome advice.Outcome) error {
	ctx, cancel := context.WithTimeout(ctx, lieTime)
	defer cancel()
	w, in := l.worker, make(inbox, 16)
	route := w.route(w.plan.Nodes[relay.ID-1])
	target, from := relay.Target(carrier.QUIC), route.From
	target.Addr = route.Real
	if route.Pool != nil {
		from = route.Pool(l.subscriber)
	}
	conn, err := outgoing.Dial(ctx, target, carrier.Options{LocalAddr: from}, in)
	if err != nil {
		return err
	}
	defer conn.Close()
	pings := freezePings
	if outcome == advice.Worked && w.plan.SparedLiars {
		pings = successPings
	}
	for range pings {
		conn.Send([]carrier.Message{{Type: carrier.Ping, Payload: make([]byte, 1000)}})
	}
	exit := l.invite.Exits[l.rng.IntN(len(l.invite.Exits))]
	send := func(p []byte) { conn.Send([]carrier.Message{{Type: carrier.Data, Exit: exit.ID, Payload: p}}) }
	keys, err := startSession(ctx, l.invite, exit.Key, send, in)
	if err != nil {
		return err
	}
	core := session.New(w.clock.now(), session.Config{Role: session.Client, Pool: budget.NewPool(clientMemory)})
	defer core.Close()
	core.AddPath(w.clock.now(), 0, session.Unordered, time.Millisecond, true)
	tell := func(kind session.NoteKind, body []byte) error {
		core.SetNote(w.clock.now(), kind, body)
		for buf := make([]byte, session.MaxPacket); !core.NoteDelivered(kind); {
			core.HandleTimeout(w.clock.now())
			for out, ok := core.PollPacket(w.clock.now(), buf); ok; out, ok = core.PollPacket(w.clock.now(), buf) {
				send(keys.Seal(nil, out.Number, buf[:out.Len]))
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(50 * time.Millisecond):
			case packet := <-in:
				if plaintext, number, err := keys.Open(nil, packet); err == nil {
					_ = core.HandlePacket(w.clock.now(), 0, number, plaintext) // an honest exit sends nothing wrong
				}
			}
		}
		return nil
	}
	report := advice.Report{Relay: relay.ID, At: advice.TagOf(relay.Addr), Kind: carrier.QUIC, Outcome: outcome}
	return errors.Join(tell(join.NoteReports, advice.MarshalReports([]advice.Report{report})), tell(join.NoteBallot, l.ballot().Marshal()), tell(join.NoteGoodbye, nil))
}

func startSession(ctx context.Context, invite *fleet.Invite, exitKey [32]byte, send func([]byte), in inbox) (*join.Keys, error) {
	hello, err := startHello(invite, exitKey, 0)
	if err != nil {
		return nil, err
	}
	send(hello.Packet())
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case packet := <-in:
		welcome, keys, err := hello.Finish(packet)
		if err == nil && keys == nil {
			err = fmt.Errorf("the exit answered %v", welcome.Verdict)
		}
		return keys, err
	}
}
