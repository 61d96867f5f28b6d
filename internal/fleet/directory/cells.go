package directory

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/fleet"
)

// The accounts service reaches relays and clients only through the exits, which pass on
// what it says of cells and cannot read it. An exit keeps none of that on its disk.

const (
	pathCells = "/v2/cells"

	// MaxSightings bounds those in one reply, and the lists in one call.
	MaxSightings = 8192
	// maxCellStatus bounds a relay's sealed CellStatus, and maxStatuses those in one reply together.
	maxCellStatus, maxStatuses = 256 << 10, 3 << 20
	// cellLease is how long an exit refuses a second service after a call of the first.
	cellLease = 5 * time.Second
)

// A CellCall is the service's word to one exit.
type CellCall struct {
	Caller  uint64                     `json:"caller"` // drawn anew by each process
	Orders  map[fleet.NodeID][]byte    `json:"orders"` // each a sealed CellOrders
	Lists   map[fleet.AccountID][]byte `json:"lists"`  // each a sealed fleet.CellList
	Summary *CellSummary               `json:"summary"`
}

// A CellReply is what an exit has been given for the service since the last.
type CellReply struct {
	Statuses  map[fleet.NodeID][]byte `json:"statuses"` // each a sealed CellStatus
	Sightings []Sighting              `json:"sightings"`
}

// A Sighting is one session. An exit tells of it when it changes, and every SightingEvery.
type Sighting struct {
	Account fleet.AccountID `json:"account"`
	Report  []byte          `json:"report"` // the client's latest sealed fleet.CellReport
	// Silent is how long ago the client was last heard, or zero if that is no longer than usual.
	Silent time.Duration `json:"silent_ns,omitempty"`
}

// SightingEvery is the longest time between two Sightings of a session.
const SightingEvery = 30 * time.Second

// A CellSummary is what "fleet status" shows of cells. It names no address.
type CellSummary struct {
	Accounts int `json:"accounts"`
	// Served have an address that is not known to be lost, and Twice have more than one.
	Served int `json:"served"`
	Twice  int `json:"served_twice"`
	// Online accounts have a session that is heard, and Missing ones have lately fallen silent.
	Online  int `json:"online"`
	Missing int `json:"missing"`

	Held   int `json:"addresses_held"`
	Spent  int `json:"addresses_spent"` // in the last 24 hours
	PerDay int `json:"addresses_per_day"`
	Spares int `json:"spares_left"`
	Hooks  int `json:"relays_with_hooks"`

	// Besieged says that informers seem to be at work, and Outage that hardly any client is heard.
	Besieged bool `json:"besieged"`
	Outage   bool `json:"outage"`

	// Troubled counts the accounts whose cells burn again and again, and Suspects are the likeliest informers among them.
	Troubled int      `json:"troubled"`
	Suspects []string `json:"suspects"`
	// Failing are the relays that could not open an address when they last tried.
	Failing []fleet.NodeID `json:"failing_relays,omitempty"`
	Fault   string         `json:"fault,omitempty"`

	Age time.Duration `json:"age_ns"` // as an exit reports it
}

// A CellStatus is a relay's word to the service.
type CellStatus struct {
	// Run is drawn anew whenever the relay has lost its carriers, and Serial counts its statuses.
	Run, Serial uint64
	// Echo is the Stamp of its latest orders, by which the service knows that this is no replay.
	Echo    int64
	Healthy bool
	Burned  bool // at its own address
	Open    []OpenAddress
	// Tries counts its attempts to open an address in this run. Room is how many it could open now.
	Tries, Room int
	Spares      int
	Hook        bool
	Fault       string
}

// An OpenAddress is one at which a relay serves a cell.
type OpenAddress struct {
	Entry fleet.Relay
	Leave []byte // the authority's, as a signed fleet.Delegation
	advice.Witnessed
}

// CellOrders are the service's word to a relay.
type CellOrders struct {
	Run, Serial uint64 // of the status that they answer
	Stamp       int64
	Close       []netip.AddrPort
	Tries       int // it is to open addresses until it has made so many
	// Stay keeps the relay from moving its own address, which informers might burn at once.
	// A move also costs its cells their carriers.
	Stay bool
}

// A CellMessage passes between a relay and the service.
type CellMessage interface{ purpose() string }

func (CellStatus) purpose() string { return "cell status" }
func (CellOrders) purpose() string { return "cell orders" }

// SealCells seals m with the key that fleet.CellKeyOf gives a relay.
func SealCells(key [32]byte, m CellMessage) []byte {
	text, _ := json.Marshal(m) // it has no field that could fail
	return fleet.BoxKey(fleet.DeriveKey(key, m.purpose())).Seal(text)
}

// OpenCells undoes SealCells.
func OpenCells[M CellMessage](key [32]byte, box []byte) (m M, ok bool) {
	text, ok := fleet.BoxKey(fleet.DeriveKey(key, m.purpose())).Open(box)
	ok = ok && json.Unmarshal(text, &m) == nil
	return m, ok
}

// Sessions gives an exit's sessions their lists, and returns at most MaxSightings.
type Sessions func(lists map[fleet.AccountID][]byte) []Sighting

// A cellDesk holds the latest message for each relay, and from each.
type cellDesk struct {
	mu               sync.Mutex
	sessions         Sessions
	caller           uint64
	called           time.Time
	summary          *CellSummary
	orders, statuses map[fleet.NodeID][]byte
}

// ServeSessions lets the service reach the exit's sessions.
func (s *Server) ServeSessions(sessions Sessions) {
	s.cells.mu.Lock()
	defer s.cells.mu.Unlock()
	s.cells.sessions = sessions
}

// swap takes a relay's status, and returns its orders if new ones have come.
func (d *cellDesk) swap(relay fleet.NodeID, status []byte) (orders []byte) {
	if len(status) == 0 || len(status) > maxCellStatus {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.statuses == nil {
		d.statuses = map[fleet.NodeID][]byte{}
	}
	d.statuses[relay], orders = status, d.orders[relay]
	delete(d.orders, relay)
	return orders
}

func (d *cellDesk) call(_ member, in *CellCall) (CellReply, error) {
	statuses, sessions, err := d.exchange(in)
	if sessions == nil {
		return CellReply{Statuses: statuses}, err
	}
	return CellReply{statuses, sessions(in.Lists)}, nil
}

func (d *cellDesk) exchange(in *CellCall) (map[fleet.NodeID][]byte, Sessions, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if in.Caller != d.caller && time.Since(d.called) < cellLease {
		return nil, nil, errors.New("another instance of the service is giving out addresses")
	}
	d.caller, d.called, d.summary = in.Caller, time.Now(), in.Summary
	if d.orders == nil {
		d.orders = map[fleet.NodeID][]byte{}
	}
	for relay, orders := range in.Orders {
		d.orders[relay] = orders
	}
	statuses, size := map[fleet.NodeID][]byte{}, 0
	for relay, status := range d.statuses {
		if size += len(status); size > maxStatuses {
			break
		}
		statuses[relay] = status
		delete(d.statuses, relay)
	}
	return statuses, d.sessions, nil
}

// lastSummary returns nil if no service has called.
func (d *cellDesk) lastSummary() *CellSummary {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.summary == nil {
		return nil
	}
	summary := *d.summary
	summary.Age = time.Since(d.called)
	return &summary
}

// Cells makes the service's call.
func (c *Client) Cells(ctx context.Context, in CellCall) (CellReply, error) {
	return call[CellReply](ctx, c, pageTimeout, pathCells, in)
}
