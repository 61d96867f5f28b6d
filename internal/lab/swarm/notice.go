package swarm

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/lab/load"
)

const (
	// startLead is the time that machines have to hear of the start and launch
	// their workers.
	startLead = 4 * time.Second
	// choiceLead is how long before a step its victims are chosen.
	choiceLead = 5 * time.Second
	pollEvery  = 500 * time.Millisecond
	// readyTimeout bounds the wait for every node of the fleet to come up.
	readyTimeout = 2 * time.Minute
)

// notices are what the first machine posts, for the others to read.
type notices struct {
	Plan  uint32    `json:"plan"`
	Start time.Time `json:"start,omitzero"`
	// Victims holds the names of the nodes that a step hits, by its index.
	Victims map[int][]string `json:"victims"`
	// Burns are those of a siege's latest Round.
	Round time.Duration `json:"round"`
	Burns []Burn        `json:"burns"`
}

// A noticeBoard serves notices, and takes no input. It learns what it posts as
// an operator would, from the fleet's status.
type noticeBoard struct {
	plan      *Plan
	operator  *operator.Operator
	server    http.Server
	informers []*fleet.Invite
	mirrorDir string
	lastCells *directory.CellSummary // of the last survey

	mu     sync.Mutex
	posted notices
	cells  []directory.CellSummary // before each round of a siege
}

func (p *Plan) noticeAddr() string { return netip.AddrPortFrom(p.Hosts()[0], noticePort).String() }

func openNoticeBoard(p *Plan, netDir string) (*noticeBoard, error) {
	a, err := authority.Open(netDir)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	b := &noticeBoard{plan: p, mirrorDir: filepath.Join(filepath.Dir(netDir), mirrorDir), posted: notices{Plan: p.ID, Victims: map[int][]string{}}}
	b.informers, err = p.enlistInformers(a)
	if err != nil {
		return nil, err
	}
	b.operator, err = operator.New(a)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", p.noticeAddr())
	if err != nil {
		return nil, err
	}
	b.server.Handler, b.server.ReadHeaderTimeout = b, 5*time.Second
	go func() { _ = b.server.Serve(listener) }() // until it is closed
	return b, nil
}

func (b *noticeBoard) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	b.mu.Lock()
	page, _ := json.Marshal(b.posted) // plain data
	b.mu.Unlock()
	_, _ = w.Write(page)
}

// keep posts each notice when it is due.
func (b *noticeBoard) keep(ctx context.Context) error {
	if err := b.awaitFleet(ctx); err != nil {
		return err
	}
	c := clock{time.Now().Add(startLead)}
	b.mu.Lock()
	b.posted.Start = c.start
	b.mu.Unlock()
	for i, s := range b.plan.Steps {
		if s.Kind == Besiege {
			b.besiege(ctx, c, s)
		}
		if !s.hasVictims() || !c.sleepUntil(ctx, s.At-choiceLead) {
			continue
		}
		names := b.choose(ctx, i)
		b.mu.Lock()
		b.posted.Victims[i] = names
		b.mu.Unlock()
	}
	return nil
}

func (s Step) hasVictims() bool {
	return s.Kind == BurnRandom || s.Kind == BurnBusiest || s.stopsExit()
}

func (b *noticeBoard) survey(ctx context.Context) (exits, relays []operator.NodeState) {
	ctx, cancel := context.WithTimeout(ctx, choiceLead/2)
	defer cancel()
	s := b.operator.Survey(ctx)
	b.lastCells = s.Cells
	for _, e := range s.Exits {
		exits = append(exits, e.NodeState)
	}
	for _, r := range s.Relays {
		relays = append(relays, r.NodeState)
	}
	return exits, relays
}

func (b *noticeBoard) awaitFleet(ctx context.Context) error {
	for deadline := time.Now().Add(readyTimeout); ; {
		late := slices.DeleteFunc(slices.Concat(b.survey(ctx)), func(n operator.NodeState) bool { return n.Health == operator.HealthOK })
		if len(late) == 0 {
			return b.awaitMachines(ctx, deadline)
		}
		if time.Now().After(deadline) || !ctxtime.Sleep(ctx, pollEvery) {
			return fmt.Errorf("%d nodes did not come up, such as %s at %v, which is %s", len(late), late[0].Name, late[0].Addr, late[0].Health)
		}
	}
}

// awaitMachines waits until each has started its workers.
func (b *noticeBoard) awaitMachines(ctx context.Context, deadline time.Time) error {
	hosts := b.plan.Hosts()
	for _, host := range hosts {
		for echo(hosts[0], host) == load.Failed {
			if time.Now().After(deadline) || !ctxtime.Sleep(ctx, pollEvery/5) {
				return fmt.Errorf("the machine at %v did not get ready", host)
			}
		}
	}
	return nil
}

// choose takes the busiest to be those with the most sessions or carriers, since
// that is the size of the storm that losing them raises.
func (b *noticeBoard) choose(ctx context.Context, step int) (names []string) {
	exits, nodes := b.survey(ctx)
	n := shareOf(len(nodes), burnShare)
	kind := b.plan.Steps[step].Kind
	if b.plan.Steps[step].stopsExit() {
		nodes, n = exits, 1
		if b.plan.HotExits > 0 {
			nodes = slices.DeleteFunc(nodes, func(e operator.NodeState) bool { return !b.plan.isHot(e.ID) })
		}
	}
	if kind == BurnRandom {
		rand.New(rand.NewPCG(b.plan.Seed, uint64(step))).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	} else {
		slices.SortFunc(nodes, func(a, b operator.NodeState) int {
			return cmp.Or(cmp.Compare(b.Load.Sessions, a.Load.Sessions), cmp.Compare(b.Load.Carriers, a.Load.Carriers))
		})
	}
	for _, node := range nodes[:n] {
		names = append(names, node.Name)
	}
	return names
}

// awaitNotice reads the board until it has what the caller needs.
func (p *Plan) awaitNotice(ctx context.Context, patience time.Duration, has func(notices) bool) (notices, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		var n notices
		page, err := get(ctx, "http://"+p.noticeAddr())
		if err == nil {
			if err = json.Unmarshal(page, &n); err == nil && n.Plan == p.ID && has(n) {
				return n, nil
			}
		}
		if !ctxtime.Sleep(ctx, pollEvery) {
			return n, fmt.Errorf("no notice from %s: %w", p.noticeAddr(), errors.Join(ctx.Err(), err))
		}
	}
}

func (p *Plan) awaitStart(ctx context.Context) (clock, error) {
	n, err := p.awaitNotice(ctx, readyTimeout+startLead, func(n notices) bool { return !n.Start.IsZero() })
	return clock{n.Start}, err
}

// awaitVictims returns the nodes that a step hits, shortly before it is due.
func (p *Plan) awaitVictims(ctx context.Context, c clock, step int) ([]Node, error) {
	c.sleepUntil(ctx, p.Steps[step].At-choiceLead+pollEvery)
	n, err := p.awaitNotice(ctx, readyTimeout, func(n notices) bool { return n.Victims[step] != nil })
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return !slices.Contains(n.Victims[step], node.Name) }), err
}
