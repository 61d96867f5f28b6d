package sim

import (
	"iter"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/schedule"
	"larchway.example/larchway/internal/lab/traffic"
	"larchway.example/larchway/internal/pilot"
)

// Replay runs the faults and the users of a chaos run on the virtual clock. Its
// clients have no wall clock to step, and an old state folder is an empty one.
func Replay(c schedule.Config, network string, o Options) (Result, error) {
	if err := c.Validate(); err != nil {
		return Result{}, err
	}
	p := plan{network: network, exits: c.Exits, zones: 1, meshLag: time.Millisecond, drainTime: schedule.DrainTime}
	w, err := newWorld(p, c.Seed, o)
	if err != nil {
		return Result{}, err
	}
	w.OnEvent = w.observe
	w.guard(func() {
		addrs := w.Relays()[:min(c.Relays, len(w.Relays()))]
		for len(addrs) < c.Relays {
			last := addrs[len(addrs)-1]
			addrs = append(addrs, netip.AddrPortFrom(last.Addr().Next(), last.Port()))
		}
		w.addRelays(addrs)
		w.addExits(p)
		w.Run(warmUp)
		for range c.Clients {
			w.addClient(w.Random.Perm(p.exits)).start(false)
		}
		w.Run(replayLead)
		for i, client := range w.clients {
			defer client.follow(c.User(i))()
		}
		for _, s := range c.Plan() {
			w.schedule(s.At, func() { w.do(s, network) })
		}
		w.outlast(c.For)
	})
	w.judge()
	return w.result, nil
}

// replayLead stands for the time in which real clients start and connect.
const replayLead = 5 * second

func number(node string) int { return must(strconv.Atoi(node[1:])) - 1 }

func (w *world) do(s schedule.Step, network string) {
	w.trace("step %v", s)
	switch {
	case s.Action == schedule.Weather:
		w.censor("set", s.Arg, 0)
		w.schedule(s.For, func() { w.censor("set", must(middlebox.Parse(network)).Usual(), 0) })
	case s.Node[0] == 'e':
		w.exits[number(s.Node)].do(s)
	case s.Node[0] == 'r':
		w.relays[number(s.Node)].undergo(s)
	default:
		w.clients[number(s.Node)].undergo(s)
	}
}

func (x *exitNode) do(s schedule.Step) {
	switch s.Action {
	case schedule.Kill:
		x.kill(history.Kill, s.For, s.Arg != "same")
	case schedule.Stop:
		x.drain(s.For)
	case schedule.Pause:
		x.pause(s.For)
	case schedule.Cut:
		var exits []*exitNode
		var relays []*relay
		for _, peer := range s.Peers {
			if peer[0] == 'e' {
				exits = append(exits, x.w.exits[number(peer)])
			} else {
				relays = append(relays, x.w.relays[number(peer)])
			}
		}
		y := map[string]way{"to": outward, "from": inward, "both": bothWays}[s.Arg]
		x.partFromExits(exits, y, s.For)
		if len(relays) > 0 {
			x.partFromRelays(relays, y, s.For)
		}
	}
}

func (r *relay) undergo(s schedule.Step) {
	switch s.Action {
	case schedule.Kill:
		r.kill(0, s.For)
	case schedule.Stop:
		r.kill(schedule.DrainTime, s.For)
	case schedule.Pause:
		r.pause(s.For)
	case schedule.Flows:
		r.w.censor(s.Arg, "relay="+r.Addr.String(), s.For)
	}
}

func (c *client) undergo(s schedule.Step) {
	switch s.Action {
	case schedule.Kill, schedule.Stop:
		c.kill(s.For, false)
		if c.run.dead && (s.Arg == "empty" || s.Arg == "old") {
			c.gate, c.memory = dial.Count{}, pilot.Memory{}
		}
	case schedule.Pause:
		c.sleep(s.For)
	case schedule.Flows:
		kind, settings, _ := strings.Cut(s.Arg, " ")
		c.censor(kind, settings, s.For)
	case schedule.Move:
		c.move()
	case schedule.Rebind:
		if s.For > 0 {
			c.censor("blackout", "", s.For)
		}
		c.w.schedule(s.For-second, c.rebind)
	}
}

// follow has the client's user do its activities until the world stops.
func (c *client) follow(u schedule.User) (release func()) {
	next, release := iter.Pull(u.Activities())
	var due schedule.Activity
	c.repeat(func() time.Duration {
		due, _ = next()
		return due.After
	}, func() {
		if len(c.run.open) <= schedule.MostAtOnce {
			c.run.act(due)
		}
	})

	var chat *stream
	c.repeat(func() time.Duration { return c.w.exponential(u.ChatGap()) }, func() {
		if chat == nil || chat.over {
			chat = must(c.run.connect(load.Message))
		}
		if s := chat; !s.owed {
			s.await()
			s.Ask(messageSize, messageSize, func() { s.owed = false })
		}
	})
	var hangUp func()
	hangUp = func() {
		if c.w.stopping && c.run.running() {
			chat.abort()
		} else {
			c.w.After(second, hangUp)
		}
	}
	hangUp()
	return release
}

func (r *clientRun) act(a schedule.Activity) {
	up, down := uint64(traffic.RequestSize+a.Up), uint64(max(a.Down, 1))
	open := func(kind load.Kind) *stream {
		s := must(r.connect(kind))
		s.owed = a.Up == 0 // a long upload is no stall
		if a.GiveUp > 0 {
			r.after(a.GiveUp, s.abort)
		}
		return s
	}
	switch a.Kind {
	case load.Fetch:
		s := open(a.Kind)
		s.Fetch(func() { s.owed = false })
	case load.Page:
		model.Page(func() *model.Conn { return open(a.Kind).Conn }, traffic.SmallPage, rand.New(rand.NewPCG(a.Seed, 0)), func() {})
	case load.Download, load.Echo:
		s := open(a.Kind)
		s.Ask(up, down, s.App.CloseWrite)
	case load.Upload:
		s := open(trickle)
		s.Ask(up, down, s.App.CloseWrite)
	case load.Cut:
		s := open(a.Kind)
		s.Ask(up, down, func() { s.dest.refuse() })
	case load.HalfClose:
		s := open(a.Kind)
		s.Origin.OnRead = func() {
			if s.Origin.EOF {
				asked := r.w.Wall()
				r.w.After(a.Length, func() {
					s.heldBack = []history.Span{{From: asked, To: r.w.Wall()}}
					s.Origin.Send(traffic.FetchSize)
					s.Origin.CloseWrite()
				})
			}
		}
		s.App.Send(up)
		s.App.CloseWrite()
	case schedule.Call:
		r.converse(a.Length)
	}
}

// converse holds a call for d.
func (r *clientRun) converse(d time.Duration) {
	start := r.w.Wall()
	for at := time.Duration(0); at < d; at += traffic.PacketInterval {
		r.w.After(at, func() {
			if r.running() {
				r.call.speak(r)
			}
		})
	}
	// Each datagram is checked as it comes. The checker needs to know only that the session was in use.
	r.w.After(d, func() {
		r.w.record(history.Record{Client: r.name, Datagrams: &history.Datagrams{Side: history.App, Start: start}})
	})
}
