package pilot

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
)

const second = time.Second

// seeds runs a story in a few worlds, or in PILOT_SEEDS of them. A story may
// return a time, and then the spread of those is logged.
func seeds(t *testing.T, profile string, story func(*testing.T, *world) time.Duration) {
	n := 3
	if more, err := strconv.Atoi(os.Getenv("PILOT_SEEDS")); err == nil {
		n = more
	}
	t.Parallel()
	var times []time.Duration
	for seed := range uint64(n) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { times = append(times, story(t, newWorld(t, profile, seed))) })
	}
	if slices.Sort(times); len(times) > 0 && times[len(times)-1] > 0 {
		t.Logf("median %v, p90 %v, p99 %v, worst %v", times[len(times)/2], times[len(times)*9/10], times[len(times)*99/100], times[len(times)-1])
	}
}

func TestColdStart(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		took := w.mustFetch(10_000, 6*second)
		w.run(20 * second)
		w.expectState(report.Connected)
		w.expect(report.SessionStarted, 1)
		w.expect(report.Dial, MaxCarriers)
		for i := 1; i < len(w.flows); i++ {
			if gap := w.flows[i] - w.flows[i-1]; gap < dial.Gap {
				t.Errorf("dials %v apart", gap)
			}
		}
		return took
	})
}

func TestLossAloneCostsNoDial(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.settle()
		dials := len(w.flows)
		took := w.slowest(w.browse(2 * time.Minute))
		w.run(10 * time.Minute)
		if len(w.flows) != dials {
			t.Errorf("%d more dials", len(w.flows)-dials)
		}
		w.expect(report.Failover, 0)
		return took
	})
}

func TestHostile(t *testing.T) {
	seeds(t, "hostile", func(t *testing.T, w *world) time.Duration {
		took := w.slowest(w.browse(150 * second)[20:])
		w.expect(report.Failover, 0)
		w.expect(report.SessionStarted, 1)
		return took
	})
}

// Once a relay is known to freeze, no dial is kept back while there is no spare.
func TestRelaysThatFreezeOneAfterAnotherAreAllBlamed(t *testing.T) {
	seeds(t, "clean,freeze=100%", func(t *testing.T, w *world) time.Duration {
		w.fetch(1 << 20)
		w.until(15*second, "a fourth dial's answer", func() bool { return w.count(report.CarrierUp) == 4 })
		if n := len(w.pilot.record.Entries()); n < 2 {
			t.Errorf("%d relays were blamed", n)
		}
		return 0
	})
}

func TestFrozenCarrierIsAbandonedAndReplaced(t *testing.T) {
	for _, dir := range []string{"up", "down"} {
		t.Run(dir, func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.settle().fetch(endless)
				w.run(3 * second)
				before := w.count(report.CarrierAbandoned)
				w.fault(fmt.Sprintf("freeze relay=%s dir=%s", w.pilot.links[1].relay.Addr, dir))
				took := w.until(3*second, "abandonment", func() bool { return w.count(report.CarrierAbandoned) > before })
				w.until(40*second, "replacement", func() bool { return w.delivering() == MaxCarriers })
				return took
			})
		})
	}
}

func TestHeldCarrierRevives(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().fetch(endless)
		w.run(second)
		w.fault("hold flow=busiest for=2s")
		took := w.slowest(w.browse(30 * second))
		if len(w.flows) != MaxCarriers || w.delivering() != MaxCarriers || took > second {
			t.Errorf("%d dials, %d deliver, slowest fetch %v", len(w.flows), w.delivering(), took)
		}
		return took
	})
}

func TestMassBlocking(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.settle().fetch(endless)
		w.run(second)
		for _, l := range w.pilot.links {
			w.fault(fmt.Sprint("burn relay=", l.relay.Addr))
		}
		w.run(second)
		took := w.mustFetch(10_000, 30*second)
		w.until(3*time.Minute, "full set of carriers", func() bool { return w.delivering() == MaxCarriers })
		if f.done {
			t.Errorf("stream ended: %v", f.err)
		}
		return took
	})
}

func TestBlackoutResumes(t *testing.T) {
	for _, length := range []time.Duration{5 * second, 20 * second, 45 * second, 295 * second} {
		for _, moved := range []bool{false, true} {
			t.Run(fmt.Sprint(length, moved), func(t *testing.T) {
				seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
					f := w.settle().fetch(endless)
					w.run(second)
					w.fault(fmt.Sprint("blackout for=", length))
					w.run(length * 9 / 10)
					if moved {
						w.fault("rebind to=203.0.113.9")
					}
					w.run(length / 10)
					w.expectState(report.NoNetwork)
					took := w.mustFetch(10_000, 15*second)
					got := f.got
					w.until(3*time.Minute, "full set of carriers", func() bool { return w.delivering() == MaxCarriers && f.got > got })
					w.expect(report.SessionStarted, 1)
					w.expect(report.Failover, 0)
					if w.count(report.SessionWaiting) == 0 || w.count(report.SessionWaiting) != w.count(report.SessionResumed) {
						t.Error("waiting and resuming do not pair up")
					}
					for _, e := range w.pilot.record.Entries() {
						if e.Outcome == dial.Froze {
							t.Errorf("%v was blamed for the blackout", e.Addr)
						}
					}
					return took
				})
			})
		}
	}
}

