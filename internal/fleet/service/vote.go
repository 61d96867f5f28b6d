package service

import (
	"bytes"
	"context"
	"errors"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Where the exits can fall into two halves, one database has the casting vote, and only that gives out names. A database
// takes the vote under a lease from more than half of the exits, and has it once more than half have stored its claim.
// So it knows all that the last holder has confirmed, and that learns of its loss from any half.

// ErrNotAlone is for a job that needs its Work to be Alone.
var ErrNotAlone = unavailable(errors.New("only half of the exits answer, and an instance with another database may be giving out names at the other half"))

var errNoVote = errors.New("the database should take the casting vote first")

type changingKey struct{}

// Changing has Do make a job's Work Alone, if the exits that answer allow it.
func Changing(ctx context.Context) context.Context {
	return context.WithValue(ctx, changingKey{}, true)
}

// A vote is a claim that more than half of the exits have stored.
type vote struct {
	writer directory.Writer
	stamp  uint64
}

// latestClaim returns the log's, and reports whether it names a writer.
func latestClaim(tx *logdb.Tx, w directory.Writer) (_ entry.Cell, isOwn bool) {
	c, _ := tx.Row(entry.ServiceFacts, entry.CastingVote).Get(0)
	return c, bytes.Equal(c.Value, nameInClaim(w))
}

func nameInClaim(w directory.Writer) []byte { return new(entry.IDOf([]byte(w)))[:] }

func (s *Service) hasVote(tx *logdb.Tx, w directory.Writer) bool {
	claim, isOwn := latestClaim(tx, w)
	return isOwn && s.vote == vote{w, claim.Stamp}
}

// takeVote fails only if the database does. If too few exits store the claim, the batch goes on without the vote.
func (s *Service) takeVote(ctx context.Context, l *lease) error {
	order, claimed := directory.Store{Writer: l.Writer}, vote{writer: l.Writer}
	err := s.updateLevel(ctx, l, func(tx *logdb.Tx) error {
		order.Entries = tx.Gather(func() {
			claim, isOwn := latestClaim(tx, l.Writer)
			if !isOwn { // or else another instance on this database has made it
				claim = entry.Cell{Stamp: max(claim.Stamp+1, entry.StampAt(uint64(time.Now().UnixNano()))), Value: nameInClaim(l.Writer)}
				tx.Write(entry.ServiceFacts, []entry.Row{{Key: entry.CastingVote, Cells: entry.NewCells(claim)}})
			}
			claimed.stamp = claim.Stamp
		})
		return nil
	})
	if err == nil && storeAtMost(ctx, l.state.exits, order) && l.checkKept(ctx) == nil {
		s.vote = claimed
	}
	return err
}

// storeAtMost gives an order to all exits, and reports whether more than half have it in time.
// One with a full disk counts, since like any that has lost something it catches up after a restart.
func storeAtMost(ctx context.Context, exits []*exit, order directory.Store) bool {
	ctx, cancel := context.WithTimeout(ctx, directory.LeaseLife)
	defer cancel()
	d, stored := send(exits, order), reach{of: len(exits)}
	for awaited := len(exits); !stored.most() && stored.plus(awaited).most(); awaited-- {
		select {
		case <-ctx.Done():
			return false
		case r := <-d.receipts:
			if r.err == nil || errors.Is(r.err, directory.ErrRefused) && r.from.Obeys(ctx, order.Entries) {
				stored.have++
			}
		}
	}
	return stored.most()
}

// seekVote takes it whenever the database has caught up, since more than half of the exits answer then. So a network
// with one database goes on giving out names, whichever half it loses later.
func (s *Service) seekVote(ctx context.Context) {
	var wonIn string // the life of the database that has had the vote
	for ctx.Err() == nil {
		st, changed := s.current()
		mayRetry := wonIn != st.life && st.hasUseForVote() && reachOf(st.exits, (*exit).answers).most()
		if s.seeksVote(st) || mayRetry {
			won := false
			_, err := s.Do(Changing(ctx), func(w *Work) error {
				won = w.Alone
				return nil
			})
			s.voteTried.Store(st.life)
			if err == nil && won {
				wonIn = st.life
			} else {
				ctxtime.Sleep(ctx, checkEvery)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Service) seeksVote(st state) bool {
	return st.hasUseForVote() && s.voteTried.Load() != st.life
}

func (st state) hasUseForVote() bool {
	return st.fault == nil && len(st.admins) > 0 && (reach{of: len(st.exits)}).canTie()
}
