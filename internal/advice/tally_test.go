package advice

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

func TestEachNetworkIsLearnedApartAndAtOnce(t *testing.T) {
	c := newCrowd(t)
	c.succeed(here, carrier.QUIC, 1)
	c.stall(there, 1, Froze)
	c.pass(ReviewEvery)
	c.want(here, Works, false)
	c.want(there, Unknown, false) // one account's word condemns nothing

	c.stall(there, 1, Froze)
	c.pass(ReviewEvery)
	if got := c.verdicts(there); got[carrier.QUIC] != Freezes || got[carrier.TLS] != Freezes {
		t.Errorf("got %v, want both kinds to freeze", got)
	}
	c.pass(2 * time.Hour)
	c.want(there, Freezes, false) // a small network remembers for long
	c.pass(2 * longWindow)
	c.want(there, Unknown, false)
	if len(c.tally.networks) != 0 {
		t.Errorf("%d networks are still held", len(c.tally.networks))
	}
}

func TestASuccessCannotBeForged(t *testing.T) {
	c := newCrowd(t)
	c.stall(here, 3, Froze)
	c.stall(here, 500, Worked)
	for _, h := range c.holders {
		c.tally.Sent(h.id, 100_000) // into the freeze
	}
	c.pass(time.Minute)
	c.want(here, Freezes, false)
}

func TestADownloadIsWitnessedByWhatFollowsIt(t *testing.T) {
	c := newCrowd(t)
	h := c.join(here, carrier.QUIC, 1000)
	c.tally.Sent(h.id, 100_000)
	c.say(h, Worked)
	c.pass(inFlight + ReviewEvery)
	c.tally.Received(h.id, 40)
	c.pass(ReviewEvery)
	c.want(here, Works, false)
}

// Two thirds of the honest accounts that know a good relay use it. Each liar
// comes back as often as the exits let it complain.
func TestATenthOfAccountsCannotCondemnARelay(t *testing.T) {
	testkit.Slow(t)
	for _, accounts := range []int{20, 100, 1350} {
		for _, lie := range []Outcome{Froze, Unreachable} {
			c := newCrowd(t)
			c.succeed(here, carrier.QUIC, accounts*6/10)
			c.pass(time.Minute)
			liars, bad, reviews := make([]Voter, accounts/10), 0, 0
			for i := range liars {
				liars[i] = Voter(c.rng.Uint32())
			}
			for c.now < time.Hour {
				if c.rng.IntN(30*60*4) < accounts*6/10 { // a visit lasts half an hour
					c.holders[0].cutOff, c.holders = true, c.holders[1:]
					c.succeed(here, carrier.QUIC, 1)
				}
				for _, liar := range liars {
					if c.rng.IntN(12*10*4) == 0 {
						c.next += 2
						h := &holder{id: c.next, voter: liar, network: here}
						c.tally.Accepted(h.id)
						c.say(h, Joined)
						c.say(h, lie)
						c.tally.Ended(h.id)
					}
				}
				if c.pass(ReviewEvery); c.tally.Burned() {
					t.Fatalf("%d accounts, lie %d: burned at %v", accounts, lie, c.now)
				}
				if reviews++; c.verdicts(here)[carrier.QUIC].Bad() {
					bad++
				}
			}
			if bad > reviews/100 {
				t.Errorf("%d accounts, lie %d: condemned in %d of %d reviews", accounts, lie, bad, reviews)
			}
		}
	}
}

func TestABurnIsFoundInSecondsAndSoIsItsEnd(t *testing.T) {
	for _, says := range []Outcome{Unreachable, Froze} {
		c := newCrowd(t)
		c.succeed(there, carrier.QUIC, 300)
		holders := c.succeed(here, carrier.QUIC, 200)
		for range 400 {
			holders = append(holders, c.join(here, carrier.QUIC, 500)) // vouched for, and so never tested
		}
		holders = append(holders, c.succeed(here, carrier.TLS, 1)...) // which is idle, and proves nothing
		c.pass(time.Minute)
		c.block(holders, says)
		c.pass(time.Second)
		c.want(here, Blocked, true)
		c.want(there, Works, true)

		c.pass(3 * time.Minute)
		c.want(here, Blocked, true)
		c.join(here, carrier.QUIC, 500)
		c.pass(ReviewEvery)
		c.want(here, Works, false)
	}
}