// The first minute's dials leave the gate no room for a scout.
func TestBlackoutJustAfterStart(t *testing.T) {
	for _, length := range []time.Duration{6 * second, 280 * second} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.fetch(endless)
				w.run(10 * second)
				w.fault(fmt.Sprint("blackout for=", length))
				w.run(length)
				return w.mustFetch(10_000, 15*second)
			})
		})
	}
}

// Answers that lead nowhere must not spend each minute's dials in its first seconds.
func TestBlackoutBehindATransparentProxy(t *testing.T) {
	for length := 240 * second; length <= 290*second; length += 10 * second {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.proxied = true
				w.fetch(endless)
				w.run(10 * second) // too soon for a scout, which would hide it
				w.fault(fmt.Sprint("blackout for=", length))
				w.run(length)
				took := w.mustFetch(10_000, 15*second)
				w.expect(report.SessionStarted, 1)
				return took
			})
		})
	}
}

func TestExpiry(t *testing.T) {
	for _, length := range []time.Duration{320 * second, 10 * time.Minute} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				cut := w.settle().fetch(endless)
				w.run(second)
				w.fault(fmt.Sprint("blackout for=", length))
				w.run(time.Minute)
				unsent := w.fetch(10_000)
				w.run(length - time.Minute)
				w.expectState(report.Expired)
				took := w.finish(unsent, 40*second)
				if cut.reason() != "expired" {
					t.Errorf("the open stream ended with %v", cut.err)
				}
				w.expect(report.SessionExpired, 1)
				w.expect(report.SessionStarted, 2)
				return took
			})
		})
	}
}

func TestSleep(t *testing.T) {
	for _, length := range []time.Duration{10 * second, 2 * time.Minute} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.settle().mustFetch(10_000, 3*second)
				w.asleep = true
				w.run(length)
				w.fault("rebind to=203.0.113.9")
				w.asleep = false
				before := len(w.flows)
				w.pilot.Wake(w.now)
				took := w.mustFetch(10_000, 6*second)
				w.run(2 * time.Minute)
				for i := before + 1; i < len(w.flows); i++ {
					if gap := w.flows[i] - w.flows[i-1]; gap < dial.Gap {
						t.Errorf("new flows %v apart", gap)
					}
				}
				return took
			})
		})
	}
}

// A packet that was on its way out when the process stopped leaves as it resumes.
func TestNothingFollowsAnUnnoticedPauseAtOnce(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.busy()
	w.asleep = true
	w.run(time.Minute)
	w.asleep = false
	resumed, before := w.now, len(w.flows)
	if w.mustFetch(1000, 3*second); w.flows[before] < resumed+second {
		t.Errorf("a new flow after %v", w.flows[before]-resumed)
	}
}

func TestAScoutThatWasForgottenLeavesRoomToBeMoved(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().asleep = true
		w.run(2 * time.Minute)
		w.fault("blackout for=2m")
		w.asleep = false
		w.pilot.Wake(w.now)
		w.run(10 * second)
		if n, seen := len(w.status().Gate.Recent), len(w.flows)-MaxCarriers; n <= seen {
			t.Errorf("the gate counts %d flows, and the censor %d", n, seen)
		}
		return 0
	})
}

func TestUnseenRebindingIsCharged(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().fetch(endless)
		w.run(second)
		w.fault("rebind to=203.0.113.9")
		w.run(8 * second)
		if n := len(w.status().Gate.Recent); n != MaxCarriers {
			t.Errorf("the gate counts %d flows", n)
		}
		return 0
	})
}

func TestReboundCarrierThatNeverSaysSoIsCharged(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().fetch(endless)
		w.run(second)
		before := len(w.flows)
		w.fault("rebind to=203.0.113.9")
		w.run(second / 20)
		w.fault("freeze flow=busiest")
		w.run(8 * second)
		if n, seen := len(w.status().Gate.Recent), len(w.flows)-before; n < seen {
			t.Errorf("the gate counts %d flows, and the censor %d", n, seen)
		}
		return 0
	})
}

