package bench

import (
	"io"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/people"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestMain(m *testing.M) { bedtest.Main(m) }

func TestEveryTunnelMeetsTheSamePeople(t *testing.T) {
	few := testkit.Must(planPeople(Config{Seeds: 1, FirstSeed: 7}, people.Censor, 10))
	many := testkit.Must(planPeople(Config{Seeds: 2, FirstSeed: 7, Tunnels: []string{Self, Self + "+privileged"}}, people.Censor, 15))
	if len(many.Groups) != 8 || len(many.Groups[2].Users) != 5 {
		t.Fatalf("planned %v", many.Groups)
	}
	for i, g := range many.Groups {
		same := g.Network == few.Groups[0].Network && g.NetworkSeed == few.Groups[0].NetworkSeed
		if same != (i < 2) {
			t.Errorf("%v has the network %s", g, g.Network)
		}
	}
}

func TestAGroupThatRunsAloneIsTheSame(t *testing.T) {
	all := testkit.Must(planPeople(Config{Seeds: 1}, people.Censor, 50))
	some := testkit.Must(planPeople(Config{Seeds: 1, GroupsOf: []int{31, 39}}, people.Censor, 50))
	if g, want := some.Groups[0], all.Groups[3]; len(some.Groups) != 1 || g.Network != want.Network || g.NetworkSeed != want.NetworkSeed {
		t.Errorf("users 31 and 39 gave %v", some.Groups)
	}
	if _, err := RunPeople(t.Context(), Config{Seeds: 1, GroupsOf: []int{50}}, People, 50); err == nil || !strings.Contains(err.Error(), "no user 50") {
		t.Errorf("a user who is not drawn gave %v", err)
	}
}

func TestClientsArePhonesUnlessToldOtherwise(t *testing.T) {
	for _, root := range []bool{false, true} {
		c := Config{RootClients: root, Tunnels: []string{Self, "old=go", writePeer(t, "name = 'x'\nserver = ['go']\nclient = ['go']"), Self + "+privileged"}}
		tunnels, _, err := c.tunnels(nil)
		if err != nil || len(tunnels) != 4 {
			t.Fatal(tunnels, err)
		}
		for i, tunnel := range tunnels {
			if want := !root && i < 3; tunnel.onPhone != want {
				t.Errorf("with RootClients=%t, %s is on a phone: %t", root, tunnel.Name, tunnel.onPhone)
			}
		}
	}
}

func TestOneUnluckyUserDecidesTheNumber(t *testing.T) {
	r := testkit.Must(planPeople(Config{Seeds: 1}, people.Censor, 50))
	for _, g := range r.Groups {
		g.measured = true
		for _, u := range g.Users {
			u.fetches = []load.Sample{{Wait: load.Wait(300 * time.Millisecond)}}
			u.floors = []load.Sample{{Wait: load.Wait(200 * time.Millisecond)}}
		}
	}
	r.Groups[3].Users[0].fetches[0].Wait = load.Failed
	r.Strain.Busiest = 0.9
	text := r.Markdown()
	const last = "larchway: fetch p50 300 ms, p99 failed over 50 fetches of 50 users, 1 failed; limit p50 200 ms, p99 200 ms\n"
	if !strings.HasSuffix(text, last) || !strings.Contains(text, "THE LAB WAS A BOTTLENECK") {
		t.Error(text)
	}
	if err := r.Err(); err != nil {
		t.Errorf("slowness alone gave %v", err)
	}
	r.Groups[4].Verdicts = &check.Report{Verdicts: []check.Verdict{
		{Clause: check.Clauses[0], Outcome: check.Broken, Example: &check.Example{What: "a wrong byte"}},
	}}
	if err := r.Err(); err == nil || !strings.Contains(err.Error(), "a wrong byte") {
		t.Errorf("a broken promise gave %v", err)
	}
}

func TestPeopleRunOnRealPackets(t *testing.T) {
	testkit.Slow(t)
	bedtest.NeedNamespaces(t)
	bedtest.Need(t, "nft", "setpriv")
	c := Config{Tunnels: []string{"built=" + bedtest.Binary(t)}, Seeds: 1, FirstSeed: 1, Duration: 2 * time.Second, Progress: io.Discard}
	r := testkit.Must(RunPeople(t.Context(), c, "people,freeze=0", 2))
	g := r.Groups[0]
	if g.Error != "" || g.Verdicts == nil || g.Verdicts.Clients != 2 {
		t.Fatal(r.Markdown())
	}
	for _, u := range g.Users {
		// No fetch can take less than two of the user's own round trips.
		fetches := u.Load.Waits[load.Fetch]
		if u.Floor.Count != fetches.Count || min(fetches.P50, u.Floor.P50) < load.Wait(2*u.RTT) || u.Load.DownBytes == 0 {
			t.Errorf("%+v had %+v, and the floor %+v", u.Person, fetches, u.Floor)
		}
	}
}
