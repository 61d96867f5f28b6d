package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

// Packets of each sender are in flight at every change.
func TestStreamsMoveWhilePathsBeginAndCeaseToSkip(t *testing.T) {
	w := world(t, "clean,loss=3%", 1)
	p := w.ConnectBy(session.Ordered, 3)
	for i := range 30 {
		w.After(time.Duration(i)*330*time.Millisecond, func() {
			id := session.PathID(1 + i%3)
			p.Client.SetSkipped(p.Client.Now(), id, i%7 < 4)
			p.Client.BlockPath(id, i%5 == 0 && i%7 < 4)
			p.Client.Flush()
		})
	}
	download, waits := browse(w, p, 10*time.Second)
	if download.Read < 2e6 || download.Stall > 2*time.Second || waits.Percentile(1) > 2*time.Second {
		t.Errorf("%d bytes came, with a stall of %v and fetches of up to %v", download.Read, download.Stall, waits.Percentile(1))
	}
}

// sentUp returns what the client sends on each path for a burst of datagrams.
func sentUp(t *testing.T, prepare func(client *session.Session, now session.Time)) (sent []uint64) {
	w := world(t, "clean", 1)
	p := w.ConnectBy(session.Ordered, 2)
	p.DialBy(session.Unordered)
	browse(w, p, 3*time.Second)
	prepare(p.Client.Session, p.Client.Now())
	before := p.Client.Paths()
	if got := burst(t, w, p.Client, p.Exit, 30, 1000); got != 30 {
		t.Errorf("%d datagrams of 30 arrived", got)
	}
	for i, path := range p.Client.Paths() {
		sent = append(sent, path.BytesSent-before[i].BytesSent)
	}
	return sent
}

func TestAPathThatSkipsComesAfterAQUICOneAndIsLeftAloneWhileBlocked(t *testing.T) {
	const payload = 30_000
	skipBoth := func(client *session.Session, now session.Time) {
		client.SetSkipped(now, 1, true)
		client.SetSkipped(now, 2, true)
	}
	if sent := sentUp(t, skipBoth); sent[2] < payload {
		t.Errorf("beside a quic path, the paths sent %v", sent)
	}
	sent := sentUp(t, func(client *session.Session, now session.Time) {
		skipBoth(client, now)
		client.RemovePath(now, 3)
		client.BlockPath(1, true)
	})
	if sent[1] < payload {
		t.Errorf("with the first blocked, the paths sent %v", sent)
	}
}

// firstIsCalledThrottled reports whether a phone says so of its first carrier within 30 s.
func firstIsCalledThrottled(w *model.World, p *model.Pair) bool {
	for range 30 {
		w.Run(time.Second)
		if status, _ := p.Client.Path(1); status.Throttled {
			return true
		}
	}
	return false
}

// A new carrier's kernel has a small window at first. The pilot retires a path that is called throttled.
func TestOneStallOfAPhonesKernelIsNotAThrottle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := world(t, "tcp-only,loss=20%; 3s: throttle relay=1 dir=up rate=100k for=600ms", 1+seed)
		p := w.Connect(3)
		p.Call(30 * time.Second)
		w.Every(100*time.Millisecond, 30*time.Second, func() { p.Fetch(new(model.Waits)) })
		if firstIsCalledThrottled(w, p) {
			t.Errorf("seed %d: a stall was taken for a throttle", 1+seed)
		}
	}
}

func TestAPhoneFindsAThrottleThatLasts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := world(t, "tcp-only,loss=10%; 3s: throttle relay=1 dir=up rate=64k for=1m", 1+seed)
		p := w.Connect(3)
		p.Transfer(true)
		if !firstIsCalledThrottled(w, p) {
			t.Errorf("seed %d: it was missed", 1+seed)
		}
	}
}
