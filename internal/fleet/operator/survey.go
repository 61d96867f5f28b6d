package operator

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
)

const (
	surveyVersion = 1
	// relaySilence is how long a relay may go unheard before it counts as down.
	relaySilence = 5 * directory.AnnounceInterval
)

// A node's Health.
const (
	HealthOK         = "ok"
	HealthDown       = "down"        // an exit did not answer, or no exit has heard a relay
	HealthUnknown    = "unknown"     // an exit that may have shut us out, or a relay that may be reporting only to exits that did not answer or have just started
	HealthConnecting = "connecting"  // a node that has had no trunk for a moment
	HealthCutOff     = "cut-off"     // a node with no trunk
	HealthBehind     = "behind"      // a relay that cannot serve its latest record
	HealthCatchingUp = "catching-up" // an exit that admits nobody yet
	HealthDraining   = "draining"
	HealthFull       = "full"
	HealthDiskFault  = "disk-fault" // it serves, but a restart would lose records
)

// nearlyFull allows for the places that clients have just left. Those who are refused report the relay as unreachable.
const nearlyFull = 0.9

// How a relay Looks to its clients.
const (
	LooksUnreported = "unreported"
	LooksOK         = "ok"
	LooksBurned     = "burned"   // most cannot reach it
	LooksFull       = "full"     // most cannot get in, and it has no room
	LooksFrozen     = "frozen"   // most reach it, and then their connections freeze
	LooksTLSOnly    = "tls-only" // quic fails and tls works
	LooksQUICOnly   = "quic-only"
	LooksNoQUIC     = "no-quic" // quic fails, and neither clients nor the relay can yet say whether its address is blocked
)

// A Survey is the fleet as its exits tell it. Its JSON is that of "fleet status --json".
type Survey struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	// Head is when the latest entry of the log was signed, of those that some exit has, in Unix nanoseconds.
	Head     uint64       `json:"log_head_ns"`
	Answered int          `json:"exits_answering"`
	Exits    []ExitState  `json:"exits"`
	Relays   []RelayState `json:"relays"`
	// Cells is nil unless an accounts service gives out their addresses.
	Cells *directory.CellSummary `json:"cells,omitempty"`
}

// NodeState is what exits and relays have in common.
type NodeState struct {
	ID     fleet.NodeID   `json:"id"`
	Name   string         `json:"name"`
	Addr   netip.AddrPort `json:"addr"`
	Health string         `json:"health"`
	Load   directory.Load `json:"load"`
}

// ExitState is one exit.
type ExitState struct {
	NodeState
	Zone          string   `json:"zone"`
	Error         string   `json:"error,omitempty"` // why it did not answer
	UptimeSeconds int64    `json:"uptime_seconds"`
	CannotSee     []string `json:"cannot_see,omitempty"` // exits that answer the operator but not it
	InSync        bool     `json:"in_sync"`              // its records are the folder's; to a monitor, those of every other exit
	// Whole says that its copy of the log is just what the latest entry in it was signed beside.
	Whole       bool   `json:"whole"`
	Revoked     int    `json:"revoked_accounts"`
	MirrorFault string `json:"mirror_fault,omitempty"`
}

// RelayState is one relay.
type RelayState struct {
	NodeState
	Pool  string   `json:"pool"`
	Looks string   `json:"looks"`
	QUIC  Accounts `json:"quic"`
	TLS   Accounts `json:"tls"`
	Where
	// Moves counts those since the operator last changed the relay. Addr is where the last led.
	Moves           int     `json:"moves"`
	MovedSecondsAgo float64 `json:"moved_seconds_ago,omitempty"`
	// Indirect says that no client dials it for a carrier, since it is a gate, an inner relay or a name server.
	Indirect bool `json:"-"`
}

// Accounts estimates how many accounts lately had each outcome with one kind of carrier.
type Accounts struct {
	Worked      int `json:"worked"`
	Unreachable int `json:"unreachable"`
	Froze       int `json:"froze"`
}

func (a Accounts) failed() int { return a.Unreachable + a.Froze }

