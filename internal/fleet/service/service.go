// Package service changes accounts for programs, many times a second. Package api gives it its HTTP interface.
//
// The database orders the changes of all instances, and the exits make them last. A result is given
// only once half of the exits have stored all that it rests on (commit.go, exits.go). After a start,
// and whenever the database may have lost something, nothing is answered until more than half of the
// exits have given what they have (follow.go). One exit is then in both groups, so nothing that was
// confirmed is missing. What commands have changed is fetched before each batch (others.go).
// quorum.go says what two databases may each do with the exits that they reach.
// No session or quota waits for the service. See journal/accounts-service.md.
package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
)

// ErrUnavailable marks a failure of the database or the exits. The change may or may not have been made.
var ErrUnavailable = errors.New("the service cannot confirm anything just now")

// A Service is one instance. It is safe for concurrent use.
type Service struct {
	registrar *authority.Registrar
	db        *logdb.DB
	identity  *fleet.Identity
	log       *slog.Logger
	nodes     *ledger.Ledger
	jobs      chan *job
	fetching  directory.Turn
	refreshes singleflight.Group
	counting  *semaphore.Weighted // the questions that Use has put to the exits
	tasks     sync.WaitGroup
	instance  string        // random
	far       farMark       // only commitAll uses it
	vote      vote          // likewise
	voteTried atomic.Value  // the life of the database for which seekVote has made a first try
	fetched   entry.ID      // the last head that updateLevel has pulled
	pulls     atomic.Uint64 // counts those that another writer has caused
	unwritten atomic.Bool   // the database has refused a change, and taken none since

	mu      sync.Mutex
	state   state
	changed chan struct{} // closed and replaced each time that state is set
}

// state is what follow last found. Its maps and slices never change.
type state struct {
	found    time.Time
	life     string          // of the database when it had caught up
	fault    error           // why nothing can be answered, or nil
	records  []*fleet.Record // of the nodes
	roster   *fleet.Roster
	exits    []*exit
	admins   map[string]string // names, by the hash of the token
	hasPages bool

	locked   error     // why the database would not take a change, or nil
	writable time.Time // when it last would
}

// New returns a service that does nothing until Run. The log of the mandate's Registrar must have a Pool.
func New(m *authority.Mandate, log *slog.Logger) (*Service, error) {
	s := &Service{
		registrar: m.Registrar, db: m.Registrar.DB(), identity: m.Identity, log: log, nodes: ledger.New(m.Identity.Authority, nil),
		jobs: make(chan *job, maxWaiting), fetching: make(directory.Turn, 1), changed: make(chan struct{}), counting: semaphore.NewWeighted(maxQueued / 4),
		state: state{fault: errors.New("it is starting")}, instance: rand.Text(),
	}
	_, err := s.nodes.Add(m.Nodes...)
	return s, err
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	s.tasks.Go(func() { s.commitAll(ctx) })
	s.tasks.Go(func() { s.logHealth(ctx) })
	s.tasks.Go(func() { s.seekVote(ctx) })
	s.follow(ctx)
	s.tasks.Wait()
}

// Registrar returns what reads accounts and gives keys. Changes must go through Do.
func (s *Service) Registrar() *authority.Registrar { return s.registrar }

// Reader is Registrar for reads that make an answer. They fail once the database may have lost something.
func (s *Service) Reader() *authority.Registrar {
	st, _ := s.current()
	return s.registrar.During(st.life)
}

// HasPages reports whether the network has a host for short addresses.
func (s *Service) HasPages() bool {
	st, _ := s.current()
	return st.hasPages
}

// Nodes returns every node's present record.
func (s *Service) Nodes() *ledger.Ledger { return s.nodes }

// Exits returns a client for each exit in service.
func (s *Service) Exits() (clients []*directory.Client) {
	st, _ := s.current()
	for _, e := range st.exits {
		clients = append(clients, e.Client)
	}
	return clients
}

func (s *Service) current() (state, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state, s.changed
}

// readyWait is how long a request waits for a service that is catching up.
const readyWait = 3 * time.Second

// await returns once the service has caught up and done is true of its state.
func (s *Service) await(ctx context.Context, done func(state) bool) error {
	for end := time.After(readyWait); ; {
		st, changed := s.current()
		if st.fault == nil && done(st) {
			return nil
		}
		select {
		case <-changed:
		case <-end:
			return unavailable(cmp.Or(st.fault, errors.New("its database does not answer")))
		case <-ctx.Done():
			return unavailable(ctx.Err())
		}
	}
}

// Admin returns the name of the admin who has a token, or "". It gives one that it does not know a second to arrive from the exits.
func (s *Service) Admin(ctx context.Context, token string) (name string, err error) {
	hash, asked := string(authority.HashOfToken(token)), time.Now()
	err = s.await(ctx, func(st state) bool {
		name = st.admins[hash]
		return name != "" || time.Since(asked) > time.Second
	})
	if st, _ := s.current(); err == nil && name == "" {
		err = st.checkFresh()
	}
	return name, err
}

func unavailable(cause error) error { return fmt.Errorf("%w: %w", ErrUnavailable, cause) }
