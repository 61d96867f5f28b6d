package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/join"
)

// outlasts requires f to survive a blackout of d that begins now, with a status that is true of it.
func (w *world) outlasts(f *fetch, d time.Duration, meanwhile func()) time.Duration {
	w.t.Helper()
	began := w.Wall()
	w.fault(fmt.Sprint("blackout for=", d))
	w.Run(100 * second)
	if by := w.status().ResumeBy.Sub(began); by < 299*second || by > 332*second {
		w.t.Errorf("resume_by is %v after the fault", by)
	}
	meanwhile()
	w.Run(d - 100*second)
	took := w.until(335*second-d, "word of the session", func() bool {
		return w.count(report.SessionResumed)+w.count(report.SessionExpired) > 0 || w.status().State == report.Expired
	})
	if w.count(report.SessionResumed) == 0 || f.done() {
		w.t.Errorf("the state is %s; the stream: %v", w.status().State, f.err())
	}
	return took
}

func TestTheLastDialsTryBothKinds(t *testing.T) {
	testkit.Slow(t)
	for _, returns := range []string{"block-udp=false", "block-udp=true"} {
		for _, d := range []time.Duration{240 * second, 293 * second, 300 * second} {
			for name, pause := range map[string]time.Duration{"busy": 0, "quiet": 5 * second, "idle": 40 * second} {
				t.Run(fmt.Sprint(name, " ", d, " ", returns), func(t *testing.T) {
					seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
						f := w.settle().fetch(quiet)
						w.Run(pause + w.between(second/2, 3*second))
						return w.outlasts(f, d, func() { w.fault("set " + returns) })
					})
				})
			}
		}
	}
}

func TestATLSCarrierLastsAsLongAsItsSession(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(seedCount(12)) {
		w := newWorld(t, "tcp-only", seed)
		f := w.busy()
		w.outlasts(f, 299*second, func() {})
	}
}

func TestAPausedReaderHasItsFiveMinutes(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean,block-udp=true", func(_ *testing.T, w *world) time.Duration {
		f := w.settle().fetch(quiet)
		f.App.Paused = true
		for received := uint64(1); received != w.status().BytesReceived; w.Run(second) {
			received = w.status().BytesReceived
			f.Origin.Send(4000)
		}
		var feed func()
		feed = func() {
			f.Origin.Send(20)
			w.After(second, feed)
		}
		feed()
		w.Run(w.between(20*second, 45*second))
		w.lull()
		w.Run(14 * second)
		return w.outlasts(f, 295*second, w.Rebind)
	})
}

func TestAResetDoesNotShortenAnIdleSessionsFiveMinutes(t *testing.T) {
	seeds(t, "clean,block-udp=true", func(_ *testing.T, w *world) time.Duration {
		f, other := w.settle().fetch(quiet), w.fetch(quiet)
		w.Run(40 * second)
		w.lull()
		sent := w.Sent()
		w.until(30*second, "keep-alive", func() bool { return w.Sent() > sent })
		w.Run(2 * second)
		other.Refuse()
		w.Run(14 * second)
		return w.outlasts(f, 295*second, w.Rebind)
	})
}

func TestResumeByIsNotPutOffByAnExitThatCannotHear(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		began := w.Wall()
		w.fault("blackout dir=up for=1m")
		w.Run(40 * second)
		if by := w.status().ResumeBy.Sub(began); by < 299*second || by > 305*second {
			t.Errorf("resume_by is %v after the fault", by)
		}
		return 0
	})
}

func TestASleepOfOverFiveMinutesEndsASessionThatSavesData(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.SaveData = true
		w.Restart()
		w.Run(70 * second)
		f := w.fetch(endless)
		w.Run(5 * second)
		w.Suspend()
		w.Run(315 * second)
		w.Resume()
		later := w.fetch(1000)
		if w.until(10*second, "the end of the stream", f.done); f.reason() != "expired" {
			t.Errorf("stream: %v", f.err())
		}
		w.finish(later, 10*second)
		return 0
	})
}

func TestTheLastDialsAllowForASlowLink(t *testing.T) {
	testkit.Slow(t)
	for _, network := range []string{"clean,rtt=1100ms", "clean,rtt=1100ms,block-udp=true"} {
		for _, d := range []time.Duration{250 * second, 295 * second} {
			t.Run(fmt.Sprint(network, " ", d), func(t *testing.T) {
				seeds(t, network, func(_ *testing.T, w *world) time.Duration {
					f := w.fetch(endless)
					w.Run(80 * second)
					return w.outlasts(f, d, w.Move)
				})
			})
		}
	}
}

func TestTheOnlySessionAtADrainedExitHasItsLastCall(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(seedCount(8)) { // an ordinary dial is often in time by chance
		w := newWorld(t, "clean,block-udp=true", seed)
		drained := w.settle().primary()
		for _, x := range w.Exits {
			if x != drained {
				x.Kill()
			}
		}
		drained.Answer(&join.Welcome{Verdict: join.RetryAfter, Wait: 2 * second})
		w.Pilot.Upgraded(w.Clock(), nil) // with no card, that is a drain with no deadline
		w.Run(w.between(40*second, time.Minute))
		testkit.Check(t, w.Pilot.SendDatagram(w.Clock(), 1, []byte{0})) // an idle session would have longer
		w.Drive()
		w.Run(2 * second)
		w.fault("blackout for=298s")
		drained.Answer(nil) // or it would turn away the resume too
		w.Run(w.between(10*second, 40*second))
		w.Rebind()
		w.Run(6 * time.Minute)
		w.expect(report.SessionExpired, 0)
		w.mustFetch(1000, second)
	}
}