// Survey asks every exit for its status.
func (o *Operator) Survey(ctx context.Context) Survey {
	statuses := make([]directory.Status, len(o.exits))
	errs := o.askUntilEnough(ctx, o.grace, func(ctx context.Context, i int, c *directory.Client) (_ bool, err error) {
		statuses[i], err = c.Status(ctx)
		return true, err
	})
	ages := o.learnMoves(statuses)
	s := Survey{Version: surveyVersion, Time: time.Now().UTC(), Exits: []ExitState{}, Relays: []RelayState{}}
	for i := range o.exits {
		s.Exits = append(s.Exits, o.exitState(i, statuses, errs))
		if errs[i] == nil {
			s.Answered++
			s.Head = max(s.Head, statuses[i].Log.Head)
		}
	}
	s.Cells = latestCells(statuses)
	o.compareRecords(s.Exits, statuses)
	blind, heard := o.blindExits(statuses, errs), byRelay(statuses)
	for _, n := range o.nodes {
		if n.Role != fleet.RoleRelay {
			continue
		}
		relay := relayState(n, heard[n.ID], blind)
		if r := o.ledger.Node(n.ID); r != nil && r.Moves > 0 {
			relay.Addr, relay.Moves, relay.MovedSecondsAgo = r.Relay.Addr, int(r.Moves), ages[string(r.Signed)].Seconds()
		}
		if s.Answered == 0 {
			relay.Health = HealthUnknown
		}
		s.Relays = append(s.Relays, relay)
	}
	s.markTrunklessExits()
	return s
}

// markTrunklessExits finds those that no relay reaches, though some relay reaches another.
func (s Survey) markTrunklessExits() {
	relayWorks := slices.ContainsFunc(s.Relays, func(r RelayState) bool { return r.Health == HealthOK })
	if !relayWorks || !slices.ContainsFunc(s.Exits, func(e ExitState) bool { return e.answered() && !e.Load.Trunkless }) {
		return
	}
	for i, e := range s.Exits {
		switch {
		case e.Health != HealthOK || !e.Load.Trunkless:
		case time.Duration(e.UptimeSeconds)*time.Second < relaySilence:
			s.Exits[i].Health = HealthConnecting
		default:
			s.Exits[i].Health = HealthCutOff
		}
	}
}

func nodeState(n *authority.Node, load directory.Load) NodeState {
	s := NodeState{ID: n.ID, Name: n.Name, Addr: n.Addr, Health: HealthOK, Load: load}
	switch {
	case load.Behind != "":
		s.Health = HealthBehind
	case load.CutOff:
		s.Health = HealthCutOff
	case load.Connecting:
		s.Health = HealthConnecting
	case load.DiskFault != "":
		s.Health = HealthDiskFault
	case load.Draining || n.State == fleet.Draining:
		s.Health = HealthDraining
	case load.Fullness >= 1:
		s.Health = HealthFull
	}
	return s
}

func (o *Operator) exitState(i int, statuses []directory.Status, errs []error) ExitState {
	n, status := o.exits[i], statuses[i]
	s := ExitState{NodeState: nodeState(n, status.Load), Zone: n.Zone}
	if errs[i] != nil {
		s.Health, s.Error = o.healthOfUnanswering(i, statuses, errs), errs[i].Error()
		return s
	}
	if !status.CaughtUp {
		s.Health = HealthCatchingUp
	}
	s.UptimeSeconds, s.Revoked = int64(status.Uptime.Seconds()), status.Revoked
	s.MirrorFault, s.Whole = status.MirrorFault, status.Log.Whole
	for j, other := range o.exits {
		if j != i && errs[j] == nil && !slices.Contains(status.Sees, other.ID) {
			s.CannotSee = append(s.CannotSee, other.Name)
		}
	}
	return s
}

// compareRecords sets InSync. A monitor cannot tell which of two exits that differ is right.
func (o *Operator) compareRecords(exits []ExitState, statuses []directory.Status) {
	sums := map[entry.ID]bool{}
	if o.log != nil {
		if digests, err := newReplica(o.log, make(directory.Turn, 1)).Digests(); err == nil {
			sums[digests.Sum()] = true
		}
	}
	for i, e := range exits {
		if e.answered() && o.log == nil {
			sums[statuses[i].Log.Sum] = true
		}
	}
	for i, e := range exits {
		log := statuses[i].Log
		exits[i].InSync = e.answered() && len(sums) == 1 && sums[log.Sum] && (o.log == nil || log.Unlogged == 0)
	}
}