func TestUDPBlocked(t *testing.T) {
	seeds(t, "tcp-only", func(t *testing.T, w *world) time.Duration {
		took := w.mustFetch(10_000, 4*second)
		w.fetch(endless)
		w.until(20*second, "four tls carriers", func() bool {
			return len(w.pilot.links) == MaxCarriers && !slices.ContainsFunc(w.pilot.links, func(l *link) bool { return !l.up() })
		})
		w.run(time.Minute)
		dials := len(w.flows)
		w.fault("hold flow=busiest for=6s")
		w.run(30 * second)
		if len(w.flows) != dials {
			t.Error("a stall of TCP cost a dial")
		}

		// Looking for UDP again costs one tls carrier, not all.
		for range 600 {
			if w.run(second); w.delivering() < MaxCarriers-1 {
				t.Fatalf("%d carriers deliver", w.delivering())
			}
		}

		w.fault("set block-udp=false")
		w.until(20*time.Minute, "return to quic", func() bool {
			return !slices.ContainsFunc(w.pilot.links, func(l *link) bool { return l.kind == carrier.TLS })
		})
		return took
	})
}

func TestFewRelaysWithUDPBlocked(t *testing.T) {
	for relays := 1; relays <= MaxCarriers; relays++ {
		for seed := range uint64(10) {
			w := newWorldOf(t, "tcp-only", seed, relays)
			w.mustFetch(10_000, 8*second)
			w.until(30*second, "carrier to each relay", func() bool { return w.delivering() == relays })
		}
	}
}

func TestStalledHandshakeWithUDPBlocked(t *testing.T) {
	seeds(t, "tcp-only", func(t *testing.T, w *world) time.Duration {
		w.stalls = 2
		return w.mustFetch(10_000, 5*second)
	})
}

func TestANewClientsUnansweredDialsHoldBackNoOthers(t *testing.T) {
	seeds(t, "tcp-only", func(t *testing.T, w *world) time.Duration {
		w.stalls = 2
		w.fault("blackout for=4s") // so that three dials are under way
		return w.mustFetch(10_000, 12*second)
	})
}

func TestAllFreezeWithUDPBlocked(t *testing.T) {
	w := newWorld(t, "all-freeze,block-udp=true", 1)
	w.mustFetch(100_000, 4*time.Minute)
}

func TestAllFreeze(t *testing.T) {
	seeds(t, "all-freeze", func(t *testing.T, w *world) time.Duration {
		w.mustFetch(100_000, 3*time.Minute)
		w.expectState(report.Limited)
		const size = 400_000
		took := w.mustFetch(size, size*second/1100)
		w.expect(report.SessionStarted, 1)

		w.fault("set freeze=0")
		w.mustFetch(size, 2*time.Minute)
		w.until(3*time.Minute, "full set of carriers", func() bool { return w.delivering() == MaxCarriers })
		w.expect(report.FreezeEnded, 1)
		return took
	})
}

func TestIdleWakesTheRadioThreeTimesAMinute(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.settle().run(time.Minute)
		w.sends = nil
		w.run(time.Hour)
		wakes := 0
		for i := range w.sends {
			if i == 0 || w.sends[i]-w.sends[i-1] > 2*second {
				wakes++
			}
		}
		if wakes > 3*60 {
			t.Errorf("%d wakes in an hour", wakes)
		}
		return 0
	})
}

func TestAnIdleSessionsRequestDoesNotWaitForABurnedCarrier(t *testing.T) {
	for i := range MaxCarriers {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.settle().lull()
				dials := len(w.flows)
				w.fault("burn relay=" + w.pilot.links[i].relay.Addr.String())
				took := w.mustFetch(1000, 700*time.Millisecond)
				w.run(time.Minute)
				if w.expect(report.CarrierAbandoned, 1); len(w.flows) != dials+1 {
					t.Errorf("%d dials", len(w.flows)-dials)
				}
				return took
			})
		})
	}
}

func TestACarrierThatWasHeldIsAbandonedInTime(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().lull()
		l := w.pilot.links[slices.IndexFunc(w.pilot.links, func(l *link) bool { return l.held })]
		w.fault("hold for=700ms")
		w.fetch(endless)
		w.fault("freeze relay=" + l.relay.Addr.String())
		return w.until(3*second, "abandonment", func() bool { return l.state == report.Abandoned })
	})
}

func TestAKeepAliveThatFindsOneCarrierBurnedBlamesNoOther(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().lull()
		dials := len(w.flows)
		w.fault("burn relay=" + w.pilot.lull.leader.relay.Addr.String())
		w.run(90 * second)
		if w.expect(report.CarrierAbandoned, 1); len(w.flows) != dials+1 {
			t.Errorf("%d dials", len(w.flows)-dials)
		}
		return 0
	})
}