// The last call is timed by the round trip of the network before, so its SYNs must leave no gap near the end.
func TestTheLastDialsAllowForANetworkThatComesBackSlower(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean,block-udp=true", func(_ *testing.T, w *world) time.Duration {
		f := w.fetch(endless)
		w.Run(80 * second)
		return w.outlasts(f, 298*second, func() {
			w.fault("set rtt=1500ms")
			w.Rebind()
		})
	})
}

// Its handshake takes a second round trip.
func TestTheLastQUICDialIsInTimeOnASlowLink(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean,block-udp=true,rtt=600ms", func(_ *testing.T, w *world) time.Duration {
		f := w.fetch(endless)
		w.Run(80 * second)
		return w.outlasts(f, 280*second, func() {
			w.NoTCP, w.PartLost = true, true
			w.fault("set block-udp=false")
			w.Rebind()
		})
	})
}

// comesBackAs outlasts a blackout of d, after which the machine is on a network with those settings.
func (w *world) comesBackAs(d time.Duration, settings string, noTCP bool) time.Duration {
	f := w.fetch(endless)
	w.Run(80 * second)
	w.expectFlowing(f)
	return w.outlasts(f, d, func() {
		w.NoTCP = noTCP
		w.fault("set " + settings)
		w.Move()
	})
}

func TestTheLastCallListensForASlowAnswerOverUDP(t *testing.T) {
	testkit.Slow(t)
	for before, d := range map[string]time.Duration{"clean": 298 * second, "clean,block-udp=true": 290 * second} {
		t.Run(before, func(t *testing.T) {
			seeds(t, before, func(_ *testing.T, w *world) time.Duration {
				return w.comesBackAs(d, "block-udp=false rtt=1500ms", true)
			})
		})
	}
}

// The Welcome comes after the client's own deadline.
func TestAHelloThatCameInTimeResumesOnASlowLink(t *testing.T) {
	seeds(t, "clean,block-udp=true,rtt=600ms", func(_ *testing.T, w *world) time.Duration {
		w.PartLost = true
		return w.comesBackAs(299*second, "block-udp=false rtt=700ms", true)
	})
}

func TestTheLastCallReachesASlowNetworkOfTheOtherKind(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		return w.comesBackAs(298*second, "block-udp=true rtt=1s", false)
	})
}

// A slot that is only moved passes the test above, and fails at another length.
func TestTheLastCallLeavesNoGapOnEitherTransport(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for before, overTCP := range map[string]bool{"clean": true, "clean,block-udp=true": false} {
		for d := 294 * second; d <= 300*second; d += 1500 * time.Millisecond {
			t.Run(fmt.Sprint(before, " ", d), func(t *testing.T) {
				newWorld(t, before, uint64(d)).comesBackAs(d, fmt.Sprint("rtt=1s block-udp=", overTCP), !overTCP)
			})
		}
	}
}

// A SYN's answer, a second's gap and a handshake over UDP must all fit in the last 4.7 s.
func TestTheLastCallReachesANetworkSlowerThanASecond(t *testing.T) {
	testkit.KnownLimit(t, `the state is expired`, "an outage of over 296 s can expire the session if it ends on a network with a round trip of over a second")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.comesBackAs(299*second, "block-udp=true rtt=1300ms", false)
		return w.mustFetch(1000, 90*second)
	})
}

// These are the ceilings of the expected failures beside them.
func TestAnOutageJustShortOfTheKnownLossesIsOutlasted(t *testing.T) {
	testkit.Slow(t)
	t.Run("the network comes back slow", func(t *testing.T) {
		seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
			return w.comesBackAs(294*second, "block-udp=true rtt=1300ms", false)
		})
	})
	t.Run("it was slow, and loses UDP", func(t *testing.T) {
		seeds(t, "clean,rtt=900ms", func(_ *testing.T, w *world) time.Duration { return w.losesUDPInAnOutageOf(298 * second) })
	})
}

func (w *world) losesUDPInAnOutageOf(d time.Duration) time.Duration {
	w.Run(70 * second)
	download := w.fetch(endless)
	w.Run(2 * second)
	w.expectFlowing(download)
	return w.outlasts(download, d, func() { w.fault("set block-udp=true") })
}

func TestTheLastCallGetsThroughASlowLinkThatHasLostUDP(t *testing.T) {
	testkit.KnownLimit(t, `the state is expired`, "if UDP is blocked during an outage of 300 s, a session can expire on a link with a round trip of 800 ms or more")
	seeds(t, "clean,rtt=900ms", func(_ *testing.T, w *world) time.Duration {
		w.losesUDPInAnOutageOf(300 * second)
		return w.mustFetch(1000, 80*second)
	})
}
