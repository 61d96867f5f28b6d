package pilot_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/sockerr"
)

// A comeback is an outage that ends on a network which passes one transport, and only to half of eight relays.
type comeback struct {
	overTCP bool
	// blocked picks the four that are, from all the relays. Those in use come first.
	blocked func(w *world, relays []netip.AddrPort) []netip.AddrPort
}

func thoseInUse(_ *world, relays []netip.AddrPort) []netip.AddrPort { return relays[:4] }
func theOthers(_ *world, relays []netip.AddrPort) []netip.AddrPort  { return relays[4:] }

func anyHalf(w *world, relays []netip.AddrPort) []netip.AddrPort {
	w.Random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays[:4]
}

// resumes reports whether a session outlives it. Odd seeds have a change of address, and
// every second pair a fleet that vouches for all relays, so that no carrier has to prove itself.
func (c comeback) resumes(t *testing.T, network string, seed uint64) bool {
	w := newWorldOf(t, network, seed, 8)
	w.mustFetch(1000, 10*second)
	var relays []netip.AddrPort
	var vouched advice.Advice
	for _, r := range w.Invite.Relays {
		relays = append(relays, r.Addr)
		rating := advice.Rating{Kinds: advice.Verdicts{carrier.QUIC: advice.Works, carrier.TLS: advice.Works}, Weight: advice.EvenWeight}
		vouched = append(vouched, advice.Advice{{At: advice.TagOf(r.Addr), Rating: rating}}...)
	}
	if seed%4 >= 2 {
		w.Pilot.Advise(w.Clock(), vouched.Marshal())
	}
	w.Run(80 * second)
	w.mustFetch(1000, 5*second)
	for _, l := range w.Pilot.Links() {
		relays = slices.Insert(slices.DeleteFunc(relays, func(r netip.AddrPort) bool { return r == l.Addr() }), 0, l.Addr())
	}

	d := w.between(235*second, 280*second)
	w.fault(fmt.Sprint("blackout for=", d))
	w.Run(d / 2)
	if seed%2 == 1 {
		w.Rebind()
	}
	for _, r := range c.blocked(w, relays) {
		w.fault(fmt.Sprint("burn relay=", r))
	}
	w.NoTCP = !c.overTCP
	w.fault(fmt.Sprint("set block-udp=", c.overTCP))
	w.RunUntil(310*second-d/2, func() bool { return w.count(report.SessionResumed) > 0 })
	return w.count(report.SessionResumed) > 0 && w.count(report.SessionExpired) == 0
}

func TestTheLastCallTriesUsedAndUnusedRelaysByEachTransport(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, network := range []string{"clean", "clean,block-udp=true"} {
		for name, c := range map[string]comeback{
			"TCP to unused relays": {true, thoseInUse},
			"TCP to used relays":   {true, theOthers},
			"UDP to unused relays": {false, thoseInUse},
			"UDP to used relays":   {false, theOthers},
		} {
			t.Run(network+", then "+name, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(seedCount(testkit.Seeds(8, 4))) {
					if !c.resumes(t, network, seed) {
						t.Errorf("seed %d expired", seed)
					}
				}
			})
		}
	}
}

// Two dials of a transport both go to blocked relays in about a quarter of these.
func TestTheLastCallFindsAnyHalfOfTheRelays(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, `sessions of 40 expired`, "a session can expire if its outage ends with one transport blocked, and two or more of its relays")
	lost := 0
	for seed := range uint64(40) {
		if !(comeback{true, anyHalf}).resumes(t, "clean", seed) {
			lost++
		}
	}
	if lost > 16 {
		t.Fatalf("that is worse than chance: %d", lost)
	} else if lost > 0 {
		t.Errorf("%d sessions of 40 expired", lost)
	}
}

// longestWithout runs for d, and returns the longest time in which no dial matched.
func (w *world) longestWithout(d time.Duration, match func(report.Event) bool) (longest time.Duration) {
	for last, end := w.Now, w.Now+d; w.Now < end; {
		seen := len(w.Events)
		w.Run(100 * time.Millisecond)
		if slices.ContainsFunc(w.Events[seen:], func(e report.Event) bool { return e.Name == report.Dial && match(e) }) {
			last = w.Now
		}
		longest = max(longest, w.Now-last)
	}
	return longest
}

func TestAHopKeepsDiallingForUsersWhoseDeadlinesComeFirst(t *testing.T) {
	for _, network := range []string{"clean", "clean,block-udp=true"} {
		t.Run(network, func(t *testing.T) {
			seeds(t, network, func(t *testing.T, w *world) time.Duration {
				*w.Invite = *w.InviteFor(fleet.Account{ID: w.Invite.Account.ID, Pool: fleet.GatePool("h1")})
				w.Restart()
				w.Run(100 * second)
				w.fault("blackout for=298s")
				w.Run(130 * second)
				w.Rebind()
				longest := w.longestWithout(168*second, func(e report.Event) bool { return e.Kind == "tls" })
				if longest > 22*second {
					t.Errorf("it made no dial over TCP for %v", longest)
				}
				w.until(30*second, "resume", func() bool { return w.count(report.SessionResumed) > 0 })
				return longest
			})
		})
	}
}

// A crashed relay's machine answers a SYN with a reset.
func TestRefusedDialsDoNotSpendTheMinute(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		for _, r := range w.Invite.Relays {
			w.fault(fmt.Sprint("burn for=100s relay=", r.Addr))
		}
		longest := w.longestWithout(90*second, func(e report.Event) bool {
			if id := w.LastDial.Carrier; e.Kind == "tls" {
				w.Pilot.HandleAnswered(w.Clock(), id)
				w.Pilot.HandleEnded(w.Clock(), id, sockerr.ConnRefused)
				w.Drive()
			}
			return true
		})
		if longest > 31*second {
			t.Errorf("it made no dial for %v", longest)
		}
		return longest
	})
}
