package pilot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/dial"
)

var fourNames = []string{"a.example", "b.example", "c.example", "d.example"}

func (w *world) dialled(from int, match func(report.Event) bool) bool {
	return slices.ContainsFunc(w.Events[from:], func(e report.Event) bool { return e.Name == report.Dial && match(e) })
}

func borrowsName(e report.Event) bool { return e.ServerName != "" }

func TestALoneClientFindsAnAllowedNameAndRemembersIt(t *testing.T) {
	seeds(t, "freeze-25,loss=0,allow-names=c.example", func(t *testing.T, w *world) time.Duration {
		w.ListNames(fourNames...)
		took := w.mustFetch(500_000, 3*time.Minute)
		w.Run(70 * second)
		w.Restart()
		w.mustFetch(500_000, 3*second)
		return took
	})
}

func TestAStreamOutlivesAChangeOfTheCensorsListAndNoRelayIsBlamed(t *testing.T) {
	seeds(t, "freeze-25,loss=0,allow-names=a.example", func(t *testing.T, w *world) time.Duration {
		w.ListNames(fourNames[:2]...)
		w.mustFetch(500_000, 3*time.Minute)
		w.Run(2 * time.Minute)
		w.fault("set allow-names=b.example")
		took := w.mustFetch(500_000, 3*time.Minute)
		w.Run(2 * time.Minute)
		if w.expect(report.SessionStarted, 1); w.Pilot.Record().Has(dial.Unreachable) {
			t.Errorf("the relays' records are %+v", w.Pilot.Record().Entries())
		}
		return took
	})
}

func TestOtherKindsAndBrowsersAreFoundWithNoList(t *testing.T) {
	for _, rule := range []string{"allow-names=relay.example", "freeze=0,freeze-hellos=chrome"} {
		t.Run(rule, func(t *testing.T) {
			seeds(t, "freeze-25,loss=0,"+rule, func(_ *testing.T, w *world) time.Duration { return w.mustFetch(500_000, 20*second) })
		})
	}
}

func TestNoNameIsBorrowedWhereTheRelaysOwnWork(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.ListNames(fourNames...)
		w.settle().fault("blackout for=40s")
		took := w.mustFetch(500_000, 90*second)
		if w.dialled(0, borrowsName) {
			t.Error("it borrowed a name")
		}
		return took
	})
}

func TestARelayWithNoPinIsDialledOnlyByItsOwnName(t *testing.T) {
	w := newWorld(t, "freeze-25,loss=0,allow-names=a.example", 1)
	pinned := w.Invite.Relays[3].Addr.String()
	w.PinOnly(3)
	w.Restart() // with the changed link
	w.ListNames("a.example")
	w.mustFetch(500_000, 3*time.Minute)
	if w.Run(3 * time.Minute); w.dialled(0, func(e report.Event) bool { return borrowsName(e) && e.Relay != pinned }) {
		t.Error("it borrowed a name for a relay whose certificate must be for its own")
	}
}

func TestABorrowedNameIsGivenUpOnceNothingFreezes(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, "freeze-25,loss=0,allow-names=a.example", 1)
	w.ListNames("a.example")
	w.mustFetch(500_000, 3*time.Minute)
	w.fault("set freeze=0")
	for end := w.Now + 75*time.Minute; w.Now < end; w.Run(30 * second) {
		w.mustFetch(100, 10*second)
	}
	for _, c := range w.status().Carriers {
		if c.State != report.Gone && c.Kind != "quic" {
			t.Errorf("it still has %+v", c)
		}
	}
}

func TestANameIsNotForgottenWhenItsCarriersAreLostWithTheLink(t *testing.T) {
	seeds(t, "freeze-25,loss=0,allow-names=c.example", func(t *testing.T, w *world) time.Duration {
		w.ListNames(fourNames...)
		w.mustFetch(500_000, 3*time.Minute)
		w.Run(2 * time.Minute)
		w.fetch(endless)
		w.fault("blackout for=1m")
		before := len(w.Events)
		if w.Run(50 * second); w.dialled(before, func(e report.Event) bool { return e.Kind == "tls" && e.ServerName != "c.example" }) {
			t.Error("it began to search again")
		}
		return 0
	})
}

// An upload can use up an allowance of bytes before anything comes down, which must not be taken for an allowance of packets.
func TestAnUploadThatMeetsTwoFreezesKeepsToQUIC(t *testing.T) {
	w := newWorld(t, "clean,freeze=100%", 1)
	testkit.Must(w.Connect()).App.Send(1 << 20)
	if w.Run(4 * second); w.count(report.Dial) < 3 || w.dialled(0, func(e report.Event) bool { return e.Kind == "tls" }) {
		t.Error("its first dials were not all quic")
	}
}

func TestAClientOnALossyLinkReturnsToQUICAfterAFewFreezes(t *testing.T) {
	w := newWorld(t, "freeze-25,loss=0,allow-names=relay.example", 1)
	w.mustFetch(500_000, 20*second)
	w.fault("set freeze=0")
	w.fault("set loss=30%")
	before := len(w.Events)
	w.fetch(endless)
	w.Run(90 * second)
	if !w.dialled(before, func(e report.Event) bool { return e.Kind == "quic" }) {
		t.Error("it kept to tls")
	}
}

// Where half of the relays freeze, one new client in eleven meets three in a row. At 30% loss a tls carrier would then
// serve it far worse than the next quic one.
func TestAFewFreezesOnALossyLinkTurnNoClientToTLS(t *testing.T) {
	testkit.Slow(t)
	for rule, rate := range map[string]float64{"freeze=50%": 0.003, "freeze-bytes=12k-16k": 0.017} {
		for _, names := range [][]string{nil, fourNames} {
			t.Run(fmt.Sprint(rule, ",names=", len(names)), func(t *testing.T) {
				mostly(t, "hostile,"+rule, 250, rate, func(w *world) bool {
					w.ListNames(names...)
					for range 4 {
						w.fetch(10_000)
					}
					w.Run(10 * second)
					silent := slices.ContainsFunc(w.Events, func(e report.Event) bool { return e.Reason == "no answer" })
					return silent || !w.dialled(0, func(e report.Event) bool { return e.Kind == "tls" })
				})
			})
		}
	}
}

func TestALimitOnPacketsIsSeenInTheFirstMinuteOnALossyLink(t *testing.T) {
	mostly(t, "freeze-25,freeze-packets=10,allow-names=relay.example", 50, 0.01, func(w *world) bool {
		w.fetch(endless)
		return w.RunUntil(30*second, func() bool { return w.dialled(0, func(e report.Event) bool { return e.Kind == "tls" }) })
	})
}
