package swarm

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/outgoing"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/trunk"
)

// What the misbehaving parties do to each exit, or each node, of the plan.
const (
	replayCarriers   = 200 // in all, of an account that may have one session
	replaysPerSecond = 2000
	greedySessions   = 24 // of an account with the default terms, each opening all its streams
	relayPerSecond   = 2000
	junkPerSecond    = 5000
	idleAtExit       = 400 // connections to each of its TCP ports
	idleAtRelay      = 50

	abuseTick  = 10 * time.Millisecond
	roleAbuser = "abuser"
)

// An abuse is two accounts, a relay and a stranger that take all they can of the
// run's own fleet. They are not behind the middlebox, and nobody judges their service.
type abuse struct {
	plan            *Plan
	limited, greedy *fleet.Invite
	relay           *nodefile.Node
	exits           []trunk.Exit
	hellos          map[uint16][][]byte // by exit: one for each slot, signed by the limited account
	tasks           sync.WaitGroup
}

// abuse runs the abuser, whose thousands of descriptors need a process of their own.
// Near the end it asks the exits about their shared tables, as an operator would.
func (m *Machine) abuse(ctx context.Context, s Step, r *Result) error {
	m.clock.sleepUntil(ctx, s.At-choiceLead)
	op, err := openOperator(filepath.Join(m.Dir, netDir))
	if err != nil {
		return err
	}
	p, err := m.spawn(roleAbuser, roleAbuser, "lab", "swarm", roleAbuser, m.PlanDir, m.Dir)
	if err != nil {
		return err
	}
	m.clock.sleepUntil(ctx, s.Until-min(choiceLead, s.For/2))
	for _, e := range op.Survey(ctx).Exits {
		if e.Error != "" {
			r.Shares = append(r.Shares, e.Name+" did not answer: "+e.Error)
		}
		for _, report := range e.Load.Shares {
			r.Shares = append(r.Shares, fmt.Sprintf("%s %v", e.Name, report))
		}
	}
	select {
	case <-p.Done():
	case <-ctx.Done():
	}
	r.Shares = append(r.Shares, strings.TrimSpace(string(m.release(roleAbuser).Tail())))
	return nil
}

func openOperator(dir string) (*operator.Operator, error) {
	a, err := authority.Open(dir)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	return operator.New(a)
}

// Misbehave is the whole life of the abuser's process, which a Machine starts.
func Misbehave(ctx context.Context, planDir, dir string) error {
	plan, err := LoadPlan(planDir)
	if err != nil {
		return err
	}
	c, err := plan.awaitStart(ctx)
	if err != nil {
		return err
	}
	s, ok := plan.find(Abuse)
	if !ok {
		return errors.New("the plan has no abuse in it")
	}
	return (&abuse{plan: plan, hellos: map[uint16][][]byte{}}).play(ctx, c, s, dir)
}

func (a *abuse) play(ctx context.Context, c clock, s Step, dir string) error {
	if err := a.enlist(filepath.Join(dir, netDir)); err != nil {
		return err
	}
	sink, err := net.Listen("tcp", netip.AddrPortFrom(a.plan.ExitHosts[0], 0).String())
	if err != nil {
		return err
	}
	go serveEndlessly(sink)
	c.sleepUntil(ctx, s.At)
	ctx, cancel := context.WithDeadline(ctx, c.date(s.Until))
	defer a.tasks.Wait()
	defer sink.Close()
	defer cancel()

	a.replayHellos(ctx)
	a.hoard(ctx, sink.Addr().String())
	a.knock(ctx)
	if err := a.inventCarriers(ctx); err != nil {
		return err
	}
	<-ctx.Done()
	_, err = fmt.Printf("The limited account is %v, the greedy one %v, and the relay %d.\n", a.limited.Account.ID, a.greedy.Account.ID, a.relay.ID)
	return err
}

func (a *abuse) enlist(dir string) error {
	auth, err := authority.Open(dir)
	if err != nil {
		return err
	}
	defer auth.Close()
	a.limited, err = auth.AddUser("limited", fleet.Account{MaxSessions: 1, RateKbit: 500})
	if err != nil {
		return err
	}
	a.greedy, err = auth.AddUser("greedy", fleet.Account{})
	if err != nil {
		return err
	}
	for _, invite := range []*fleet.Invite{a.limited, a.greedy} {
		for i := range invite.Relays {
			r := &invite.Relays[i]
			r.Addr, r.Revision = a.plan.Nodes[r.ID-1].Listen, r.Revision+1
		}
	}
	for _, n := range auth.Nodes()[:a.plan.Exits] {
		a.exits = append(a.exits, trunk.Exit{ID: n.ID, Addr: n.Addr, Key: n.Record.Exit.Key})
		a.hellos[n.ID], err = startHellos(a.limited, n.Record.Exit.Key)
		if err != nil {
			return err
		}
	}
	// Its record is never spread, so no client is sent to this address.
	a.relay, err = auth.AddNode(authority.NodeSpec{Role: fleet.RoleRelay, Name: "rogue", Addr: netip.AddrPortFrom(a.plan.Origins[0].Addr(), noticePort)}, "")
	return err
}