// blindExits counts those that a relay could be reporting to without the survey's knowing:
// they run but did not answer, or have not run for long enough to have heard it.
func (o *Operator) blindExits(statuses []directory.Status, errs []error) (blind int) {
	for i, n := range o.exits {
		seen := isSeen(n, statuses)
		if errs[i] != nil && seen || errs[i] == nil && statuses[i].Uptime < relaySilence {
			blind++
		}
	}
	return blind
}

// relayNews is what all the exits say of one relay.
type relayNews struct {
	seen       []*directory.RelaySeen
	conditions []*advice.Condition
}

func byRelay(statuses []directory.Status) map[fleet.NodeID]relayNews {
	all := map[fleet.NodeID]relayNews{}
	for _, status := range statuses {
		for i, seen := range status.Relays {
			news := all[seen.ID]
			news.seen = append(news.seen, &status.Relays[i])
			all[seen.ID] = news
		}
		for i, c := range status.Conditions {
			news := all[c.Relay]
			news.conditions = append(news.conditions, &status.Conditions[i])
			all[c.Relay] = news
		}
	}
	return all
}

// relayState takes the relay's latest announcement to any exit, and adds up
// the exits' tallies: a session reports to one exit only.
func relayState(n *authority.Node, news relayNews, blind int) RelayState {
	var latest *directory.RelaySeen
	s := RelayState{NodeState: nodeState(n, directory.Load{}), Pool: n.Pool, Moves: int(n.Record.Moves)}
	s.Indirect = isIndirect(n)
	for _, seen := range news.seen {
		if latest == nil || staleness(*seen) < staleness(*latest) {
			latest = seen
		}
	}
	for _, c := range news.conditions {
		s.add(*c)
	}
	switch {
	case latest != nil && latest.Age < relaySilence:
		s.NodeState = nodeState(n, latest.Load)
	case blind == 0 || latest != nil && blind < latest.Load.Told:
		s.Health = HealthDown
	default:
		s.Health = HealthUnknown
	}
	switch s.Looks = looks(s.QUIC, s.TLS); {
	case s.Looks == LooksUnreported && s.callsItselfBurned():
		s.Looks = LooksBurned
	case s.Looks != LooksBurned:
	case s.Load.Fullness >= nearlyFull:
		s.Looks = LooksFull
	case s.TLS.failed() == 0 && s.blamesOnlyQUIC() && !s.callsItselfBurned():
		s.Looks = LooksNoQUIC
	}
	return s
}

func isIndirect(n *authority.Node) bool {
	hop := ""
	if n.Record.Relay != nil {
		hop, _, _ = n.Record.Relay.Hop()
	}
	return hop != "" || fleet.IsGatePool(n.Pool) || n.Pool == fleet.NameServerPool
}

// callsItselfBurned reports the relay's own verdict, on which it would have moved if it could.
func (s *RelayState) callsItselfBurned() bool { return s.Load.Stuck != "" }

// staleness orders a relay's announcements. One from a machine that it has left counts
// only if the machine that it is on has missed its turn.
func staleness(seen directory.RelaySeen) time.Duration {
	if seen.Load.Behind != "" {
		return seen.Age + 2*directory.AnnounceInterval
	}
	return seen.Age
}

func (s *RelayState) add(c advice.Condition) {
	for kind, sum := range []*Accounts{carrier.QUIC: &s.QUIC, carrier.TLS: &s.TLS} {
		sum.Worked += c.Accounts[kind][advice.Worked]
		sum.Unreachable += c.Accounts[kind][advice.Unreachable]
		sum.Froze += c.Accounts[kind][advice.Froze]
	}
	s.Where.add(c)
}

// looks goes by the majority for each kind of carrier.
func looks(quic, tls Accounts) string {
	works := func(a Accounts) bool { return a.Worked > 0 && a.Worked >= a.failed() }
	fails := func(a Accounts) bool { return a.failed() > a.Worked }
	switch {
	case works(tls) && fails(quic):
		return LooksTLSOnly
	case works(quic) && fails(tls):
		return LooksQUICOnly
	case works(quic) || works(tls):
		return LooksOK
	case !fails(quic) && !fails(tls):
		return LooksUnreported
	case quic.Froze+tls.Froze > quic.Unreachable+tls.Unreachable:
		return LooksFrozen
	}
	return LooksBurned
}