func TestRelayDrains(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		w.settle()
		old := w.pilot.links[0]
		w.wires[old.id].relay.draining = true
		took := w.slowest(w.browse(40 * second))
		if old.state != report.Gone || w.delivering() != MaxCarriers {
			t.Errorf("the draining carrier is %s, and %d deliver", old.state, w.delivering())
		}
		return took
	})
}

func TestThrottledCarrierIsReplaced(t *testing.T) {
	w := newWorld(t, "clean,rate-down=4M", 1)
	w.settle().fetch(1 << 30)
	slow := w.pilot.links[0]
	w.fault(fmt.Sprint("throttle rate=128k relay=", slow.relay.Addr))
	w.until(90*second, "replacement", func() bool { return slow.state == report.Gone && w.delivering() == MaxCarriers })
}

func TestCarriersKeptFreeOfBulkAreNotReplaced(t *testing.T) {
	w := newWorld(t, "tcp-only,loss=0,rate-down=10M", 1)
	w.fetch(1 << 30)
	w.until(90*second, "four tls carriers", func() bool { return w.delivering() == MaxCarriers })
	dials := len(w.flows)
	w.browse(100 * second)
	if n := len(w.flows) - dials; n > 1 { // one looks whether UDP works again
		t.Errorf("%d dials while every carrier was sound", n)
	}
}

func TestRelayMoves(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.settle().fetch(endless)
	old := w.pilot.links[0]
	moved := w.wires[old.id].relay
	moved.Addr = netip.MustParseAddrPort("198.18.99.1:443")
	record, err := w.signer.SignRecord(fleet.Record{Revision: 2, Relay: &moved.Relay})
	if err != nil {
		t.Fatal(err)
	}
	pages, _ := join.SplitRelays(1, fleet.AppendRecords(nil, []*fleet.Record{record}))
	w.primary().note(join.NoteRelays, pages[0])
	w.until(30*second, "end of the old carrier", func() bool { return old.state == report.Gone })
	w.expect(report.RelaysUpdated, 1)

	again := New(0, Config{Invite: w.invite, Memory: w.pilot.Memory(w.now), Pool: w.pilot.pool})
	if !again.dir.listed(moved.Addr) || again.dir.listed(old.relay.Addr) {
		t.Errorf("after a restart the relays are %v", again.dir.relays)
	}
}

func TestMemoryAvoidsRelaysThatFroze(t *testing.T) {
	w := newWorld(t, "hostile,burn-every=0", 1)
	w.browse(3 * time.Minute)
	record := w.pilot.Memory(w.now).Record

	w = newWorld(t, "hostile,burn-every=0", 1)
	w.pilot.record = record
	w.browse(25 * second)
	if w.delivering() < MaxCarriers-1 { // the first dial was chosen before the record was set
		t.Errorf("%d deliver", w.delivering())
	}
}

// The relays that do not freeze are the ones that a censor has seen, and blocks.
func TestRelaysThatFreezeGetATurnWhenAllOthersAreBlocked(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		for i, r := range w.relays {
			if slices.ContainsFunc(w.pilot.links, func(l *link) bool { return l.relay.Addr == r.Addr }) || i%2 == 0 {
				w.pilot.record.Note(w.now, r.Addr, carrier.QUIC, dial.Proven)
				w.fault("burn relay=" + r.Addr.String())
			} else {
				w.pilot.record.Note(w.now, r.Addr, carrier.QUIC, dial.Froze)
			}
		}
		w.run(3 * second)
		return w.mustFetch(1000, 10*second)
	})
}

func TestAQUICCarrierThatOutlivesABlockOfUDPWastesNoDial(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.settle().fetch(endless)
		w.run(time.Minute)
		// This is how things stand when one revives after the others were replaced.
		w.pilot.record.NoteUDP(w.now, false)
		w.pilot.record.NoteUDP(w.now, false)
		w.pilot.close(w.now, w.pilot.links[0], "silent")
		dials := len(w.flows)
		if w.run(40 * second); len(w.flows) != dials+1 {
			t.Errorf("one carrier was replaced with %d dials", len(w.flows)-dials)
		}
		return 0
	})
}

func TestBlockedRelaysAreBlamedThoughTheOthersAllFreeze(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		var blocked []netip.AddrPort
		for _, l := range w.pilot.links {
			blocked = append(blocked, l.relay.Addr)
			w.fault("burn relay=" + l.relay.Addr.String())
		}
		w.fault("set freeze=100%")
		w.fetch(1 << 20)
		w.run(10 * time.Minute)
		failed, dials := w.count(report.DialFailed), w.count(report.Dial)
		w.fetch(1 << 20)
		w.run(10 * time.Minute)
		failed, dials = w.count(report.DialFailed)-failed, w.count(report.Dial)-dials
		if failed > dials/2 {
			t.Errorf("%d of %d dials went to %v", failed, dials, blocked)
		}
		return 0
	})
}