func TestACensorsOwnAccountsDoNotHideABurn(t *testing.T) {
	c := newCrowd(t)
	holders := c.succeed(here, carrier.QUIC, 600)
	c.pass(time.Minute)
	c.block(holders[60:], Unreachable)
	for end := c.now + keepAlive; !c.tally.Burned(); c.pass(time.Second) {
		if c.now > end {
			t.Fatal("it was not found")
		}
		c.complain(here, carrier.QUIC, 15) // the idle, as their keep-alives fail
	}
}

func TestALoneClientsBurnIsFound(t *testing.T) {
	c := newCrowd(t)
	holders := c.succeed(here, carrier.QUIC, 1)
	c.pass(10 * time.Second)
	c.tally.Received(holders[0].id, 40)
	c.block(holders, Unreachable)
	c.pass(ReviewEvery)
	c.want(here, Blocked, false)
	c.complain(here, carrier.TLS, 1)
	c.pass(ReviewEvery)
	c.want(here, Blocked, true)
}

func TestWhatIsNoBurn(t *testing.T) {
	for name, happen := range map[string]func(c *crowd, holders []*holder){
		"a shutdown, in which nobody can complain": func(c *crowd, holders []*holder) {
			for _, h := range holders {
				h.cutOff = true
			}
		},
		"a seized exit's votes": func(c *crowd, _ []*holder) { c.complain(here, carrier.QUIC, 5000) },
		"a block of UDP": func(c *crowd, holders []*holder) {
			c.noUDP = true
			c.block(holders, Unreachable)
		},
		"a block by one small provider": func(c *crowd, _ []*holder) {
			few := c.succeed(there, carrier.QUIC, 50)
			c.pass(time.Second)
			c.block(few, Unreachable)
		},
	} {
		c := newCrowd(t)
		holders := c.succeed(here, carrier.QUIC, 600)
		c.pass(time.Minute)
		happen(c, holders)
		for range 4 * 60 * 6 {
			if c.pass(ReviewEvery); c.tally.Burned() {
				t.Errorf("%s: burned at %v", name, c.now)
				break
			}
		}
	}
}

func TestAnAddressThatNobodyEverReachesIsBurned(t *testing.T) {
	c := newCrowd(t)
	c.complain(here, carrier.QUIC, 5)
	c.pass(untried / 2)
	if c.want(here, Blocked, false); c.verdicts(here)[carrier.TLS] != Unknown {
		t.Error("clients are not left to try the other kind")
	}
	c.complain(here, carrier.TLS, 2)
	if c.pass(ReviewEvery); c.verdicts(here)[carrier.TLS] != Blocked {
		t.Error("clients are not warned of the other kind, though it has failed too")
	}
	c.pass(untried/2 - ReviewEvery)
	c.want(here, Blocked, true)
}

func TestAnAddressThatNobodyEverReachesIsBurnedThoughNobodyTriesTCP(t *testing.T) {
	c := newCrowd(t)
	c.complain(here, carrier.QUIC, 5)
	c.pass(75*time.Second + ReviewEvery)
	c.want(here, Blocked, true)
	if c.verdicts(here)[carrier.TLS] != Blocked {
		t.Error("clients are not warned of the other kind")
	}
}

func TestARestartIsAnnouncedAndHidesNoBurn(t *testing.T) {
	for _, blocked := range []bool{false, true} {
		c := newCrowd(t)
		wantBack := func(want bool) {
			t.Helper()
			sent, err := Parse(c.board.Advise(here, []Subject{{relayID, relayTag}}).Marshal())
			if err != nil || sent[0].Back != want {
				t.Errorf("at %v the advice is %v, %v", c.now, sent, err)
			}
		}
		holders := c.succeed(here, carrier.QUIC, 4)
		c.pass(freshFor + bulletinEvery)
		wantBack(false)
		c.tally, c.now = NewTally(relayTag, 3000, nil), 0
		c.block(holders, Unreachable)
		c.pass(keepAlive)
		wantBack(true)
		if !blocked {
			c.succeed(here, carrier.QUIC, 1)
		}
		c.pass(2 * untried)
		if wantBack(false); blocked {
			c.want(here, Blocked, true)
		} else {
			c.want(here, Works, false)
		}
	}
}

