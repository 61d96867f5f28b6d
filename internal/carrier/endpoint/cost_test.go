package endpoint

import (
	"bufio"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// A variant is a way of carrying messages whose cost to the relay is measured.
type variant struct {
	kind  carrier.Kind
	dial  func(context.Context, carrier.Target, carrier.Options, carrier.Handler) (carrier.Conn, error)
	serve func(testing.TB) netip.AddrPort
}

func serveEcho(t testing.TB) netip.AddrPort { return startRelay(t).Addr() }

var variants = map[string]variant{
	"quic": {carrier.QUIC, Dial, serveEcho},
	"tls":  {carrier.TLS, Dial, serveEcho},
}

const variantVariable = "LARCHWAY_BENCH_VARIANT"

// TestRelayProcess is the relay of the benchmarks below, in a process of its
// own so that the clients' costs stay out. It answers each line with its memory.
func TestRelayProcess(t *testing.T) {
	v, ok := variants[os.Getenv(variantVariable)]
	if !ok {
		t.Skip("run by the benchmarks")
	}
	fmt.Println(v.serve(t))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		runtime.GC() // the first collection only ages the pools
		debug.FreeOSMemory()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		fmt.Println(m.HeapAlloc+m.StackInuse, runtime.NumGoroutine())
	}
}

type relayProcess struct {
	variant
	addr   netip.AddrPort
	memory func() (bytes, goroutines float64)
	stop   func() (cpu time.Duration)
}

func startRelayProcess(b *testing.B, name string) relayProcess {
	cmd := exec.Command(os.Args[0], "-test.run=^TestRelayProcess$")
	cmd.Env = append(os.Environ(), variantVariable+"="+name, "GOMAXPROCS=1")
	in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	var addr string
	must(fmt.Fscanln(out, &addr))
	p := relayProcess{variant: variants[name], addr: netip.MustParseAddrPort(addr)}
	p.memory = func() (bytes, goroutines float64) {
		fmt.Fprintln(in)
		must(fmt.Fscanln(out, &bytes, &goroutines))
		return bytes, goroutines
	}
	p.stop = sync.OnceValue(func() time.Duration {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	})
	b.Cleanup(func() { p.stop() })
	return p
}

// A bouncer sends a message for each one that comes back.
type bouncer struct {
	conn   atomic.Pointer[carrier.Conn]
	echoes atomic.Int64
}

func (c *bouncer) Ended(error) {}
func (c *bouncer) Received(msgs []carrier.Message) {
	c.echoes.Add(int64(len(msgs)))
	(*c.conn.Load()).Send(msgs)
}

func (p relayProcess) connect(b *testing.B, n int) []bouncer {
	clients := make([]bouncer, n)
	for i := range clients {
		conn := must(p.dial(b.Context(), target(p.addr, p.kind), carrier.Options{}, &clients[i]))
		clients[i].conn.Store(&conn)
		b.Cleanup(func() { conn.Close() })
	}
	return clients
}

// BenchmarkRelayMemory reports a relay's heap and stacks for each of 3,000 idle
// carriers. Run it with -benchtime 1x.
func BenchmarkRelayMemory(b *testing.B) {
	const carriers = 3000
	for name := range variants {
		b.Run(name, func(b *testing.B) {
			p := startRelayProcess(b, name)
			bytes, goroutines := p.memory()
			p.connect(b, carriers)
			time.Sleep(2 * time.Second) // for the handshakes' state to be dropped
			moreBytes, moreGoroutines := p.memory()
			b.ReportMetric((moreBytes-bytes)/carriers, "B/carrier")
			b.ReportMetric((moreGoroutines-goroutines)/carriers, "goroutines/carrier")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkRelayEcho reports how many 1,150-byte messages a relay receives and
// sends back for each second of its processor time, handshakes included. Run it
// with -benchtime 1x.
func BenchmarkRelayEcho(b *testing.B) {
	for name := range variants {
		for _, load := range []struct{ carriers, inFlight int }{{16, 16}, {500, 1}} {
			b.Run(fmt.Sprintf("%s/%dx%d", name, load.carriers, load.inFlight), func(b *testing.B) {
				p := startRelayProcess(b, name)
				clients := p.connect(b, load.carriers)
				flight := make([]carrier.Message, load.inFlight)
				for i := range flight {
					flight[i] = carrier.Message{Type: carrier.Data, Payload: make([]byte, 1150)}
				}
				for i := range clients {
					(*clients[i].conn.Load()).Send(flight)
				}
				time.Sleep(10 * time.Second)
				cpu := p.stop()
				var echoes int64
				for i := range clients {
					echoes += clients[i].echoes.Load()
				}
				b.ReportMetric(float64(echoes)/cpu.Seconds(), "echoes/cpu-s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
