package device

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

// An outage drops the packets for the applications while it is on, and counts them.
type outage struct {
	tun.Device
	on   atomic.Bool
	lost atomic.Int32
}

func (o *outage) Write(bufs [][]byte, offset int) (int, error) {
	if o.on.Load() {
		o.lost.Add(1)
		return len(bufs), nil
	}
	return o.Device.Write(bufs, offset)
}

func TestAReaderAcrossANetworkIsResetThoughTheFirstResetsAreLost(t *testing.T) {
	way, cut := new(outage), make(chan struct{})
	h := startBehind(t, func(dev tun.Device, s *Server) tun.Device {
		way.Device, s.Remote = dev, true
		return way
	}, netip.AddrPort{}, "")
	c := h.dial(t, "tcp", "192.0.2.1", ft.Serve(t, func(_ context.Context, c *front.Conn) {
		_, _ = c.Write([]byte("hello"))
		<-cut
		_ = c.Abort()
	}))
	ft.Expect(t, c, "hello")
	way.on.Store(true)
	close(cut)
	testkit.Eventually(t, "several resets are lost", func() bool { return way.lost.Load() >= 4 })
	way.on.Store(false)
	if _, err := c.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) || os.IsTimeout(err) {
		t.Error("the read ended with", err)
	}
	testkit.Eventually(t, "the reminders end", func() bool { return h.server.link.stranded.count.Load() == 0 })
}

func TestRemindersOutlastAnAbsenceButNotAMachineThatIgnoresThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStranded()
		var sent, erased atomic.Int32
		go s.remind(t.Context(), func([]byte) { sent.Add(1) })
		s.add(socketPair{netip.MustParseAddrPort("10.0.0.2:5000"), router}, func() { erased.Add(1) }, 1)
		time.Sleep(time.Hour)
		if n := sent.Load(); n < 200 || n > 260 || erased.Load() != 0 {
			t.Errorf("in an hour of silence: %d reminders, %d erased", n, erased.Load())
		}
		for range 600 {
			s.hear(socketPair{}, nil)
			time.Sleep(time.Second)
		}
		if erased.Load() != 1 {
			t.Error("the reminders go on")
		}
	})
}

func TestARemoteMachinesRollShowsNoSiteAndOutlastsACleanStop(t *testing.T) {
	path, addr, key := filepath.Join(t.TempDir(), "connections"), netip.MustParseAddrPort, noise(32)
	byName := socketPair{addr("10.0.0.2:5000"), addr("198.19.0.7:443")}
	longest := addr("[2001:db8:1111:2222:3333:4444:5555:6666]:44300")
	pairs := []socketPair{byName, {addr("10.0.0.2:5001"), addr("192.0.2.1:443")}, {longest, longest}}
	for _, c := range []struct {
		before, after []byte
		want          []socketPair
	}{{key, key, pairs}, {key, make([]byte, 32), pairs[:1]}, {nil, nil, pairs[:1]}} {
		first, next := roll{cover: newCover(true, c.before)}, roll{cover: newCover(true, c.after)}
		first.open(path)
		for _, pair := range pairs {
			first.enter(pair)
		}
		first.close()
		if text := testkit.Must(os.ReadFile(path)); bytes.Contains(text, []byte("192.0.2.1")) || bytes.Contains(text, []byte("2001:")) {
			t.Errorf("the disk has %s", text)
		}
		if got := next.open(path); !slices.Equal(got, c.want) {
			t.Errorf("got %v, want %v", got, c.want)
		}
		next.close()
		if _, err := os.Stat(path); err == nil {
			t.Error("an empty roll is left")
		}
	}
}

func TestARemoteMachinesRollOutlastsAPowerCut(t *testing.T) {
	testkit.KnownIssue(t, "1 of 2 connections", "after a power cut a gateway cannot reset a connection that was opened by address")
	path, addr := filepath.Join(t.TempDir(), "connections"), netip.MustParseAddrPort
	before, after := roll{cover: newCover(true, noise(32))}, roll{cover: newCover(true, make([]byte, 32))} // the kernel has lost the key
	before.open(path)
	before.enter(socketPair{addr("10.0.0.2:5000"), addr("198.19.0.7:443")})
	before.enter(socketPair{addr("10.0.0.2:5001"), addr("192.0.2.1:443")})
	before.close()
	defer after.close()
	if n := len(after.open(path)); n != 2 {
		t.Errorf("%d of 2 connections can be reset", n)
	}
}
