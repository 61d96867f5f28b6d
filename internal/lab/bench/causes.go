package bench

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
)

// A cause is the likeliest reason why a fetch was slow. It says what else was so at the time, and proves nothing.
type cause string

const (
	slowLink    cause = "its floor is as high"
	arriving    cause = "no carrier has lasted yet"
	lostUDP     cause = "no carrier, since UDP was blocked"
	burned      cause = "no carrier, since a burn"
	besideDead  cause = "a carrier has just died"
	proxied     cause = "tls through a proxy"
	neighboured cause = "a neighbour"
	policed     cause = "a policer"
	otherTLS    cause = "nothing but the link, on tls"
	otherQUIC   cause = "nothing but the link, on quic"
)

// causes lists them in the order in which they are tried.
var causes = []cause{slowLink, arriving, lostUDP, burned, besideDead, proxied, neighboured, policed, otherTLS, otherQUIC}

// aftermath is how long after a time with no carrier, or after a carrier's death, a new fetch is still put down to it.
const aftermath = time.Second

// A life is that of a carrier, from the end of its handshake until it passed nothing more.
type life struct {
	history.Span      // To is zero while it lives
	lasted       bool // it did not freeze at its allowance
	died         bool // the censor ended it
}

// readLives gives each user the lives of its carriers, from a group's history.
func (g *Group) readLives(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	records := map[string][]history.Record{}
	err = history.Read(f, func(r history.Record) {
		if r.Flow != nil || r.Event != nil {
			records[r.Client] = append(records[r.Client], r)
		}
	})
	for _, u := range g.Users {
		u.lives = livesOf(records[u.Name])
	}
	return err
}

// livesOf takes one client's flows and events. It has one carrier of a transport to a relay at a time.
func livesOf(records []history.Record) (lives []*life) {
	slices.SortStableFunc(records, func(a, b history.Record) int { return a.Time.Compare(b.Time) })
	protos := map[string]string{"quic": "udp", "tls": "tcp"}
	latest := map[string]*life{}
	for _, r := range records {
		if e := r.Event; e != nil {
			if l := latest[protos[e.Kind]+e.Relay]; e.Name == string(report.CarrierUp) && l != nil && l.From.IsZero() && l.To.IsZero() {
				l.From, lives = r.Time, append(lives, l)
			}
			continue
		}
		key := r.Flow.Proto + r.Flow.Dst
		switch l := latest[key]; {
		case r.Flow.What == history.FlowOpen:
			latest[key] = &life{lasted: true}
		case l == nil || !l.To.IsZero():
		case r.Flow.What == history.FlowFreeze:
			l.To, l.died, l.lasted = r.Time, true, r.Flow.Cause != "allowance"
		case r.Flow.What == history.FlowClose:
			l.To = r.Time
		}
	}
	return lives
}

// causeOf explains the user's ith fetch, which took longer than slow.
func (u *User) causeOf(i int, slow load.Wait) cause {
	from := u.fetches[i].Start.Add(-aftermath)
	to := u.fetches[i].Start.Add(time.Duration(slow))
	served := func(at time.Time) bool {
		return slices.ContainsFunc(u.lives, func(l *life) bool { return l.lasted && l.From.Before(at) && (l.To.IsZero() || l.To.After(at)) })
	}
	dies := func(l *life) bool { return l.died && l.To.After(from) && l.To.Before(to) }
	cutOff := !served(from) || slices.ContainsFunc(u.lives, func(l *life) bool { return dies(l) && !served(l.To) })
	udpEnds := u.began.Add(time.Duration(u.UDPEnds * float64(u.Length)))
	udpLost := u.UDPEnds > 0 && to.After(udpEnds)
	switch onTLS := u.NoUDP || udpLost; {
	case u.floors[i].Wait > slow:
		return slowLink
	case !slices.ContainsFunc(u.lives, func(l *life) bool { return l.lasted && l.From.Before(from) }):
		return arriving
	case cutOff && udpLost:
		return lostUDP
	case cutOff:
		return burned
	case slices.ContainsFunc(u.lives, dies):
		return besideDead
	case onTLS && u.Proxy != "":
		return proxied
	case u.Neighbour != "":
		return neighboured
	case u.Policed > 0:
		return policed
	case onTLS:
		return otherTLS
	}
	return otherQUIC
}

// writeCauses sorts a Larchway's fetches that took over twice the limit's p99. Were they under 1%, the p99 would be within that.
func (r *PeopleReport) writeCauses(out *strings.Builder, tunnel string) {
	all := r.pool(tunnel, everyone)
	if r.verdicts(tunnel) == nil || all.floors.P99 == load.Failed {
		return
	}
	type tally struct {
		slow, failed, most int
		worst              string
	}
	slow, tallies := 2*all.floors.P99, map[cause]tally{}
	for _, g := range r.Groups {
		for n, u := range g.Users {
			if g.Tunnel != tunnel || !g.measured {
				continue
			}
			own := map[cause]int{}
			for i, f := range u.fetches {
				if f.Wait <= slow {
					continue
				}
				c := u.causeOf(i, slow)
				t := tallies[c]
				own[c]++
				t.slow++
				if f.Wait == load.Failed {
					t.failed++
				}
				if own[c] > t.most {
					t.most, t.worst = own[c], fmt.Sprintf("seed %d, user %d", g.Seed, g.First+n)
				}
				tallies[c] = t
			}
		}
	}
	share := func(n int) string { return fmt.Sprintf("%.2f%%", 100*float64(n)/float64(all.fetches.Count)) }
	rows := [][]string{{fmt.Sprintf("over %v, by cause", slow), "of all", "failed", "the user with most", "of all"}}
	for _, c := range causes {
		t := tallies[c]
		rows = append(rows, []string{string(c), share(t.slow), share(t.failed), cmp.Or(t.worst, "-"), share(t.most)})
	}
	writeTable(out, rows)
}
