package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
)

// Other tunnels have been reported to get the ends of streams wrong in these ways.

func (o outing) check(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

// exitOf returns the exit that the first event of a name speaks of.
func (o outing) exitOf(name report.EventName) *testbed.Node {
	o.await(name, 1, time.Minute)
	return o.bed.Exits[must(o.client.Events(name))[0].Exit-1]
}

// pair returns both ends of a new stream, once a byte has crossed it.
func (o outing) pair(dial load.Dialer) (app, dest *net.TCPConn) {
	o.Helper()
	l := must(o.bed.OriginHost.Listen("tcp", netip.AddrPortFrom(o.bed.OriginHost.Addr, 0).String()))
	defer l.Close()
	app = must(dial(o.Context(), "tcp", l.Addr().String())).(*net.TCPConn)
	must(app.Write([]byte{1}))
	dest = must(l.Accept()).(*net.TCPConn)
	must(dest.Read(make([]byte, 1)))
	for _, c := range []*net.TCPConn{app, dest} {
		o.check(c.SetDeadline(time.Now().Add(2 * time.Minute)))
		o.Cleanup(func() { c.Close() })
	}
	return app, dest
}

func TestHalfCloseOutlivesAnOutageAndALateReply(t *testing.T) {
	testkit.Long(t)
	o := setOut(t, "lossy", false)
	// The FINs leave before the outage, as it begins, and within it.
	var ends [3][2]*net.TCPConn
	for i := range ends {
		ends[i][0], ends[i][1] = o.pair(o.user.Dial)
	}
	var both sync.WaitGroup
	for i, end := range ends {
		app, dest := end[0], end[1]
		must(app.Write(make([]byte, 5000)))
		o.check(app.CloseWrite())
		if i == 1 {
			must(o.bed.Box.Fault("blackout for=6s"))
		}
		time.Sleep(70 * time.Millisecond)
		both.Go(func() {
			if upload, err := io.ReadAll(dest); len(upload) != 5000 || err != nil {
				t.Errorf("the destination read %d bytes, then %v", len(upload), err)
			}
			time.Sleep(30 * time.Second)
			_, _ = dest.Write([]byte("thanks")) // the application's read tells
			dest.Close()
		})
		both.Go(func() {
			if reply, err := io.ReadAll(app); string(reply) != "thanks" || err != nil {
				t.Errorf("the application read %q, then %v", reply, err)
			}
		})
	}
	both.Wait()
}

func TestACutBodyWithNoLengthNeverLooksComplete(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(o outing, dests []*net.TCPConn){
		"by the destination": func(o outing, dests []*net.TCPConn) {
			for _, dest := range dests {
				o.check(errors.Join(dest.SetLinger(0), dest.Close()))
			}
		},
		"by the exit's death":    func(o outing, _ []*net.TCPConn) { o.exitOf(report.SessionStarted).Kill() },
		"by killing the client":  func(o outing, _ []*net.TCPConn) { o.client.Kill() },
		"by stopping the client": func(o outing, _ []*net.TCPConn) { o.check(o.client.Stop(o.Context())) },
		"by expiry":              func(o outing, _ []*net.TCPConn) { must(o.bed.Box.Fault("blackout for=335s")) },
	} {
		t.Run(name, func(t *testing.T) {
			o := setOut(t, "lossy", name == "by expiry")
			proxy := o.client.Addr.String()
			var apps, dests []*net.TCPConn
			for _, dial := range []load.Dialer{o.user.Dial, load.HTTPConnect(proxy, o.client.Host.Dial), o.plainHTTP} {
				app, dest := o.pair(dial)
				must(dest.Write(append([]byte("HTTP/1.0 200 OK\r\n\r\n"), make([]byte, 30_000)...)))
				must(io.ReadFull(app, make([]byte, 20_000)))
				apps, dests = append(apps, app), append(dests, dest)
			}
			o.await(report.StandbyChanged, 1, time.Minute)
			cut(o, dests)

			cutEnds := apps
			if name != "by the destination" && name != "by killing the client" { // whose exit waits five minutes
				cutEnds = append(cutEnds, dests...)
			}
			for i, c := range cutEnds {
				o.check(c.SetDeadline(time.Now().Add(7 * time.Minute)))
				if _, err := io.ReadAll(c); !errors.Is(err, syscall.ECONNRESET) {
					t.Errorf("end %d finished with %v, not a reset", i, err)
				}
			}
		})
	}
}

// plainHTTP sends the proxy a request that has room for pair's one byte.
func (o outing) plainHTTP(ctx context.Context, _, addr string) (net.Conn, error) {
	conn, err := o.client.Host.Dial(ctx, "tcp", o.client.Addr.String())
	if err == nil {
		_, err = fmt.Fprintf(conn, "POST http://%s/ HTTP/1.0\r\nContent-Length: 1\r\n\r\n", addr)
	}
	return conn, err
}

func TestACancelledDownloadStopsFlowing(t *testing.T) {
	t.Parallel()
	for _, reset := range []bool{true, false} {
		t.Run(fmt.Sprint("reset=", reset), func(t *testing.T) {
			o := setOut(t, "lossy,rate-down=5M", false)
			app, dest := o.pair(o.user.Dial)
			stopped := make(chan error)
			go func() {
				w := bufio.NewWriter(dest)
				var err error
				for err == nil {
					_, err = w.Write(make([]byte, 4096))
				}
				stopped <- err
			}()
			must(io.CopyN(io.Discard, app, 300_000))
			if reset {
				o.check(app.SetLinger(0))
			}
			app.Close()
			if err := <-stopped; errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal("the destination was never told")
			}
			time.Sleep(2 * time.Second)
			before := o.bed.Box.Stats().WireBytes()
			time.Sleep(2 * time.Second)
			// Probes and new carriers go on. The download would be a megabyte.
			if n := o.bed.Box.Stats().WireBytes() - before; n > 150_000 {
				t.Errorf("%d bytes crossed the link in 2 s", n)
			}
		})
	}
}

