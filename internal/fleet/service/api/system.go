package api

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/service"
)

// restFactor bounds the cost of reading all accounts again and again. The pause is so many times as long as the reading.
const restFactor = 30

// A census counts the accounts.
type census struct {
	byStatus map[string]int
	users    int
	bytes    uint64
	atLeast  bool // as a User's
	staleAt  time.Time
}

func (s *server) takeCensus(ctx context.Context) (*census, error) {
	if last := s.census.Load(); last != nil && time.Now().Before(last.staleAt) {
		return last, s.refresh(ctx)
	}
	out, began, some := &census{byStatus: map[string]int{}}, time.Now(), []authority.User(nil)
	count := func() error {
		defer func() { some = nil }()
		return s.withUse(ctx, some, func(r *authority.Registrar, u authority.User, sums directory.Sums) {
			out.atLeast = out.atLeast || sums[u.ID].Behind
			out.bytes += sums[u.ID].Total
			if !u.Revoked {
				out.users++
				out.byStatus[Describe(r, u).WithUse(sums[u.ID].Sum, false).Status]++
			}
		})
	}
	err := s.eachUser(ctx, nil, func(u authority.User) error {
		if some = append(some, u); len(some) < askedAtOnce {
			return nil
		}
		return count()
	})
	if err == nil {
		err = count()
	}
	if took := time.Since(began); err == nil && out.users > maxPage {
		out.staleAt = time.Now().Add(restFactor * took)
		s.census.Store(out)
	}
	return out, err
}

// system has every field of Marzban's, since bots read them all. Exits count both directions together, and CPU use is not measured.
func (s *server) system(c *call) (any, error) {
	users, err := s.takeCensus(c.Context())
	if err != nil {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	load := s.exitsLoad(c.Context())
	out := map[string]any{
		"version": load.Release, "total_user": users.users, "online_users": load.Sessions,
		"outgoing_bandwidth": users.bytes, "outgoing_bandwidth_speed": load.BitsPerSecond / 8, "incoming_bandwidth": 0, "incoming_bandwidth_speed": 0,
		"mem_total": memory.Sys, "mem_used": memory.HeapInuse, "cpu_cores": runtime.NumCPU(), "cpu_usage": 0,
		"used_at_least": users.atLeast,
	}
	for _, status := range statuses {
		out["users_"+status] = users.byStatus[status]
	}
	return out, nil
}

// exitsLoad adds up that of the exits which answer.
func (s *server) exitsLoad(ctx context.Context) (sum directory.Load) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, exit := range s.service.Exits() {
		calls.Go(func() {
			status, _ := exit.Status(ctx)
			load := status.Load.Sane()
			mu.Lock()
			defer mu.Unlock()
			sum.Sessions, sum.BitsPerSecond, sum.Release = sum.Sessions+load.Sessions, sum.BitsPerSecond+load.BitsPerSecond, cmp.Or(sum.Release, load.Release)
		})
	}
	calls.Wait()
	return sum
}
