package session_test

import (
	"encoding/binary"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

func TestUsersTakeEqualTurnsHoweverManyStreamsTheyHave(t *testing.T) {
	w := world(t, "clean", 1)
	p := w.Connect(2)
	var conns []*model.Conn
	for range 9 {
		conns = append(conns, p.Open())
	}
	p.Client.Flush()
	w.Run(time.Second)
	modest := conns[0]
	modest.Origin.Stream.SetUser(1)
	for _, c := range conns {
		c.Origin.Send(1 << 30)
	}
	read := func() (all uint64) {
		for _, c := range conns {
			all += c.App.Read
		}
		return all
	}
	w.Run(10 * time.Second)
	own, all := modest.App.Read, read()
	w.Run(5 * time.Second)
	if share := float64(modest.App.Read-own) / float64(read()-all); share < 0.45 || share > 0.55 {
		t.Errorf("one stream got %.2f of the link beside another user's eight", share)
	}
}

func TestOneUsersManyShortTransfersLeaveAnothersDownloadAShare(t *testing.T) {
	for size, least := range map[uint64]float64{100_000: 0.2, 10_000: 0.1} {
		w := world(t, "clean", 1)
		p := w.Connect(2)
		download := p.Open()
		p.Client.Flush()
		w.Run(time.Second)
		download.Origin.Stream.SetUser(1)
		download.Origin.Send(1 << 30)
		w.Run(4 * time.Second)

		var keepAsking func(c *model.Conn)
		keepAsking = func(c *model.Conn) { c.Ask(10, size, func() { keepAsking(c) }) }
		for range 100 {
			keepAsking(p.Open())
		}
		w.Run(2 * time.Second)
		own, all := download.App.Read, p.Client.Stats().PayloadReceived
		w.Run(5 * time.Second)
		if share := float64(download.App.Read-own) / float64(p.Client.Stats().PayloadReceived-all); share < least {
			t.Errorf("it got %.2f of the link beside replies of %d bytes", share, size)
		}
	}
}

func TestTwentyThousandStreamsAreCarriedOnceTheExitHasRoom(t *testing.T) {
	testkit.Slow(t)
	const streams = 20_000
	w := world(t, "clean,rate-down=200M,rate-up=200M,loss=5%", 2)
	p := w.Connect(2)
	answered := 0
	for range streams {
		p.Open().Ask(10, 10, func() { answered++ })
	}
	p.Client.Flush()
	w.Run(3 * time.Second)
	if answered != session.MaxStreams {
		t.Fatalf("%d streams were served before the exit allowed more", answered)
	}
	for range 200 {
		p.Exit.AllowFurtherStreams(p.Exit.Stats().Streams)
		p.Exit.Flush()
		w.Run(100 * time.Millisecond)
	}
	var waits model.Waits
	p.Fetch(&waits)
	w.Run(time.Second)
	if answered != streams || waits[0] > 500*time.Millisecond {
		t.Errorf("%d streams were served, and a fetch beside them took %v", answered, waits[0])
	}
}

func TestOneUsersDatagramsLeaveAnothersVideoCallOnTime(t *testing.T) {
	for name, flood := range map[string]struct{ flows, size, each int }{
		"one stream": {1, 1200, 14}, "many streams": {20, 1200, 2}, "many calls": {100, 200, 1},
	} {
		w := world(t, "clean,rate=10M,rtt=40ms", 1)
		p := w.Connect(4)
		const packets = 1000
		call, timely := session.NewFlowID(2, 1), 0
		p.Client.OnEvent = func(e session.Event) {
			if e.Kind == session.Datagram && e.Flow == call && w.Now-time.Duration(binary.BigEndian.Uint64(e.Data)) < 150*time.Millisecond {
				timely++
			}
		}
		for range packets {
			for i := range flood.flows * flood.each {
				_ = p.Exit.SendDatagram(w.Now, session.NewFlowID(1, uint64(1+i%flood.flows)), make([]byte, flood.size))
			}
			_ = p.Exit.SendDatagram(w.Now, call, append(binary.BigEndian.AppendUint64(nil, uint64(w.Now)), make([]byte, 1192)...))
			p.Exit.Flush()
			w.Run(10 * time.Millisecond)
		}
		w.Run(time.Second)
		t.Logf("beside %s, %d of %d were on time", name, timely, packets)
		if timely < packets*9/10 {
			t.Fail()
		}
	}
}

func TestOneUserCannotBorrowAllOfASessionsMemory(t *testing.T) {
	exit := world(t, "clean", 1).Connect(1).Exit
	borrowAll := func(user session.User) int {
		for exit.Borrow(user, 1<<10) {
		}
		return exit.Borrowed(user)
	}
	if first, second := borrowAll(1), borrowAll(2); second < first/10 {
		t.Errorf("beside one user's %d bytes, another got %d", first, second)
	}
}

func TestOneUsersUnreadDownloadsLeaveAnothersTheLink(t *testing.T) {
	testkit.Slow(t)
	w := world(t, "clean", 1)
	p := w.Connect(4)
	download := func(user session.User) *model.Conn {
		c := p.Open()
		c.App.Stream.SetUser(user)
		c.App.Send(1)
		c.Origin.Send(1 << 30)
		return c
	}
	for range 30 {
		for range 20 {
			download(1).App.Paused = true
		}
		w.Run(time.Second)
	}
	w.Run(10 * time.Second)
	c := download(2)
	w.Run(5 * time.Second)
	t.Logf("it got %d bytes in 5 s", c.App.Read)
	if c.App.Read < 10e6 {
		t.Fail()
	}
}

// This is a hop on tls carriers, some of whose users have quic ones.
func TestDatagramsThatOverfillTheLinkLeaveAnotherUsersStreamsHalf(t *testing.T) {
	for _, kind := range []session.Traits{session.Unordered, session.Ordered} {
		w := world(t, "clean,loss=10%,rate-up=400k,rate-down=1500k", 1)
		p := w.ConnectBy(kind, 4)
		carried := 0
		p.Exit.OnEvent = func(e session.Event) {
			if e.Kind == session.Datagram {
				carried += len(e.Data)
			}
		}
		flood := func(d time.Duration) {
			for end := w.Now + d; w.Now < end; w.Run(10 * time.Millisecond) {
				for _, size := range []int{1200, 100, 100} {
					_ = p.Client.SendDatagram(w.Now, session.NewFlowID(1, 1), make([]byte, size))
				}
				p.Client.Flush()
			}
		}
		flood(10 * time.Second)
		upload := p.Open()
		upload.App.Stream.SetUser(2)
		upload.App.Send(1 << 30)
		carried = 0
		flood(20 * time.Second)
		t.Logf("on %+v the stream moved %d bytes, and the datagrams %d", kind, upload.Origin.Read, carried)
		if int(upload.Origin.Read) < carried/2 || carried < int(upload.Origin.Read)/4 {
			t.Fail()
		}
	}
}