// held is what a process holds that an aborted stream could leave behind.
type held struct{ descriptors, goroutines, loans int }

func (o outing) heldBy(n *testbed.Node) (h held) {
	h.descriptors = len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.Process.PID))))
	if n.Role == "exit" {
		page := must(n.Get(o.Context(), "/metrics"))
		metric := func(name string) int {
			return int(must(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(page)[1]), 64)))
		}
		h.goroutines, h.loans = metric("go_goroutines"), metric("larchway_exit_memory_floor_bytes")+metric("larchway_exit_memory_loan_bytes")
	}
	return h
}

// The client's goroutines and heap are counted in its own process, by the proxy's
// TestAbortsLeaveNothingBehind.
func TestTenThousandAbortsLeaveNothingBehind(t *testing.T) {
	testkit.Long(t)
	o := setOut(t, "open", false)
	o.check(o.user.Fetch(t.Context()))
	nodes := []*testbed.Node{o.client.Node, o.exitOf(report.SessionStarted)}
	before := []held{o.heldBy(nodes[0]), o.heldBy(nodes[1])}

	l := must(o.bed.OriginHost.Listen("tcp", netip.AddrPortFrom(o.bed.OriginHost.Addr, 0).String()))
	defer l.Close()
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				_, _ = io.Copy(c, c)
			}()
		}
	}()
	echo := o.echoUDP(o.bed.OriginHost.Addr)
	var workers sync.WaitGroup
	for range 20 {
		workers.Go(func() {
			for i := range 500 {
				stream := must(o.user.Dial(t.Context(), "tcp", l.Addr().String())).(*net.TCPConn)
				flow := must(o.user.Dial(t.Context(), "udp", echo.String()))
				must(stream.Write(make([]byte, 2000)))
				must(flow.Write([]byte("hello")))
				if i%4 > 0 { // the rest are cut before the exit has connected
					must(stream.Read(make([]byte, 1)))
				}
				_ = stream.SetLinger(0)
				stream.Close()
				flow.Close()
			}
		})
	}
	workers.Wait()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for i, n := range nodes {
		o.check(n.Process.Await(ctx, func() error {
			// The margins are for carriers, trunks and links made since.
			was, now := before[i], o.heldBy(n)
			if now.descriptors > was.descriptors+10 || now.goroutines > was.goroutines+20 || now.loans > was.loans+100_000 {
				return fmt.Errorf("it held %+v, and now %+v", was, now)
			}
			return nil
		}))
	}
}

func TestBusyStreamsNeverMixBytes(t *testing.T) {
	o := setOut(t, "open,loss=5%,rtt=20ms,reorder=5%,rate=100M", false)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	var workers sync.WaitGroup
	for i := range int64(60) {
		workers.Go(func() {
			// Streams that are cut give their buffers back with data still in them.
			for size := 1000 + 997*i; ctx.Err() == nil; size = size*7%90_000 + 1 {
				impatient, giveUp := context.WithTimeout(ctx, time.Duration(size)*time.Microsecond)
				_ = o.user.Echo(impatient, size)
				giveUp()
				_ = o.user.Cut(ctx, size, size)
				if err := o.user.Echo(t.Context(), size); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	o.judge("P1.prefix", "P1.whole", "P1.reset", "P1.down", "P1.exact")
}

func TestNothingIsConfirmedWhileTheStandbyIsPaused(t *testing.T) {
	o := setOut(t, "clean", false)
	o.check(o.exitOf(report.StandbyChanged).Pause())
	time.Sleep(200 * time.Millisecond)
	// The first is cut before the primary can know of the pause, and the last after.
	for range 4 {
		ctx, cancel := context.WithTimeout(t.Context(), 1200*time.Millisecond)
		_ = o.user.Upload(ctx, load.Endless)
		cancel()
	}
	o.await(report.StreamReset, 4, time.Minute)
	o.judge("P3.copied")
}
