package service

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Up to maxBatch jobs share a transaction, a signature and a call to each exit.
const maxBatch, maxWaiting = 256, 4096

// ErrRevoked is the result of a job that was not run, since its admin has been revoked.
var ErrRevoked = errors.New("the token has been revoked")

type tokenKey struct{}

// WithToken has Do run jobs for an admin. Unlike Admin, it first fetches any revocation from the exits.
func WithToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

// Work is what a job runs on.
type Work struct {
	*authority.Registrar
	Tx *logdb.Tx
	// Alone says that no other database which has this set can miss what the batch does, or has confirmed what this one lacks.
	// What does not commute, such as giving out a name, needs it. Only a job with a Changing context can count on it.
	Alone bool

	asked []fleet.AccountID
	job   *job
}

// Ask has Do return an account's use, or fail.
func (w *Work) Ask(id fleet.AccountID) {
	w.AskIfKnown(id)
	w.job.needs = append(w.job.needs, id)
}

// AskIfKnown has Do return an account's use, if some keeper of it answers.
func (w *Work) AskIfKnown(id fleet.AccountID) { w.asked = append(w.asked, id) }

// IfRaced has Do run f as a further job, if another writer may have made a change while this one's was on its way to the exits.
func (w *Work) IfRaced(f func(*Work) error) { w.job.ifRaced = f }

type job struct {
	ctx     context.Context
	token   string // its admin's, or empty for the service's own
	changes bool   // its context is from Changing
	run     func(*Work) error
	ifRaced func(*Work) error
	raced   bool
	needs   []fleet.AccountID
	sums    directory.Sums
	err     error
	done    chan struct{}
}

// finish takes the outcome of the job's batch.
func (j *job) finish(sums directory.Sums, err error) {
	if err == nil && lacksAny(sums, j.needs) {
		err = errNoKeeper
	}
	j.sums = sums
	if err != nil {
		j.err = unavailable(err)
	}
	close(j.done)
}

// Do runs f alone among the jobs of all instances, and returns once the exits have stored
// every row that it has written or read. f must not write anything if it is going to fail.
func (s *Service) Do(ctx context.Context, f func(*Work) error) (directory.Sums, error) {
	if err := s.await(ctx, func(state) bool { return true }); err != nil {
		return nil, err
	}
	j := &job{ctx: ctx, run: f, done: make(chan struct{})}
	j.token, _ = ctx.Value(tokenKey{}).(string)
	j.changes = ctx.Value(changingKey{}) != nil
	select {
	case s.jobs <- j:
	default:
		return nil, unavailable(errors.New("too many requests are waiting"))
	}
	select {
	case <-j.done:
		if j.err == nil && j.raced && j.ifRaced != nil {
			_, j.err = s.Do(WithToken(ctx, ""), j.ifRaced) // it completes a change that has been made
		}
		return j.sums, j.err
	case <-ctx.Done():
		return nil, unavailable(ctx.Err())
	}
}

// commitAll goes on to the next batch while the exits store the last.
func (s *Service) commitAll(ctx context.Context) {
	for batch := takeSome(ctx, s.jobs, maxBatch); batch != nil; batch = takeSome(ctx, s.jobs, maxBatch) {
		st, _ := s.current()
		var order directory.Store
		lease, err := s.takeLease(ctx, st)
		pulls := s.pulls.Load()
		if err == nil {
			order, err = s.commit(ctx, st, lease, batch)
		}
		s.tasks.Go(func() {
			var sums directory.Sums
			if err == nil {
				sums, err = s.confirm(ctx, st, order, batch)
			}
			if err == nil {
				err = lease.checkKept(ctx)
			}
			if err == nil && slices.ContainsFunc(batch, func(j *job) bool { return j.ifRaced != nil }) {
				_, err = hearOthers(ctx, st, poll{LeaseRequest: directory.LeaseRequest{Writer: lease.Writer}})
			}
			for _, j := range batch {
				j.raced = s.pulls.Load() != pulls
				j.finish(sums, err)
			}
		})
	}
}

// takeSome waits for one item, and takes those that have come with it. It returns nil once ctx has ended.
func takeSome[T any](ctx context.Context, queue chan T, most int) (items []T) {
	select {
	case <-ctx.Done():
		return nil
	case first := <-queue:
		items = append(items, first)
	}
	for len(items) < most && len(queue) > 0 {
		items = append(items, <-queue)
	}
	return items
}

func (s *Service) commit(ctx context.Context, st state, lease *lease, batch []*job) (order directory.Store, err error) {
	var lost error
	wantsVote := lease.reach.mayTakeVote() && slices.ContainsFunc(batch, func(j *job) bool { return j.changes })
	runJobs := func(tx *logdb.Tx) error {
		alone := lease.reach.alone(func() bool { return s.hasVote(tx, lease.Writer) })
		if wantsVote && !alone {
			return errNoVote
		}
		registrar, err := s.registrar.Within(tx, st.roster)
		if err != nil {
			return err
		}
		registrar.Level, registrar.HeardService = lease.reach.mayFold(), alone
		shareCells(tx, registrar)
		w := &Work{Registrar: registrar, Tx: tx, Alone: alone}
		revoked := map[string]bool{"": false} // read outside Gather, or each batch would send those rows to the exits
		for _, j := range batch {
			if _, read := revoked[j.token]; !read {
				revoked[j.token] = authority.TokenRevoked(tx, j.token)
			}
		}
		order.Entries = tx.Gather(func() {
			for _, j := range batch {
				switch {
				case revoked[j.token]:
					j.err = ErrRevoked
				case j.ctx.Err() != nil:
					j.err = unavailable(context.Canceled)
				default:
					w.job = j
					j.err = j.run(w)
				}
			}
		})
		order.Writer, order.Ask, order.Ends = lease.Writer, w.asked, lease.Tickets
		lost = lease.checkKept(ctx)
		return lost
	}
	err = s.updateLevel(ctx, lease, runJobs)
	if errors.Is(err, errNoVote) {
		wantsVote = false
		if err = s.takeVote(ctx, lease); err == nil {
			err = s.updateLevel(ctx, lease, runJobs)
		}
	}
	if err != nil {
		lease.giveUp()
		refused := !errors.Is(err, logdb.ErrNewLife) && !errors.Is(err, errBehind) && lost == nil
		s.unwritten.CompareAndSwap(false, refused)
	}
	return order, err
}

// shareCells lets every instance issue accounts that only cells will serve, once one instance gives those out.
func shareCells(tx *logdb.Tx, r *authority.Registrar) {
	if len(tx.Row(entry.ServiceFacts, entry.GivesCells)) > 0 {
		r.HasCells = true
	} else if r.HasCells {
		tx.Write(entry.ServiceFacts, []entry.Row{{Key: entry.GivesCells, Cells: entry.NewCells(entry.Cell{})}})
	}
}

// confirm looks at the database again once the exits have the batch. If that has been replaced
// meanwhile, some instance may have caught up without the batch, and given out the same name.
func (s *Service) confirm(ctx context.Context, st state, order directory.Store, batch []*job) (directory.Sums, error) {
	var needed []fleet.AccountID
	for _, j := range batch {
		needed = append(needed, j.needs...)
	}
	sums, err := storeAtHalf(ctx, st.exits, order, needed)
	if now, _ := s.current(); err == nil && (now.life != st.life || now.fault != nil) {
		err = cmp.Or(now.fault, logdb.ErrNewLife)
	}
	if err != nil || !s.db.Remote { // a file serves one instance
		return sums, err
	}
	return sums, s.db.During(st.life).View(func(*logdb.Tx) error { return nil })
}
