package e2e

import (
	"context"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
	"larchway.example/larchway/internal/lab/traffic"
)

// The simulator judges the times. This shows that real sockets leave by the right interface.
func TestACallLeavesAFailedUplinkAndReturns(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, mode := range []string{"preferred", "standby"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			bed := bedtest.Fleet(t, "clean", testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 6}})
			client := must(bed.DefineClient(ctx, "--uplinks", mode))
			first, second := client.Host.Addr, must(bed.AddUplink(client.Host, "rate-down=10M rtt=140ms"))
			testkit.Check(t, client.Start())
			testkit.Check(t, client.Ready(ctx))
			longestGap := echoCall(ctx, bed, client)
			awaitCallOn := func(uplink netip.Addr) {
				t.Helper()
				from, began := delivered(bed, uplink), time.Now()
				testkit.Check(t, client.Process.Await(ctx, func() error {
					if got := delivered(bed, uplink) - from; got < callSample {
						return fmt.Errorf("the uplink %s has carried only %d bytes", uplink, got)
					}
					return nil
				}))
				t.Logf("on %s within %v, and the longest gap was %v", uplink, time.Since(began), longestGap())
			}
			must(client.AwaitEvent(ctx, report.CarrierProven, 3))
			if used := delivered(bed, second) > 0; used != (mode == "standby") {
				t.Errorf("the second uplink is in use: %v", used)
			}
			awaitCallOn(first)
			must(bed.Box.Fault(fmt.Sprint("blackout subscriber=", first)))
			awaitCallOn(second)
			must(bed.Box.Fault("clear"))
			awaitCallOn(first)

			if most := bed.Box.Stats().MostDials; most > dial.Limit {
				t.Errorf("the two uplinks had %d new flows in a minute", most)
			}
			testkit.Check(t, outing{t, bed, client, client.User()}.checker().Check().Err())
		})
	}
}

// callSample is a few seconds of a call's bytes, and more than pings send in minutes.
const callSample = 60_000

func delivered(bed *testbed.Bed, uplink netip.Addr) int64 {
	for _, s := range bed.Box.Stats().Subscribers {
		if s.Addr == uplink {
			return s.Bytes[middlebox.Up]
		}
	}
	return 0
}

// echoCall holds a call with an echo until ctx ends. longestGap returns the longest silence since it was last called.
func echoCall(ctx context.Context, bed *testbed.Bed, client *testbed.Client) (longestGap func() time.Duration) {
	echo := must(bed.OriginHost.ListenPacket("udp", bed.OriginHost.Endpoint(7007).String()))
	call := must(client.User().Dial(ctx, "udp", echo.LocalAddr().String()))
	go func() {
		buf := make([]byte, 160)
		for n, from, err := echo.ReadFrom(buf); err == nil; n, from, err = echo.ReadFrom(buf) {
			_, _ = echo.WriteTo(buf[:n], from)
		}
	}()
	go func() {
		defer echo.Close()
		defer call.Close()
		for ctxtime.SleepUntil(ctx, time.Now().Add(traffic.PacketInterval)) {
			_, _ = call.Write(make([]byte, 160))
		}
	}()
	var longest atomic.Int64
	go func() {
		buf, last := make([]byte, 320), time.Now()
		for _, err := call.Read(buf); err == nil; _, err = call.Read(buf) {
			longest.Store(max(longest.Load(), int64(time.Since(last))))
			last = time.Now()
		}
	}()
	return func() time.Duration { return time.Duration(longest.Swap(0)) }
}

// withTwoUplinks returns a client that has yet to start.
func withTwoUplinks(t *testing.T) outing {
	bed := bedtest.Fleet(t, "clean", testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 4}})
	client := must(bed.DefineClient(t.Context()))
	must(bed.AddUplink(client.Host, ""))
	return outing{t, bed, client, client.User()}
}

func TestCarriersOutliveTheFirstArrivalOfABetterUplink(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, `the session lost every carrier`, "a client that has seen only one uplink binds no socket, so its packets follow a new route with the wrong source")
	o := withTwoUplinks(t)
	ns := o.client.Host.Namespace()
	testkit.Check(t, ns.IP("route del default dev eth0"))
	testkit.Check(t, o.client.Start())
	o.await(report.CarrierProven, 2, time.Minute)
	echoCall(t.Context(), o.bed, o.client)
	testkit.Check(t, ns.IP("route add default via 198.18.0.1 dev eth0 onlink metric 100"))
	time.Sleep(6 * time.Second)
	if waits := must(o.client.Events(report.SessionWaiting)); len(waits) > 0 {
		t.Error("the session lost every carrier")
	}
}

func TestFlowsStayApartWhenADialWaitsForARP(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.Need(t, "nft")
	o := withTwoUplinks(t)
	testkit.Check(t, o.client.Host.Namespace().Sysctl("net/ipv4/neigh/eth0/retrans_time_ms=700"))
	must(o.client.Host.Output(t.Context(), "nft", "add table arp slow; add chain arp slow in { type filter hook input priority 0; }; add rule arp slow in numgen inc mod 1000 0 drop"))
	testkit.Check(t, o.client.Start())
	o.await(report.CarrierProven, 3, time.Minute)
	o.judge()
}