func startHellos(invite *fleet.Invite, exitKey [32]byte) (hellos [][]byte, err error) {
	for slot := range join.Slot(join.Slots) {
		i, err := startHello(invite, exitKey, slot)
		if err != nil {
			return nil, err
		}
		hellos = append(hellos, i.Packet())
	}
	return hellos, nil
}

// startHello begins the handshake of a new session.
func startHello(invite *fleet.Invite, exitKey [32]byte, slot join.Slot) (*join.Initiator, error) {
	var seed [32]byte
	rand.Read(seed[:])
	key := join.NewKey(seed)
	return join.Initiate(exitKey, slot, join.Hello{Key: key, Token: invite.Token, Proof: invite.Key.Prove(key.Session()), Urgent: true, FirstStream: 1})
}

// repeat calls do with 0, 1, 2 and so on, so many times a second, until ctx ends.
func (a *abuse) repeat(ctx context.Context, perSecond int, do func(n int)) {
	a.tasks.Go(func() {
		for start, n := time.Now(), 0; ctxtime.Sleep(ctx, abuseTick); {
			for ; n < int(time.Since(start).Seconds()*float64(perSecond)) && ctx.Err() == nil; n++ {
				do(n)
			}
		}
	})
}

// hello returns the nth of an endless series for every exit.
func (a *abuse) hello(n int) carrier.Message {
	exit := uint16(1 + n%a.plan.Exits)
	return carrier.Message{Type: carrier.Data, Exit: exit, Payload: a.hellos[exit][n/a.plan.Exits%join.Slots]}
}

type deaf struct{}

func (deaf) Received([]carrier.Message) {}
func (deaf) Ended(error)                {}

// replayHellos has the limited account fill the tables of pending joins.
func (a *abuse) replayHellos(ctx context.Context) {
	for i := range replayCarriers {
		a.tasks.Go(func() {
			relay := a.limited.Relays[i%len(a.limited.Relays)]
			ctxtime.Sleep(ctx, time.Duration(i)*abuseTick)
			if conn, err := outgoing.Dial(ctx, relay.Target(carrier.QUIC), carrier.Options{}, deaf{}); err == nil {
				context.AfterFunc(ctx, func() { conn.Close() })
				a.repeat(ctx, replaysPerSecond*a.plan.Exits/replayCarriers, func(n int) { conn.Send([]carrier.Message{a.hello(n)}) })
			}
		})
	}
}

// hoard has the greedy account open every stream that it can, and read nothing.
func (a *abuse) hoard(ctx context.Context, sink string) {
	for range greedySessions * a.plan.Exits {
		a.tasks.Go(func() {
			c, err := client.New(client.Config{Invite: a.greedy.String(), MemoryLimit: clientMemory})
			if err != nil {
				return
			}
			defer c.Close()
			for range client.MaxStreams {
				if conn, err := c.DialContext(ctx, "tcp", sink); err == nil {
					defer conn.Close()
					_, _ = conn.Write([]byte{0})
				}
			}
			<-ctx.Done()
		})
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { return len(p), nil }

func serveEndlessly(l net.Listener) {
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(abuseTick) // out of descriptors
			continue
		}
		go func() {
			defer conn.Close()
			_ = conn.(*net.TCPConn).SetWriteBuffer(16 << 10) // or thousands of them would exhaust the machine
			_, _ = io.Copy(conn, zeros{})
		}()
	}
}

// inventCarriers has a relay replay Hellos, each on a new carrier from a new network.
func (a *abuse) inventCarriers(ctx context.Context) error {
	d, err := trunk.NewDialer(trunk.DialConfig{
		Identity: a.relay.Identity, Received: func([]carrier.Envelope) {},
		Label: func(e *carrier.Envelope) uint32 { return uint32(e.Carrier) },
	})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { d.Close() })
	a.repeat(ctx, relayPerSecond*a.plan.Exits, func(n int) {
		d.Forward([]carrier.Envelope{{Carrier: carrier.ID(n), Message: a.hello(n)}}, func(*carrier.Envelope) {})
	})
	return d.SetExits(a.exits)
}

// knock has a stranger hold idle connections to every port, and send junk to the trunks.
func (a *abuse) knock(ctx context.Context) {
	for _, n := range a.plan.relays() {
		a.holdIdle(ctx, n.Listen, idleAtRelay)
	}
	for _, n := range a.plan.exits() {
		a.holdIdle(ctx, n.Listen, idleAtExit)
		a.holdIdle(ctx, fleet.DirectoryAddr(n.Listen), idleAtExit)
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(n.Listen))
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		junk := make([]byte, 300)
		a.repeat(ctx, junkPerSecond, func(n int) {
			rand.Read(junk)
			_, _ = conn.Write(junk[:1+n%len(junk)])
		})
	}
}

// holdIdle keeps so many connections open, and replaces each that is closed, a second later.
func (a *abuse) holdIdle(ctx context.Context, to netip.AddrPort, n int) {
	var d net.Dialer
	if to.Addr().IsLoopback() {
		d.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)} // or it would pass for the fleet's own machine
	}
	for range n {
		a.tasks.Go(func() {
			for ok := true; ok; ok = ctxtime.Sleep(ctx, time.Second) {
				if conn, err := d.DialContext(ctx, "tcp", to.String()); err == nil {
					stop := context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = io.Copy(io.Discard, conn)
					stop()
					conn.Close()
				}
			}
		})
	}
}
