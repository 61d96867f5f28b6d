package people

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/middlebox"
)

func TestEverySeedHasTheShares(t *testing.T) {
	shares := map[string]struct {
		want float64
		has  func(Person) bool
	}{
		"mobile, far":         {0.30, func(p Person) bool { return p.Class == "mobile, far" }},
		"mobile, far, no UDP": {0.21, func(p Person) bool { return p.Class == "mobile, far" && p.NoUDP }},
		"evening":             {0.17, func(p Person) bool { return p.Class == "evening" }},
		"lossy":               {0.03, func(p Person) bool { return p.Class == "lossy" }},
		"no UDP":              {0.50, func(p Person) bool { return p.NoUDP }},
		"loses UDP":           {0.05, func(p Person) bool { return p.UDPEnds > 0 && !p.NoUDP }},
		"proxy":               {0.10, func(p Person) bool { return p.Proxy != "" }},
		"neighbour":           {0.25, func(p Person) bool { return p.Neighbour != "" }},
		"checked":             {0.30, func(p Person) bool { return p.Checked }},
		"policed":             {0.10, func(p Person) bool { return p.Policed > 0 }},
	}
	for users, leeway := range map[int]float64{200: 0.04, 10_000: 0.003} {
		for seed := range uint64(10) {
			counts := map[string]float64{}
			for n := range users {
				p := Draw(seed, n)
				for name, share := range shares {
					if share.has(p) {
						counts[name]++
					}
				}
			}
			for name, share := range shares {
				if got := counts[name] / float64(users); math.Abs(got-share.want) > leeway {
					t.Errorf("seed %d, %d users: %s is %.3f, want %.2f", seed, users, name, got, share.want)
				}
			}
		}
	}
}

func TestTheMiddleboxGetsEachPersonsLink(t *testing.T) {
	addr := netip.MustParseAddr("198.19.0.7")
	byName := map[string]Class{}
	for _, c := range Classes {
		byName[c.Name] = c
	}
	for n := range 500 {
		p := Draw(1, n)
		text := Network(Censor+"; 1h: blackout", []Visit{{Person: p, Addr: addr, Length: time.Minute}})
		policy := testkit.Must(middlebox.Parse(text))
		own, link, c := policy.For(addr), policy.LinkOf(1, addr), byName[p.Class]
		within := func(value float64, r Range) bool { return r[0]-1e-9 <= value && value <= r[1]+1e-9 }
		for what, right := range map[string]bool{
			"rate down": within(link.Rate[middlebox.Down]/1e6, c.Down),
			"rate up":   within(link.Rate[middlebox.Up]/1e6, c.Up),
			"RTT":       within(link.RTT.Seconds()*1000, c.RTT),
			"queue":     within(link.Queue.Seconds(), c.Queue),
			"loss down": within(100*link.Loss[middlebox.Down], c.Loss),
			"loss up":   !c.LosesOnlyDown || link.Loss[middlebox.Up] == 0,
			"radio":     c.Mobile == (link.Vary[middlebox.Down] > 0 && own.Jitter > 0),
			"UDP":       own.BlockUDP == p.NoUDP,
			"UDP's end": (len(policy.Script) == 2) == (p.UDPEnds > 0),
			"neighbour": (len(link.Neighbours) == 1) == (p.Neighbour != ""),
			"proxy":     own.TCP.Proxy == p.Proxy,
			"check":     (own.TCP.Check == middlebox.Conntrack) == p.Checked,
			"policer":   (own.Police[middlebox.Down]+own.FlowPolice[middlebox.Down] > 0) == (p.Policed > 0),
			"censor":    own.Freeze == 0.5 && own.BurnEvery == 40*time.Second,
		} {
			if !right {
				t.Fatalf("the %s is wrong for %+v in %s", what, p, text)
			}
		}
	}
}