func TestARestartIsAnnouncedByAnExitThatDidNotKnowTheRelay(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		c := newCrowd(t)
		if restarted {
			c.tally.Restarted()
		}
		wantBack := func(want bool) {
			t.Helper()
			if a := c.board.Advise(here, []Subject{{relayID, relayTag}}); a[0].Back != want {
				t.Errorf("restarted: %t; at %v the advice is %v", restarted, c.now, a)
			}
		}
		c.pass(2 * bulletinEvery)
		wantBack(restarted)
		c.pass(freshFor + 2*time.Minute)
		wantBack(false)
	}
}

func TestAnEarlyRestartWithAnEmptyDiskIsAnnounced(t *testing.T) {
	c := newCrowd(t)
	c.succeed(here, carrier.QUIC, 4)
	c.pass(freshFor / 2)
	c.tally, c.now = NewTally(relayTag, 3000, nil), 0
	if c.pass(keepAlive); !c.board.Advise(here, []Subject{{relayID, relayTag}})[0].Back {
		t.Error("its users are not told to dial it again")
	}
}

func TestComplaintsOfAnOldAddressAreIgnored(t *testing.T) {
	c := newCrowd(t)
	c.dialled++
	c.complain(here, carrier.QUIC, 50)
	c.pass(2 * untried)
	c.want(here, Unknown, false)
}

func TestARelayThatBeginsToFreezeIsNoLongerVouchedFor(t *testing.T) {
	c := newCrowd(t)
	c.succeed(here, carrier.QUIC, 600)
	c.pass(time.Minute)
	for c.tally.networks[here].cells[carrier.QUIC].streak < doubtStreak {
		c.want(here, Works, false)
		c.stall(here, 1, Froze)
	}
	c.pass(ReviewEvery)
	c.want(here, Unknown, false)
}

func TestExitsDoubtARelayThatItsClientsContradict(t *testing.T) {
	c := newCrowd(t)
	c.succeed(here, carrier.QUIC, 50)
	c.pass(time.Second)
	for v := range Voter(minDoubters) {
		c.board.Count(here, v, Report{relayID, relayTag, carrier.QUIC, Froze})
	}
	c.pass(TickEvery)
	c.want(here, Unknown, false)
	c.board.Count(here, 99, Report{relayID, relayTag, carrier.QUIC, Worked})
	c.pass(TickEvery)
	c.want(here, Works, false)
}

func TestASilentRelayIsDownAndAMovedOneStartsAfresh(t *testing.T) {
	c := newCrowd(t)
	c.succeed(here, carrier.QUIC, 1)
	c.pass(time.Second)
	c.lost = func() bool { return true }
	c.pass(4 * bulletinEvery)
	c.want(here, Blocked, false)
	if got := c.board.Advise(here, []Subject{{relayID, relayTag + 1}}); got.Informs() {
		t.Errorf("its next address is rated %v", got)
	}
}

func TestReportsFollowTheLatestWordAndFade(t *testing.T) {
	c := newCrowd(t)
	report := func(accounts Voter, at Tag, o Outcome) {
		for v := range accounts {
			c.board.Count(here, v, Report{relayID, at, carrier.QUIC, o})
		}
	}
	const window = time.Duration(reportTicks) * TickEvery
	c.pass(time.Second)
	report(10, relayTag, Worked)
	c.pass(window)
	report(8, relayTag, Unreachable)
	report(20, relayTag+1, Froze)
	for _, want := range [][NumOutcomes]int{{2, 8, 0}, {0, 8, 0}, {}} {
		if got := c.board.Conditions()[0].Accounts[carrier.QUIC]; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
		c.pass(window)
	}
}

func TestWeightsFavourTheEmptierAndTheLikelier(t *testing.T) {
	var b Board
	works := []Finding{{here, Verdicts{Works}}}
	var relays []Subject
	for i, news := range []*Bulletin{
		{Load: 0, Changes: works}, {Load: 9000, Changes: works}, {Load: 10_000, Changes: works}, {Load: 30_000, Changes: works},
		{Standing: 200}, {Standing: 20},
	} {
		b.Post(uint16(i), news)
		relays = append(relays, Subject{Relay: uint16(i)})
	}
	a := b.Advise(here, relays)
	if a[0].Weight != maxPull*EvenWeight || a[1].Weight <= a[2].Weight || a[3].Weight != minPull*EvenWeight || a[4].Weight <= a[5].Weight {
		t.Errorf("got %v", a)
	}
}

