package daemon

import (
	"context"
	"log"
	"sync/atomic"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/front/status"
)

// sampleIdleEvery spares an idle client a wake-up each second. An event or an open page ends the wait.
const sampleIdleEvery = 15 * time.Second

// crowding remembers when there was last no room for something.
type crowding struct {
	says string
	last atomic.Pointer[time.Time]
}

const (
	noRoomAtPort   = "new connections are being refused, since too many are open; the limit on open files (ulimit -n) may be the cause"
	noRoomAtDevice = "too many UDP sockets are in use, so the host that has the most is losing those that have been quiet longest"
)

func (c *crowding) note() { c.last.Store(new(time.Now())) }

func (c *crowding) warning() string {
	if last := c.last.Load(); last == nil || time.Since(*last) > time.Minute {
		return ""
	}
	return c.says
}

// watch feeds the status page, and logs each change of state.
func watch(ctx context.Context, current func() report.Status, news <-chan struct{}, page *status.Server, logger *log.Logger) {
	tick := time.NewTicker(status.SampleEvery)
	defer tick.Stop()
	for last := (report.Status{State: report.Connecting}); ; {
		st := current()
		page.Record(st)
		if st.State != last.State {
			logger.Print(status.Headline(st))
		}
		if st.Warning != last.Warning && st.Warning != "" {
			logger.Print(st.Warning)
		}
		if last = st; st.Idle && st.State == report.Connected {
			select {
			case <-ctx.Done():
			case <-news:
			case <-page.Viewed():
			case <-time.After(sampleIdleEvery):
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
	}
}
