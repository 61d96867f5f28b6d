package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// Before carriers drew their openings, these means were 15 KB and 1 KB. See journal/the-first-packets.md.
func TestOpeningsLeaveANewClientItsFreezeAllowance(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "where every flow freezes, padded openings take much of what a new client could carry")
	for _, c := range []struct {
		profile     string
		goal, floor int64
	}{{"all-freeze", 14_000, 4000}, {"freeze-25", 1000, 0}} {
		t.Run(c.profile, func(t *testing.T) {
			t.Parallel()
			testkit.Floor(t, "a new client's mean download in bytes", firstDownloads(t, c.profile, 12, 45*time.Second), c.goal, c.floor)
		})
	}
}

// firstDownloads starts new clients, and returns the mean of the bytes that each downloads in its first d.
func firstDownloads(t *testing.T, profile string, clients int, d time.Duration) (mean int64) {
	bed := bedtest.Fleet(t, profile, testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 8, Attachment: testbed.Sockets}})
	var users []*load.User
	var downloads sync.WaitGroup
	for range clients {
		user := must(bed.AddClient(t.Context())).User()
		users = append(users, user)
		downloads.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			defer cancel()
			_ = user.Download(ctx, load.Endless) // only the deadline ends it
		})
	}
	downloads.Wait()
	var total int64
	for _, user := range users {
		result := user.Stats.Result()
		testkit.Check(t, result.Corruption())
		total += result.Download.Bytes
	}
	return total / int64(clients)
}