func TestManyNetworksReachAnExitThroughLoss(t *testing.T) {
	testkit.Slow(t)
	c := newCrowd(t)
	c.lost = func() bool { return c.rng.IntN(20) == 0 }
	for n := range Network(MaxNetworks + 500) {
		c.complain(1+n, carrier.QUIC, 4)
	}
	c.pass(5 * time.Minute)
	posted := c.board.relays[relayID].findings
	if len(c.tally.networks) != MaxNetworks || len(posted) < MaxNetworks*99/100 || !slices.Equal(posted, c.tally.findings) {
		t.Errorf("the relay holds %d networks and %d findings, and the exit %d", len(c.tally.networks), len(c.tally.findings), len(posted))
	}
	if r := c.tally.places.Report(); r.Drops != 500 || r.Blamed != "exit 1" {
		t.Errorf("got %v", r)
	}
}

func FuzzNotices(f *testing.F) {
	f.Add((&Bulletin{To: 9, Changes: []Finding{{20, Verdicts{Works}}}, Page: []Finding{{3, Verdicts{Blocked}}}}).Marshal())
	f.Add(Vote{1, Unreachable, here, carrier.TLS, true, true, relayTag}.Marshal())
	f.Add(MarshalReports([]Report{{Relay: relayID, Outcome: Froze}}))
	f.Fuzz(func(t *testing.T, p []byte) {
		c := newCrowd(t)
		h := c.succeed(here, carrier.QUIC, 1)[0]
		c.stall(5, 2, Froze)
		c.pass(ReviewEvery)
		if v, err := ParseVote(p); err == nil {
			c.tally.Vote(c.now, exitNumber, h.id, v)
		}
		reports, _ := ParseReports(p)
		for _, r := range reports {
			c.board.Count(here, 0, r)
		}
		if b, err := ParseBulletin(p); err == nil {
			b.At = relayTag
			c.board.Post(relayID, b)
		}
		findings := c.board.relays[relayID].findings
		for i := 1; i < len(findings); i++ {
			if findings[i-1].Network >= findings[i].Network {
				t.Fatalf("out of order: %v", findings)
			}
		}
		c.board.Conditions()
		c.pass(bulletinEvery)
	})
}

// BenchmarkFullSize has every one of 400 relays know 10,000 networks.
func BenchmarkFullSize(b *testing.B) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc) / 1e6
	}
	empty, c := heap(), newCrowd(b)
	for n := range Network(MaxNetworks) {
		c.succeed(1+n, carrier.QUIC, 1)
	}
	c.tally.Review(0)
	relay := heap() - empty
	var relays []Subject
	for now := bulletinEvery; now < 3*time.Minute; now += bulletinEvery {
		news := c.tally.Review(now)
		for id := range uint16(400) {
			c.board.Post(id, news)
		}
	}
	exit := heap() - empty - relay
	for id := range uint16(18) {
		relays = append(relays, Subject{id * 20, relayTag})
	}
	b.Run("review", func(b *testing.B) {
		for b.Loop() {
			c.tally.Review(3 * time.Minute)
		}
		b.ReportMetric(relay, "MB/relay")
	})
	b.Run("advise", func(b *testing.B) {
		for b.Loop() {
			c.board.Advise(Network(c.rng.IntN(MaxNetworks)), relays)
		}
		b.ReportMetric(exit, "MB/exit")
	})
}

func TestAClosedUDPPortIsNoBurn(t *testing.T) {
	c := newCrowd(t)
	c.complain(here, carrier.QUIC, 5)
	for range 2 * untried / time.Second {
		if c.pass(time.Second); c.verdicts(here)[carrier.TLS] != Blocked {
			c.succeed(here, carrier.TLS, 1) // clients try only what they are not warned of
		}
		if c.tally.Burned() {
			t.Fatalf("it is burned at %v, though nobody has failed to reach it over TCP", c.now)
		}
	}
}

func TestOneBriefTLSCarrierShowsThatAClosedUDPPortIsNoBurn(t *testing.T) {
	c := newCrowd(t)
	c.pass(5 * untried) // the first clients come late
	c.complain(here, carrier.QUIC, 5)
	c.pass(PortTrial / 2)
	c.want(here, Blocked, false)
	c.tally.Ended(c.join(here, carrier.TLS, 1000).id)
	c.holders = nil
	c.complain(here, carrier.QUIC, 5)
	c.pass(2 * untried)
	c.want(here, Blocked, false)
}
