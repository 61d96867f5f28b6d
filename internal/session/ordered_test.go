package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

// browse runs a download, and five fetches a second once it has got going.
func browse(w *model.World, p *model.Pair, d time.Duration) (*model.Transfer, model.Waits) {
	download := p.Transfer(false)
	w.Run(5 * time.Second)
	var waits model.Waits
	w.Every(200*time.Millisecond, d, func() { p.Fetch(&waits) })
	w.Run(d + 10*time.Second)
	return download, waits
}

func TestOrderedFetchesDoNotWaitBehindADownload(t *testing.T) {
	for spec, limit := range map[string]time.Duration{"clean": 300 * time.Millisecond, "lossy,loss=10%": 700 * time.Millisecond, "lossy": 1500 * time.Millisecond} {
		w := world(t, spec, 1)
		download, waits := browse(w, w.ConnectBy(session.Ordered, 4), 40*time.Second)
		if p95 := waits.Percentile(0.95); p95 > limit || download.Stall > 2*time.Second {
			t.Errorf("%s: fetch p95 %v, and the download stalled for %v", spec, p95, download.Stall)
		}
	}
}

func TestOrderedStreamsOutliveTheirPathsTrouble(t *testing.T) {
	for _, trouble := range []string{"freeze flow=busiest", "freeze flow=busiest dir=down", "hold flow=busiest for=6s", "throttle flow=busiest rate=64k"} {
		for _, spec := range []string{"clean", "lossy"} {
			w := world(t, spec, 2)
			w.After(20*time.Second, func() { fault(t, w, "%s", trouble) })
			download, waits := browse(w, w.ConnectBy(session.Ordered, 3), 30*time.Second)
			if slowest := waits.Percentile(1); slowest > 4*time.Second || download.Stall > 4*time.Second {
				t.Errorf("%s on %s: a fetch took %v, and the download stalled for %v", trouble, spec, slowest, download.Stall)
			}
		}
	}
}

func TestOrderedDownloadTakesEveryPathAndIsSentOnce(t *testing.T) {
	var carried [2]uint64
	for i, paths := range []int{1, 4} {
		w := world(t, "lossy", 3)
		p := w.ConnectBy(session.Ordered, paths)
		download := p.Transfer(false)
		w.Run(time.Minute)
		var sent uint64
		for _, path := range p.Exit.Paths() {
			sent += path.BytesSent
		}
		if payload := p.Exit.Stats().PayloadSent; sent > payload*108/100 {
			t.Errorf("%d paths were given %d bytes for %d of payload", paths, sent, payload)
		}
		carried[i] = download.Read
	}
	if carried[1] < 3*carried[0] {
		t.Errorf("four paths carried %d bytes, and one %d", carried[1], carried[0])
	}
}
