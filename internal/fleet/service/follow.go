package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/operator"
)

// roundEvery is how often the log is evened with the next exit in turn.
const roundEvery = 250 * time.Millisecond

// follow keeps the database level with the exits, and the service's state with the database.
func (s *Service) follow(ctx context.Context) {
	for round := 0; round == 0 || ctxtime.Sleep(ctx, roundEvery); round++ {
		st, _ := s.current()
		st.fault = s.round(ctx, &st, round)
		st.found = time.Now()
		s.mu.Lock()
		close(s.changed)
		s.state, s.changed = st, make(chan struct{})
		s.mu.Unlock()
	}
}

func (s *Service) round(ctx context.Context, st *state, round int) error {
	var life string
	var untidy bool
	read := func(tx *logdb.Tx) error {
		life, untidy = tx.Life(), !tx.Whole() || tx.HasOrphans()
		return cmp.Or(tx.Claim(), tx.CheckKey(), s.readTables(tx, st))
	}
	run := s.db.View
	if st.fault != nil {
		run = s.db.Update // which makes the tables of an empty database
	}
	if err := run(read); err != nil {
		return err
	}
	s.followNodes(ctx, st)
	if life != st.life {
		if err := s.catchUp(ctx, st.exits, life); err != nil {
			return err
		}
		if s.registrar.HasCells {
			if err := s.db.During(life).Update(func(tx *logdb.Tx) error { shareCells(tx, new(*s.registrar)); return nil }); err != nil {
				return err
			}
		}
		st.life = life
		if err := s.db.Update(logdb.IndexSigners); err != nil {
			s.log.Warn("revoked keys' entries are slow to find, since their index could not be made", "cause", err)
		}
		return s.round(ctx, st, round) // since the tables were read before the last exit had finished
	}
	if len(st.exits) == 0 {
		return errors.New("the network has no exit")
	}
	if s.unwritten.Load() && s.db.Update(probe) == nil {
		s.unwritten.Store(false)
	}
	s.checkWritable(st)
	s.even(ctx, st.exits[round%len(st.exits)], life)
	if !untidy {
		return nil
	}
	return s.db.Update(func(tx *logdb.Tx) error {
		if tx.Life() == life {
			tx.AdoptOrphans()
			tx.Join()
		}
		return nil
	})
}

// probe writes at least as much as a change does.
func probe(tx *logdb.Tx) error {
	filler := make([]byte, 64<<10)
	_, _ = rand.Read(filler)
	tx.SetNote("probe", filler)
	return nil
}

// readTables takes the admins and the nodes from the log.
func (s *Service) readTables(tx *logdb.Tx, st *state) error {
	for _, id := range tx.IDsOf(entry.Nodes) {
		if s.nodes.Wants(id) {
			if _, err := s.nodes.Add(tx.Signed(id)); err != nil {
				return err
			}
		}
	}
	registrar, err := s.registrar.Within(tx, nil)
	if err != nil {
		return err
	}
	st.hasPages = registrar.Pages().Host.URL != ""
	admins, err := registrar.Accesses(entry.Admins)
	st.admins = map[string]string{}
	for _, a := range admins {
		if !a.Revoked {
			st.admins[string(a.Hash)] = a.Name
		}
	}
	return err
}

func (s *Service) followNodes(ctx context.Context, st *state) {
	records := s.nodes.Nodes()
	if slices.Equal(records, st.records) {
		return
	}
	old := slices.Clone(st.exits)
	st.records, st.roster, st.exits = records, fleet.NewRoster(s.registrar.Secret("roster"), records), nil
	for _, at := range s.nodes.Exits() {
		if i := slices.IndexFunc(old, func(e *exit) bool { return e.Exit.ID == at.ID && e.Exit.Addr == at.Addr }); i >= 0 {
			st.exits = append(st.exits, old[i])
			old = slices.Delete(old, i, i+1)
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		e := &exit{Client: directory.NewClient(s.identity, netip.Addr{}, at), queue: make(chan *delivery, maxQueued), polls: make(chan poll, maxQueued), stop: stop}
		st.exits = append(st.exits, e)
		s.tasks.Go(func() { e.deliverAll(ctx) })
		s.tasks.Go(func() { s.pollAll(ctx, e) })
	}
	for _, e := range old {
		e.stop()
	}
}

// catchUp fails until more than half of the exits have given the database all that they had.
func (s *Service) catchUp(ctx context.Context, exits []*exit, life string) error {
	have := 0
	for _, e := range exits {
		if e.evenIn.Load() == life {
			have++
		} else {
			s.even(ctx, e, life)
		}
	}
	if all := len(s.nodes.Exits()); !(reach{have, all}).most() {
		_, cause := faults(exits)
		return errors.Join(fmt.Errorf("it is catching up, which takes more than half of the %d exits, and %d have given it their log", all, have), cause)
	}
	return nil
}

// even exchanges differences with an exit in the background, unless that is under way.
func (s *Service) even(ctx context.Context, e *exit, life string) {
	if !e.evening.CompareAndSwap(false, true) {
		return
	}
	s.tasks.Go(func() {
		defer e.evening.Store(false)
		pulled, err := operator.Even(ctx, s.db.During(life), e.Client, s.fetching, s.safeToGive)
		if err == nil {
			_, err = s.nodes.Add(ledger.Marshal(pulled.Claims...)...)
		}
		if err == nil && e.evenIn.Load() != life { // it may have told of more exits, which catchUp must count
			err = s.db.During(life).View(func(tx *logdb.Tx) error { return s.readTables(tx, new(state)) })
		}
		e.gives.Store(err == nil)
		if err == nil {
			e.evenIn.Store(life)
			err = e.check(ctx)
		}
		e.note(err)
	})
}

// safeToGive holds the nodes' rows back from an exit that knows of a relay's move. In the operator's
// own log they may have been signed offline, and would undo the move unless a command merges it first.
func (s *Service) safeToGive(pulled operator.Pulled, ids []entry.ID) (safe []entry.ID) {
	if len(pulled.Claims) == 0 || len(ids) == 0 || s.db.Grant != nil {
		return ids
	}
	_ = s.db.View(func(tx *logdb.Tx) error { // the next round tries again
		if nodes := tx.IDsOf(entry.Nodes); tx.Err() == nil {
			safe = directory.Without(ids, nodes)
		}
		return nil
	})
	return safe
}
