package endpoint

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// A new client has two dials under way at once. A second of queue on an uplink of 48 kbit/s never drains if they send more than that.
func TestAHandshakeBehindAQueueFitsAThinUplink(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, testkit.MissedGoal, "a handshake takes a queue for loss, and its repeats fill an uplink of 48 kbit/s")
	const uplink = 48_000 / 8
	p, began := newPath(t, startRelay(t).Addr(), 500*time.Millisecond, nil), time.Now()
	c := dial(t, p.target(), carrier.Options{})
	rate := float64(c.Traffic().BytesSent) / time.Since(began).Seconds()
	testkit.Ceiling(t, "the handshake's rate in bytes a second", rate, uplink/2, 2*uplink)
}
